package dev.braid.archive.write;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.braid.archive.format.Archive;
import dev.braid.archive.format.ArchiveException;
import dev.braid.archive.format.Manifest;
import dev.braid.archive.read.ArchiveReader;
import dev.braid.archive.restore.ArchiveExpiry;
import dev.braid.archive.restore.RestorePlan;
import dev.braid.archive.restore.Scope;
import dev.braid.history.Bookmark;
import dev.braid.history.Query;
import dev.braid.history.Receiver;
import dev.braid.protocol.model.Delivery;
import dev.braid.protocol.model.MessageId;
import dev.braid.protocol.model.ParkedSubKey;
import dev.braid.protocol.model.PassedNames;
import dev.braid.protocol.model.Position;
import dev.braid.protocol.model.Records;
import dev.braid.protocol.model.SubKey;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class ArchiveModelTest {
  private static final ParkedSubKey PARKED =
      new ParkedSubKey(1, new SubKey("key1", "parked"), ParkedSubKey.State.PARKED, 0, 1, 0, "");

  static LongStream seeds() {
    return LongStream.range(0, 25);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void itHasEachMessageOnceAndInOrderHoweverOftenThatWasCopied(long seed) {
    ModelTopic topic = new ModelTopic(seed);
    topic.run(200);
    for (Query query :
        List.of(
            Query.ALL,
            new Query(Optional.empty(), Optional.empty(), 1_020, 1_060),
            new Query(Optional.of("key1"), Optional.empty(), 1_010, Long.MAX_VALUE),
            order("key2", "order1"))) {
      var wanted = bySubKey(topic.sent.stream().filter(query::matches).toList());
      assertThat(bySubKey(read(topic, new Bookmark(query), Integer.MAX_VALUE))).isEqualTo(wanted);
      assertThat(bySubKey(read(topic, new Bookmark(query), 7))).isEqualTo(wanted);
    }
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void everyManifestHasAPrefixOfEachSubKey(long seed) {
    ModelTopic topic = new ModelTopic(seed);
    topic.run(100);
    var sent = bySubKey(topic.sent);
    for (long number = 0; number <= topic.archive.lastManifest(); number++) {
      var plan = new RestorePlan(topic.archive, topic.archive.manifest(number), Scope.ALL);
      bySubKey(passesFrom(plan, 0))
          .forEach(
              (subKey, ids) -> assertThat(ids).isEqualTo(sent.get(subKey).subList(0, ids.size())));
    }
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aRestoreKeepsOrderAndNoGroupSkipsThoughSomeLanesWereSilent(long seed) {
    ModelTopic topic = new ModelTopic(seed);
    topic.run(200);
    boolean allAnswer = seed % 2 == 0;
    topic.observe(30, allAnswer ? 0 : 0.2);
    var sent = bySubKey(topic.sent);
    for (Scope scope : Scope.values()) {
      var plan = new RestorePlan(topic.archive, topic.archive.newest(), scope);
      for (int pass = 0; pass <= 2; pass++) {
        List<Delivery> given = passesFrom(plan, pass);
        bySubKey(given)
            .forEach(
                (subKey, ids) ->
                    assertThat(sent.get(subKey)).endsWith(ids.toArray(MessageId[]::new)));
        int group = pass == 0 ? 0 : plan.groups().get(pass - 1).id();
        List<Delivery> owed =
            topic.sent.stream()
                .filter(it -> (group == 0 && scope == Scope.ALL) || !topic.hasHandled(group, it))
                .toList();
        if (pass > 0 || scope != Scope.UNHANDLED) {
          assertThat(given)
              .extracting(Delivery::id)
              .containsAll(owed.stream().map(Delivery::id).toList());
          if (allAnswer && pass != 1) {
            assertThat(given).hasSameSizeAs(owed);
          }
        }
      }
    }
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aRestoreTellsOfAllThatItLeavesOut(long seed) {
    ModelTopic topic = new ModelTopic(seed);
    topic.run(200);
    topic.observe(30, 0);
    for (Scope scope : Scope.values()) {
      var plan = new RestorePlan(topic.archive, topic.archive.newest(), scope);
      var ids = Stream.concat(passesFrom(plan, 0).stream().map(Delivery::id), leftOutBy(plan));

      assertThat(ids)
          .containsExactlyInAnyOrderElementsOf(topic.sent.stream().map(Delivery::id).toList());
    }
  }

  @Test
  void aRestoreReadsNothingThatItsNamesTellOf() {
    ModelTopic topic = new ModelTopic(4);
    topic.run(200);
    topic.observe(0, 0);
    long through = topic.archive.lastManifest();
    int told = topic.sent.size();
    topic.run(200);
    topic.observe(told + 50, 0);
    Manifest newest = topic.archive.newest();
    topic.archive.add(new Archive.Names(through, through + 1), PassedNames.NONE);
    topic.archive.add(new Archive.Names(newest.number(), newest.number() + 1), PassedNames.NONE);

    assertThat(leftOutBy(new RestorePlan(topic.archive, newest, Scope.RETAINED)))
        .containsExactlyInAnyOrderElementsOf(
            topic.sent.subList(told, told + 50).stream().map(Delivery::id).toList());
  }

  @Test
  void expiryKeepsTheNumbersOfWhatItDeletes() {
    ModelTopic topic = new ModelTopic(4);
    topic.isNamed = true;
    topic.run(1_000);
    topic.observe(400, 0);
    for (int before : List.of(100, 300)) {
      assertThat(ArchiveExpiry.run(topic.archive, 1_000L + before)).isPositive();
    }
    var kept = topic.archive.read(topic.archive.names().getFirst()).passed();
    var left =
        leftOutBy(new RestorePlan(topic.archive, topic.archive.newest(), Scope.RETAINED)).toList();

    assertThat(topic.archive.names()).hasSize(1);
    assertThat(topic.sent.subList(0, 400))
        .filteredOn(it -> !left.contains(it.id()))
        .hasSizeGreaterThan(100)
        .allSatisfy(
            row ->
                assertThat(kept)
                    .anyMatch(
                        it ->
                            it.number() >= row.id().counter()
                                && it.range()
                                    .contains(
                                        Position.of(row.message().key(), row.message().subKey()))));
  }

  private static Stream<MessageId> leftOutBy(RestorePlan plan) {
    return plan.leftOut()
        .flatMap(List::stream)
        .map(it -> Records.id(it.record(), 0, it.record().length));
  }

  @Test
  void anOrderCostsAReadOfEachIndexAndNotOfEachObject() {
    ModelTopic topic = new ModelTopic(1);
    topic.send("key1", "rare");
    topic.run(1_000);
    topic.reads.set(0);
    assertThat(read(topic, new Bookmark(order("key1", "rare")), Integer.MAX_VALUE)).hasSize(1);
    int indexed = topic.reads.getAndSet(0);
    topic.archive.indexes().forEach(topic.archive::delete);
    assertThat(read(topic, new Bookmark(order("key1", "rare")), Integer.MAX_VALUE)).hasSize(1);
    assertThat(indexed).isLessThan(topic.reads.get() / ModelTopic.MANIFESTS_PER_INDEX);
  }

  @Test
  void damageToAnyObjectIsNamedOrChangesNoAnswer() {
    ModelTopic topic = new ModelTopic(2);
    topic.run(80);
    Random random = new Random(2);
    String newest = topic.objects.lastKey();
    int named = 0;
    for (Query query : List.of(Query.ALL, order("key2", "order1"))) {
      var wanted = bySubKey(topic.sent.stream().filter(query::matches).toList());
      for (String name : List.copyOf(topic.objects.headMap(newest).keySet())) {
        byte[] good = topic.objects.get(name);
        byte[] flipped = good.clone();
        flipped[random.nextInt(good.length)] ^= 4;
        byte[] another = topic.objects.higherEntry(name).getValue();
        for (byte[] bad :
            Arrays.asList(
                flipped, Arrays.copyOf(good, random.nextInt(good.length)), another, null)) {
          topic.objects.compute(name, (_, _) -> bad);
          try {
            assertThat(bySubKey(read(topic, new Bookmark(query), Integer.MAX_VALUE)))
                .as(name)
                .isEqualTo(wanted);
          } catch (ArchiveException e) {
            assertThat(e).hasMessageContaining(name);
            named++;
          }
        }
        topic.objects.put(name, good);
      }
    }
    assertThat(named).isGreaterThan(50);
  }

  @Test
  void aFirstBatchThatComesAfterItsLaneIsForgottenAddsNothing() {
    ModelTopic topic = new ModelTopic(3);
    topic.send("key1", "order1");
    topic.run(0);
    topic.forgetLanes();

    topic.keepBy(0); // The same receipt comes again.

    assertThat(topic.archive.newest().objects())
        .singleElement()
        .matches(it -> it.spans().isEmpty());
  }

  @Test
  void aKeeperRefusesToLeaveAGap() {
    ModelTopic topic = new ModelTopic(3);
    topic.send("key1", "order1");
    topic.run(0);
    long last = topic.archive.lastManifest();
    topic.send("key1", "order1");
    topic.copyUnannounced();
    assertThatThrownBy(topic::keep)
        .hasMessageContainingAll("no receipt for lane", "offsets 1 to 1");
    assertThat(topic.archive.lastManifest()).isEqualTo(last);
  }

  @Test
  void expiryLeavesWhatIsNewerAndWhatARestoreNeeds() {
    ModelTopic topic = new ModelTopic(4);
    topic.run(600);
    topic.observe(200, 0);
    Bookmark early = new Bookmark(Query.ALL);
    early.bindTo(1, 1);
    for (int before : List.of(100, topic.sent.size())) {
      int objects = topic.objects.size();
      assertThat(ArchiveExpiry.run(topic.archive, 1_000L + before)).isPositive();
      assertThat(topic.objects.size()).isLessThan(objects);
      Bookmark fresh = new Bookmark(Query.ALL);
      List<MessageId> left =
          read(topic, fresh, Integer.MAX_VALUE).stream().map(Delivery::id).toList();
      assertThat(fresh.droppedMillis()).isBetween(1_000L, 999L + Math.min(before, 200));
      assertThat(topic.sent)
          .filteredOn(it -> it.timeMillis() > fresh.droppedMillis())
          .allMatch(it -> left.contains(it.id()));
      var plan = new RestorePlan(topic.archive, topic.archive.newest(), Scope.RETAINED);
      assertThat(bySubKey(passesFrom(plan, 0)))
          .isEqualTo(bySubKey(topic.sent.subList(200, topic.sent.size())));
    }
    assertThatThrownBy(() -> read(topic, early, 1)).hasMessageContaining("manifests 0 to");
  }

  @Test
  void aKeeperThatReturnsDoesNotUseItsOldObservation() {
    ModelTopic topic = new ModelTopic(5);
    topic.run(100);
    topic.observeBy(0, 0);
    Optional<Observation> old = topic.observed;
    Manifest last = topic.archive.newest();
    topic.parked.add(PARKED);
    topic.observeBy(1, 0);
    assertThat(topic.archive.lastManifest()).isGreaterThan(last.number());

    topic.observed = old;
    topic.send("key0", "order0");
    topic.copyAll();
    topic.keepBy(0);
    assertThat(topic.archive.newest().topic().groups()).allMatch(it -> it.parked().size() == 1);
  }

  @Test
  void aManifestIsRefusedOnceAParkedSubKeysMessagesHaveExpired() {
    ModelTopic topic = new ModelTopic(6);
    topic.send("key1", "parked");
    topic.run(600);
    topic.parked.add(PARKED);
    topic.observeBy(0, 200);
    Manifest whileParked = topic.archive.newest();
    topic.parked.clear();
    topic.standsStill = true; // A release that takes its slice back is not over.
    topic.observeBy(0, 200);
    topic.standsStill = false;
    assertThat(ArchiveExpiry.run(topic.archive, Long.MAX_VALUE)).isPositive();
    topic.parked.add(PARKED);
    topic.observeBy(0, 200);

    assertThatThrownBy(() -> new RestorePlan(topic.archive, whileParked, Scope.RETAINED))
        .hasMessageContaining("have expired");
    assertThat(new RestorePlan(topic.archive, topic.archive.newest(), Scope.RETAINED).groups())
        .hasSize(2);
  }

  private static Query order(String key, String subKey) {
    return new Query(Optional.of(key), Optional.of(subKey), 0, Long.MAX_VALUE);
  }

  private static List<Delivery> passesFrom(RestorePlan plan, int first) {
    return IntStream.rangeClosed(first, plan.groups().size())
        .boxed()
        .flatMap(plan::pass)
        .flatMap(List::stream)
        .map(it -> it.decode(1))
        .toList();
  }

  private static Map<SubKey, List<MessageId>> bySubKey(List<Delivery> deliveries) {
    return deliveries.stream()
        .collect(
            Collectors.groupingBy(
                it -> SubKey.of(it.message()),
                Collectors.mapping(Delivery::id, Collectors.toList())));
  }

  /** So many at a time, each from the stored form of the last's bookmark. */
  private static List<Delivery> read(ModelTopic topic, Bookmark bookmark, int count) {
    List<Delivery> found = new ArrayList<>();
    var receiver =
        new Receiver() {
          @Override
          public void onMessage(Delivery delivery) {
            found.add(delivery);
          }

          @Override
          public void onMissing(String which) {
            throw new AssertionError(which);
          }

          @Override
          public boolean wantsMore(double share) {
            return found.size() < count;
          }
        };
    if (!ArchiveReader.read(topic.archive, bookmark, receiver)) {
      found.addAll(read(topic, new Bookmark(bookmark.image()), count));
    }
    return found;
  }
}
