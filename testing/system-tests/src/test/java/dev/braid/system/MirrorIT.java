package dev.braid.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.braid.client.BraidException;
import dev.braid.client.NamedProducer;
import dev.braid.client.Producer;
import dev.braid.client.ProducerOptions;
import dev.braid.client.SendException;
import dev.braid.client.Worker;
import dev.braid.history.CopyKind;
import dev.braid.history.LiveLanes;
import dev.braid.history.Query;
import dev.braid.protocol.Limits;
import dev.braid.protocol.model.ClusterView;
import dev.braid.protocol.model.DeadLetterPolicy;
import dev.braid.protocol.model.Delivery;
import dev.braid.protocol.model.GroupInfo;
import dev.braid.protocol.model.GroupSettings;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.LaneState;
import dev.braid.protocol.model.Message;
import dev.braid.protocol.model.MessageId;
import dev.braid.protocol.model.Page;
import dev.braid.protocol.model.Range;
import dev.braid.protocol.model.StandbyWrite;
import dev.braid.protocol.model.TopicInfo;
import dev.braid.protocol.model.TopicRole;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.server.security.Authority;
import dev.braid.view.CopyLag;
import dev.braid.view.GroupLag;
import dev.braid.view.Snapshot;
import dev.braid.view.StuckMessage;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** A second site, through the command line. */
@Tag("slow")
class MirrorIT {
  private static final int ORDERS = 100;
  private static final TopicSettings BY_HAND = TopicSettings.DEFAULT.withSplitting(false);

  /** The IDs of each order's messages, in order. */
  private static final class Orders {
    final Map<String, CopyOnWriteArrayList<MessageId>> ids = new ConcurrentHashMap<>();

    CopyOnWriteArrayList<MessageId> of(String order) {
      return ids.computeIfAbsent(order, _ -> new CopyOnWriteArrayList<>());
    }

    void addFirstDelivery(Delivery it) {
      of(it.message().subKey()).addIfAbsent(it.id());
    }

    Set<MessageId> all() {
      return ids.values().stream().flatMap(List::stream).collect(Collectors.toSet());
    }
  }

  @RegisterExtension final TestCluster east = new TestCluster();
  @RegisterExtension final TestCluster west = new TestCluster();
  @TempDir Path folder;

  private final List<Process> copiers = new ArrayList<>();
  private final Map<TestCluster, Path> credentials = new HashMap<>();
  private final Orders sent = new Orders();
  private final AtomicInteger rounds = new AtomicInteger();
  private final AtomicBoolean sending = new AtomicBoolean(true);
  private Release release;

  @BeforeEach
  void unpack() throws IOException {
    release = new Release(folder);
  }

  @AfterEach
  void stopCopiers() {
    sending.set(false);
    copiers.forEach(it -> it.destroyForcibly().onExit().join());
  }

  @Test
  void eachMessageIsCopiedOnceWhileCopiersFailAndBothSitesSeal() throws IOException {
    east.start(1, Map.of());
    west.start(3, Map.of());
    east.admin.createTopic("pay", 2, BY_HAND.withRetention(Duration.ofMillis(1)));
    send(east);
    Wait.until(() -> assertThat(stored(east).ids).isEmpty());
    sent.ids.clear();
    east.admin.ensureGroup("pay", "ledger", GroupSettings.DEFAULT);
    Process frozen = startCopier(east, west);
    CompletableFuture<Void> load = sendUntilRefused(east);
    split(east);
    split(west);
    release.pause(frozen);
    Process killed = startCopier(east, west);
    merge(east);
    split(west);
    awaitCopied(west);
    release.resume(frozen);
    merge(west);
    killed.destroyForcibly();
    split(east);
    west.processes.nodes().getFirst().kill();
    merge(east);
    sending.set(false);
    load.join();

    release.succeed("mirror switch pay --wait 80s" + sites(east, west), "");
    assertThat(stored(west).ids).isEqualTo(sent.ids);
    assertThat(consume(west, "ledger").ids).isEqualTo(sent.ids);
    assertThat(frozen.onExit().join().exitValue()).isZero();
  }

  @Test
  void aSwitchAndTheWayBackLoseAndSkipNothing() throws IOException {
    for (TestCluster site : List.of(east, west)) {
      credentials.put(site, site.startSecure(1, Map.of()).client(Authority.ADMIN).toAbsolutePath());
    }
    TopicSettings settings = BY_HAND.withQuotaBytes(1 << 30).withSubKeyHeader("order-id");
    east.admin.createTopic("pay", 2, BY_HAND.withSubKeyHeader("order-id"));
    east.admin.ensureGroup("pay", "audit", GroupSettings.DEFAULT.withStrict(false));
    east.admin.ensureGroup("pay", "ledger", GroupSettings.DEFAULT);
    east.admin.limitGroup("pay", "audit", Optional.of(Duration.ofDays(3)));
    east.admin.passStuck("pay", "audit", true);
    send(east);
    Set<MessageId> audited = consume(east, "audit").all();
    try (Producer producer = producerAt(east)) {
      byte[] largest = new byte[Limits.MESSAGE_BYTES - "shopbig".length()];
      sent.of("big").add(producer.send(Message.of("shop", "big", largest)).join());
    }
    Orders ledger = new Orders();
    for (List<TestCluster> way : List.of(List.of(east, west), List.of(west, east))) {
      TestCluster from = way.getFirst();
      CompletableFuture<Void> load = sendUntilRefused(from);
      try (Worker _ = from.braid.worker("pay", "ledger", ledger::addFirstDelivery)) {
        Process copier = startCopier(from, way.getLast());
        split(from);
        replayOutbox(from);
        from.admin.alterTopic("pay", settings);
        release.succeed("mirror switch pay --wait 80s" + sites(from, way.getLast()), "");
        load.join();
        assertThat(copier.onExit().join().exitValue()).isZero();
      }
      consume(way.getLast(), "ledger")
          .ids
          .forEach((order, ids) -> ledger.of(order).addAllAbsent(ids));
      assertThat(ledger.ids).isEqualTo(sent.ids);
      assertThatThrownBy(() -> from.admin.createTopic("pay", 1, BY_HAND))
          .hasMessageContaining("already exists, as pay.fenced-");
    }

    replayOutbox(east);
    assertThat(stored(east).ids).isEqualTo(sent.ids);
    assertThat(topicAt(east).settings()).isEqualTo(settings);
    GroupInfo audit = east.snapshot().group("pay", "audit");
    assertThat(List.of(audit.settings().strict(), audit.passesStuck()))
        .containsExactly(false, true);
    assertThat(audit.hold().maxLagMillis()).isEqualTo(Duration.ofDays(3).toMillis());
    sent.ids.values().forEach(it -> it.removeAll(audited));
    assertThat(consume(east, "audit").ids).isEqualTo(sent.ids);
  }

  @Test
  void aPromotionKeepsSeeksAndParkedOrdersAndTheOldSiteIsFencedLater() throws IOException {
    east.start(1, Map.of());
    west.start(1, Map.of());
    east.admin.createTopic("pay", 1, BY_HAND);
    for (String group : List.of("ledger", "sought", "dropped")) {
      east.admin.ensureGroup("pay", group, GroupSettings.DEFAULT);
    }
    east.admin.setDeadLetters("pay", "ledger", "letters", DeadLetterPolicy.MANUAL);
    Process copier = startCopier(east, west);
    send(east);
    try (Worker _ =
        east.braid.worker(
            "pay", "ledger", it -> assertThat(it.message().subKey()).isNotEqualTo("order7"))) {
      Wait.until(() -> assertThat(stuck()).hasSize(1));
      int ledger = east.snapshot().group("pay", "ledger").id();
      StuckMessage stuck = stuck().getFirst();
      east.admin.deadLetterMessage(stuck.lane(), ledger, MessageId.parse(stuck.id()));
      east.admin.splitLane(stuck.lane(), 3);
      send(east);
      Wait.until(() -> assertThat(owed(east, "ledger")).isEmpty());
    }
    consume(east, "sought");
    awaitCopied(west);
    Wait.until(() -> assertThat(owed(west, "sought")).isEmpty());
    east.admin.seekGroup("pay", "sought", GroupSettings.BEGINNING);
    east.admin.deleteGroup("pay", "dropped");
    Wait.until(() -> assertThat(owed(west, "sought")).isEqualTo(sent.all()));
    Wait.until(() -> assertThat(owed(west, "ledger")).isEqualTo(Set.copyOf(sent.of("order7"))));
    Wait.until(() -> assertThat(west.admin.cluster().groups()).hasSize(2));
    release.pause(copier);
    Set<MessageId> copied = sent.all();
    send(east);
    east.processes.kill();

    assertThat(release.fail(1, "mirror promote pay --seeds " + west.seeds(), ""))
        .contains("--force");
    release.succeed("mirror promote pay --force --seeds " + west.seeds(), "");
    release.resume(copier);
    sent.ids.values().forEach(it -> it.retainAll(copied));
    assertThat(consume(west, "ledger").ids).isEqualTo(Map.of("order7", sent.of("order7")));
    assertThat(send(west)).isTrue();
    east.processes.start();
    assertThat(copier.onExit().join().exitValue()).isZero();
    assertThat(topicAt(east).role()).isEqualTo(TopicRole.FENCED);
    assertThat(consume(west, "sought").ids).isEqualTo(sent.ids);
  }

  @Test
  void aMirrorStopsRatherThanLeaveAGap() throws IOException {
    east.start(1, Map.of());
    west.start(1, Map.of());
    east.admin.createTopic("pay", 1, BY_HAND);
    assertThat(release.fail(1, "mirror run pay" + sites(east, east), "")).contains("one cluster");
    assertThat(release.fail(1, "mirror run pay" + sites(west, east), "")).contains("takes writes");
    Process copier = startCopier(east, west);
    send(east);
    awaitCopied(west);
    copier.destroyForcibly().onExit().join();
    send(east);
    assertThat(release.fail(1, "mirror switch pay --wait 1s" + sites(east, west), ""))
        .contains("Nothing was changed");
    east.admin.seekGroup("pay", mirrorsOf(east).getFirst().name(), GroupSettings.END);
    assertThat(send(east)).isTrue();
    assertThat(release.fail(1, "mirror run pay" + sites(east, west), "")).contains("sought");

    west.admin.deleteTopic(topicAt(west).name());
    startCopier(east, west);
    awaitCopied(west);
    assertThat(stored(west).ids).isEqualTo(sent.ids);
  }

  private String sites(TestCluster from, TestCluster to) {
    return " --timeout 60s --from %s --to %s".formatted(from.seeds(), to.seeds())
        + (credentials.isEmpty()
            ? ""
            : " --from-credentials %s --to-credentials %s"
                .formatted(credentials.get(from), credentials.get(to)));
  }

  private Process startCopier(TestCluster from, TestCluster to) throws IOException {
    Path log = folder.resolve("copier" + copiers.size());
    ProcessBuilder command = release.command("mirror run pay" + sites(from, to));
    copiers.add(command.redirectErrorStream(true).redirectOutput(log.toFile()).start());
    Wait.until(() -> assertThat(log).content().contains("INFO mirroring pay"));
    Wait.until(() -> assertThat(mirrorsOf(from)).anyMatch(it -> it.copiers() > 0));
    return copiers.getLast();
  }

  private static List<CopyLag> mirrorsOf(TestCluster site) {
    Snapshot now = site.snapshot();
    return CopyLag.of(now, now.topic("pay"), CopyKind.MIRROR);
  }

  private List<StuckMessage> stuck() {
    Snapshot now = east.snapshot();
    return GroupLag.of(now, now.topic("pay"), now.group("pay", "ledger")).stuck();
  }

  private static Producer producerAt(TestCluster site) {
    return site.braid.producer("pay", ProducerOptions.DEFAULT.withDeadline(Wait.LIMIT));
  }

  private boolean send(TestCluster site) {
    try (Producer producer = producerAt(site)) {
      return send(site, producer);
    }
  }

  /** One message of every order. False if any was refused. */
  private boolean send(TestCluster site, Producer producer) {
    List<CompletableFuture<MessageId>> ids =
        IntStream.range(0, ORDERS)
            .mapToObj(i -> producer.send(Message.of("shop" + i % 50, "order" + i, new byte[100])))
            .toList();
    boolean saved = true;
    for (int i = 0; i < ORDERS; i++) {
      try {
        MessageId id = ids.get(i).join();
        sent.of("order" + i).add(id);
      } catch (CompletionException e) {
        SendException failed = (SendException) e.getCause();
        if (failed.outcome() == SendException.Outcome.UNKNOWN
            && stored(site).all().contains(failed.id())) {
          sent.of("order" + i).add(failed.id());
        }
        saved = false;
      }
    }
    rounds.incrementAndGet();
    return saved;
  }

  /** All its rows, of which the last ten are new. */
  private void replayOutbox(TestCluster site) {
    var ids = sent.of("outbox");
    var options = ProducerOptions.DEFAULT.withDeadline(Wait.LIMIT);
    try (NamedProducer producer = site.braid.namedProducer("pay", "outbox", options)) {
      for (int row = 0, old = ids.size(); row < old + 10; row++) {
        var receipt = producer.send(row, Message.of("shop", "outbox", new byte[1])).join();
        assertThat(receipt.isDuplicate()).isEqualTo(row < old);
        ids.addIfAbsent(receipt.id());
      }
    }
  }

  private CompletableFuture<Void> sendUntilRefused(TestCluster site) {
    return CompletableFuture.runAsync(
        () -> {
          try (Producer producer = producerAt(site)) {
            while (sending.get() && send(site, producer)) {
              Wait.millis(50);
            }
          }
        },
        Thread.ofVirtual()::start);
  }

  /** Each seal is followed by more messages. */
  private void split(TestCluster site) {
    site.admin.splitLane(firstFamily(site).getFirst(), 3);
    awaitRounds();
  }

  private void merge(TestCluster site) {
    Wait.until(
        () -> {
          try {
            site.admin.mergeLanes(firstFamily(site));
          } catch (BraidException notYet) {
            assertThat(firstFamily(site)).as("%s", notYet).hasSize(1);
          }
        });
    awaitRounds();
  }

  private void awaitRounds() {
    int before = rounds.get();
    Wait.until(() -> assertThat(rounds).hasValueGreaterThan(before + 3));
  }

  /** The open lanes that descend from the first starting lane. */
  private static List<Long> firstFamily(TestCluster site) {
    Map<Long, Long> lanes = new TreeMap<>();
    new LiveLanes(site.admin, topicAt(site).name(), Query.ALL)
        .parentsFirst().stream()
            .filter(it -> it.extent().children().isEmpty() && it.lane().origin().root().contains(0))
            .forEach(it -> lanes.put(it.lane().range().start(), it.id()));
    return List.copyOf(lanes.values());
  }

  /** The newest, in whatever role. */
  private static TopicInfo topicAt(TestCluster site) {
    return site.admin.cluster().only(it -> it.ownName().equals("pay")).topics().getLast();
  }

  private void awaitCopied(TestCluster standby) {
    Set<MessageId> saved = sent.all();
    Wait.until(() -> assertThat(stored(standby).all().containsAll(saved)).isTrue());
  }

  /** With any that is stored twice. */
  private static Orders stored(TestCluster site) {
    Orders orders = new Orders();
    for (var lane : new LiveLanes(site.admin, topicAt(site).name(), Query.ALL).parentsFirst()) {
      read(site, lane.id(), Range.ALL, 0, lane.extent().end())
          .forEach(it -> orders.of(it.message().subKey()).add(it.id()));
    }
    return orders;
  }

  private static List<Delivery> read(TestCluster site, long lane, Range range, long from, long to) {
    List<Delivery> all = new ArrayList<>();
    for (long next = from; next < to; ) {
      Page page = site.admin.readLane(lane, range, next);
      all.addAll(page.deliveries());
      next = page.to();
    }
    return all;
  }

  /** What lies beyond a group's committed progress. */
  private static Set<MessageId> owed(TestCluster site, String name) {
    int topic = topicAt(site).id();
    ClusterView view = site.admin.cluster().only(it -> it.id() == topic);
    assertThat(view.groups()).extracting(GroupInfo::name).contains(name);
    int group = view.groups().stream().filter(it -> it.name().equals(name)).findAny().get().id();
    Orders orders = new Orders();
    for (int log : view.lanes().stream().map(LaneInfo::log).distinct().toList()) {
      for (LaneState lane : lanesIn(site, log, topic)) {
        assertThat(lane.cursorOf(group)).isPresent();
        for (StandbyWrite.Reached it : lane.cursorOf(group).orElseThrow().slices()) {
          read(site, lane.lane(), it.range(), it.offset(), lane.end())
              .forEach(orders::addFirstDelivery);
        }
      }
    }
    return orders.all();
  }

  /** One attempt waits only briefly. */
  private static List<LaneState> lanesIn(TestCluster site, int log, int topic) {
    List<LaneState> lanes = new ArrayList<>();
    Wait.until(
        () ->
            assertThatCode(
                    () ->
                        lanes.addAll(
                            site.admin.inspectLanes(site.admin.cluster(), log, topic).lanes()))
                .doesNotThrowAnyException());
    return lanes;
  }

  private static Orders consume(TestCluster site, String group) {
    Orders orders = new Orders();
    try (Worker _ = site.braid.worker("pay", group, orders::addFirstDelivery)) {
      Wait.until(() -> assertThat(owed(site, group)).isEmpty());
    }
    return orders;
  }
}
