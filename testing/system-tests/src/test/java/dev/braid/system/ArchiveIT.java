package dev.braid.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.braid.archive.format.Archive;
import dev.braid.archive.format.TopicState;
import dev.braid.archive.store.Store;
import dev.braid.client.BraidException;
import dev.braid.client.Producer;
import dev.braid.client.ProducerOptions;
import dev.braid.client.Worker;
import dev.braid.history.CopyKind;
import dev.braid.history.LiveLanes;
import dev.braid.history.Offsets;
import dev.braid.history.Query;
import dev.braid.protocol.Limits;
import dev.braid.protocol.model.DeadLetterPolicy;
import dev.braid.protocol.model.GroupInfo;
import dev.braid.protocol.model.GroupSettings;
import dev.braid.protocol.model.Message;
import dev.braid.protocol.model.MessageId;
import dev.braid.protocol.model.NodeReport;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.server.local.LocalNode;
import dev.braid.server.security.Authority;
import dev.braid.view.CopyLag;
import dev.braid.view.GroupLag;
import dev.braid.view.Snapshot;
import dev.braid.view.StuckMessage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** The archive and the restore, through the command line. */
@Tag("slow")
class ArchiveIT {
  private static final int ORDERS = 200;
  private static final TopicSettings BRIEF =
      TopicSettings.DEFAULT.withRetention(Duration.ofMillis(1)).withSplitting(false);

  @RegisterExtension final TestCluster cluster = new TestCluster();
  @RegisterExtension final TestCluster second = new TestCluster();
  @TempDir Path folder;

  private final List<Process> copiers = new ArrayList<>();

  /** The IDs of each order's messages. */
  private final Map<String, List<String>> sent = new TreeMap<>();

  private Release release;

  @AfterEach
  void stopCopiers() {
    copiers.forEach(it -> it.destroyForcibly().onExit().join());
  }

  @Test
  void nothingIsLostOrRepeatedWhileCopiersAndTheBucketFail() throws IOException {
    release = new Release(folder);
    assumeTrue(release.shell("command -v weed").status() == 0, "SeaweedFS is not installed");
    try (Bucket bucket = new Bucket(folder.resolve("bucket"))) {
      cluster.start(3, Map.of());
      cluster.admin.createTopic("pay", 4, BRIEF);
      bucket.create(release);
      release.environment.putAll(bucket.environment());
      release.environment.put("BRAID_SEEDS", cluster.seeds());
      Process killed = startCopier(1);
      Process frozen = startCopier(2);
      send();
      release.pause(frozen);
      split();
      send();
      awaitTrimmed();
      release.resume(frozen);
      send();
      killed.destroyForcibly();
      split();
      send();
      awaitTrimmed();

      release.pause(bucket.process);
      send();
      Wait.until(() -> assertThat(lag().lagSeconds()).isGreaterThan(3));
      assertThat(retained()).isEqualTo(ORDERS);
      frozen.destroyForcibly();
      release.resume(bucket.process);
      assertThat(release.json("archive status pay").get("newest_manifest").asLong()).isPositive();
      startCopier(1);
      awaitTrimmed();
      Wait.until(() -> assertThat(read("pay --offline")).isEqualTo(sent));

      stopCopiers();
      send();
      assertThat(read("pay")).isEqualTo(sent);
      assertThat(read("pay --key shop7 --sub-key order7"))
          .isEqualTo(Map.of("order7", sent.get("order7")));
    }
  }

  @Test
  void aNewClusterGetsTheSameIdsSettingsAndProgress() throws IOException {
    release = new Release(folder);
    cluster.start(1, Map.of());
    release.environment.put("BRAID_SEEDS", cluster.seeds());
    TopicSettings settings = BRIEF.withQuotaBytes(1 << 30).withSubKeyHeader("order-id");
    cluster.admin.createTopic("pay", 2, settings);
    cluster.admin.ensureGroup("pay", "audit", GroupSettings.DEFAULT.withStrict(false));
    cluster.admin.ensureGroup("pay", "ledger", GroupSettings.DEFAULT);
    cluster.admin.limitGroup("pay", "audit", Optional.of(Duration.ofDays(3)));
    cluster.admin.passStuck("pay", "audit", true);
    cluster.admin.setDeadLetters("pay", "ledger", "letters", DeadLetterPolicy.MANUAL);
    startCopier(1);
    send();
    consume(cluster, "audit");
    try (Worker _ =
        cluster.braid.worker(
            "pay", "ledger", it -> assertThat(it.message().subKey()).isNotEqualTo("order7"))) {
      Wait.until(() -> assertThat(lagOf(cluster, "ledger").stuck()).hasSize(1));
      StuckMessage stuck = lagOf(cluster, "ledger").stuck().getFirst();
      cluster.admin.deadLetterMessage(
          stuck.lane(),
          cluster.snapshot().group("pay", "ledger").id(),
          MessageId.parse(stuck.id()));
      awaitTrimmed();
      send();
      split();
      send();
      awaitCaughtUp(cluster, "ledger");
    }
    send();
    awaitArchived();
    stopCopiers();
    cluster.processes.kill();
    cluster.processes.nodes().forEach(LocalNode::wipe);

    second.start(1, Map.of());
    release.environment.put("BRAID_SEEDS", second.seeds());
    assertDamageStopsARestore();
    assertThat(release.json("archive restore pay").get("messages").asLong())
        .isEqualTo(3 * ORDERS + 1);
    assertThat(second.snapshot().topic("pay").settings()).isEqualTo(settings);
    GroupInfo audit = second.snapshot().group("pay", "audit");
    assertThat(audit.settings().strict()).isFalse();
    assertThat(audit.passesStuck()).isTrue();
    assertThat(second.snapshot().group("pay", "ledger").passesStuck()).isFalse();
    assertThat(audit.hold().maxLagMillis()).isEqualTo(Duration.ofDays(3).toMillis());
    assertThat(lagOf(second, "ledger").deadLetters()).contains("letters");
    // The ledger is owed all of its parked order, so the slower group gets that again.
    assertThat(consume(second, "audit"))
        .isEqualTo(sentFrom(order -> order.equals("order7") ? 0 : 1));
    assertThat(consume(second, "ledger"))
        .isEqualTo(sentFrom(order -> order.equals("order7") ? 0 : 3));

    assertThat(release.fail(1, "archive restore pay", "")).contains("topic pay exists");
    assertThat(release.fail(1, "archive run pay", "")).contains("of another cluster");
    assertThat(release.json("archive restore pay --as first --at 0").get("messages").asLong())
        .isZero();
    long lane =
        second.admin.cluster().openLanes(second.snapshot().topic("pay").id()).getFirst().id();
    assertThatThrownBy(() -> second.admin.importRecords(lane, 0, List.of()))
        .hasMessageContaining("not of a topic that is being restored");
  }

  @Test
  void aSoughtGroupStopsTheArchive() throws IOException {
    release = new Release(folder);
    cluster.start(1, Map.of());
    release.environment.put("BRAID_SEEDS", cluster.seeds());
    cluster.admin.createTopic("pay", 1, BRIEF);
    Process copier = startCopier(1);
    cluster.admin.seekGroup("pay", lag().name(), GroupSettings.END);
    send();
    Wait.until(() -> assertThat(copier.isAlive()).isFalse());
    assertThat(release.fail(1, "archive run pay", "")).contains("sought or deleted");
    assertThat(read("pay --offline")).isEmpty();
  }

  @Test
  void noReadSkipsWhatExpiredBeforeAnArchiveBeganOrAfterItEnded() throws IOException {
    release = new Release(folder);
    cluster.start(1, Map.of());
    release.environment.put("BRAID_SEEDS", cluster.seeds());
    cluster.admin.createTopic("pay", 1, BRIEF);
    String read = "read pay --archive braid-archive";
    release.succeed("read pay --bookmark place", "");
    send();
    awaitTrimmed();
    startCopier(1);
    assertThat(release.fail(1, read + " --bookmark place", "")).contains("may have expired");
    release.succeed(read, "");

    stopCopiers();
    cluster.admin.deleteGroup("pay", lag().name());
    assertThat(release.fail(1, read, "")).contains("has ended");
  }

  @Test
  void theDocumentedRulesAreEnoughForTheLargestMessage() throws IOException {
    release = new Release(folder);
    Authority authority = cluster.startSecure(1, Map.of());
    List<String> rules =
        Files.readAllLines(Path.of("../../docs/history.md")).stream()
            .filter(it -> it.startsWith("allow "))
            .map(it -> it.replace("payments", "pay"))
            .toList();
    Files.write(authority.rules(), rules, StandardOpenOption.APPEND);
    release.environment.put("BRAID_SEEDS", cluster.seeds());
    release.environment.put(
        "BRAID_CREDENTIALS", authority.client("archiver").toAbsolutePath().toString());
    Wait.until(() -> assertThat(release.run("topic list", "").status()).isZero());
    cluster.admin.createTopic("pay", 1, TopicSettings.DEFAULT);
    startCopier(1);
    try (Producer producer = cluster.braid.producer("pay")) {
      MessageId id = producer.send(Message.of("", "", new byte[Limits.MESSAGE_BYTES])).join();
      sent.put("", List.of(id.toString()));
    }
    Wait.until(() -> assertThat(read("pay --offline")).isEqualTo(sent));
    release.text("archive restore pay --as pay2 --timeout 90s");
    assertThat(read("pay2")).isEqualTo(sent);
  }

  private void assertDamageStopsARestore() throws IOException {
    Path object;
    try (Store store = Store.at(folder.resolve("braid-archive").toString(), Optional.empty())) {
      Archive archive = new Archive(store, "pay");
      object =
          LongStream.rangeClosed(0, archive.lastManifest())
              .mapToObj(archive::manifest)
              .flatMap(it -> it.objects().stream())
              .filter(it -> !it.spans().isEmpty())
              .map(it -> folder.resolve("braid-archive/pay").resolve(it.name()))
              .toList()
              .getLast();
    }
    byte[] good = Files.readAllBytes(object);
    Files.write(object, Arrays.copyOf(good, good.length - 1));
    assertThat(release.fail(1, "archive restore pay", ""))
        .contains(object.getFileName() + " is damaged");
    Files.delete(object);
    assertThat(release.fail(1, "archive restore pay", ""))
        .contains(object.getFileName() + " is missing");
    assertThat(second.admin.cluster().topics()).isEmpty();
    Files.write(object, good);
  }

  /** Until a manifest has every message, and all that the cluster says of groups and retention. */
  private void awaitArchived() {
    Wait.until(() -> assertThat(read("pay --offline")).isEqualTo(sent));
    int topic = cluster.snapshot().topic("pay").id();
    try (Store store = Store.at(folder.resolve("braid-archive").toString(), Optional.empty())) {
      Wait.until(
          () -> {
            TopicState state = new Archive(store, "pay").newest().topic();
            assertThat(cluster.admin.inspect(cluster.admin.cluster()))
                .flatMap(NodeReport::lanes)
                .filteredOn(it -> it.topic() == topic)
                .isNotEmpty()
                .allSatisfy(lane -> assertArchived(lane, state));
          });
    }
  }

  private static void assertArchived(NodeReport.OfLane lane, TopicState state) {
    assertThat(Offsets.of(state.expired()).at(lane.lane(), 0)).isEqualTo(lane.startOffset());
    for (TopicState.Group group : state.groups()) {
      assertThat(lane.cursors())
          .filteredOn(it -> it.group() == group.id())
          .flatMap(NodeReport.OfCursor::slices)
          .allMatch(
              it -> Offsets.of(group.handled()).lowest(lane.lane(), it.range()) == it.offset());
    }
  }

  private Process startCopier(int running) throws IOException {
    Path log = folder.resolve("copier" + copiers.size());
    Process copier =
        release
            .command("archive run pay")
            .redirectErrorStream(true)
            .redirectOutput(log.toFile())
            .start();
    copiers.add(copier);
    Wait.until(() -> assertThat(log).content().contains("INFO archiving pay"));
    Wait.until(() -> assertThat(lag().copiers()).isEqualTo(running));
    return copier;
  }

  /** One message of every order. */
  private void send() {
    try (Producer producer =
        cluster.braid.producer("pay", ProducerOptions.DEFAULT.withDeadline(Wait.LIMIT))) {
      List<CompletableFuture<MessageId>> ids =
          IntStream.range(0, ORDERS)
              .mapToObj(i -> producer.send(Message.of("shop" + i % 50, "order" + i, new byte[100])))
              .toList();
      for (int i = 0; i < ORDERS; i++) {
        sent.computeIfAbsent("order" + i, _ -> new ArrayList<>()).add(ids.get(i).join().toString());
      }
    }
  }

  private Map<String, List<String>> sentFrom(Function<String, Integer> first) {
    Map<String, List<String>> rest = new TreeMap<>();
    sent.forEach((order, ids) -> rest.put(order, ids.subList(first.apply(order), ids.size())));
    return rest;
  }

  /** The lane of order 7. */
  private void split() {
    var order = new Query(Optional.of("shop7"), Optional.of("order7"), 0, Long.MAX_VALUE);
    Supplier<Long> lane =
        () -> new LiveLanes(cluster.admin, "pay", order).parentsFirst().getLast().id();
    long parent = lane.get();
    try {
      cluster.admin.splitLane(parent, 3);
    } catch (BraidException refused) {
      assertThat(lane.get()).as("only another seal excuses: %s", refused).isNotEqualTo(parent);
    }
  }

  private Map<String, List<String>> read(String options) {
    Release.Ended ended = release.succeed("read --json " + options, "");
    Iterator<String> ids = ReadIT.field(ended, "id").iterator();
    Map<String, List<String>> orders = new TreeMap<>();
    ReadIT.field(ended, "sub_key")
        .forEach(it -> orders.computeIfAbsent(it, _ -> new ArrayList<>()).add(ids.next()));
    return orders;
  }

  /** Each order's first deliveries. */
  private static Map<String, List<String>> consume(TestCluster from, String group) {
    Map<String, CopyOnWriteArrayList<String>> orders = new ConcurrentHashMap<>();
    try (Worker _ =
        from.braid.worker(
            "pay",
            group,
            it ->
                orders
                    .computeIfAbsent(it.message().subKey(), _ -> new CopyOnWriteArrayList<>())
                    .addIfAbsent(it.id().toString()))) {
      awaitCaughtUp(from, group);
    }
    return new TreeMap<>(orders);
  }

  private static void awaitCaughtUp(TestCluster in, String group) {
    Wait.until(
        () -> {
          GroupLag.Total total = lagOf(in, group).group();
          assertThat(total.lagMessages() + total.unansweredLanes() + total.lagSeconds()).isZero();
        });
  }

  private static GroupLag lagOf(TestCluster in, String group) {
    Snapshot now = in.snapshot();
    return GroupLag.of(now, now.topic("pay"), now.group("pay", group));
  }

  private CopyLag lag() {
    Snapshot now = cluster.snapshot();
    List<CopyLag> archives = CopyLag.of(now, now.topic("pay"), CopyKind.ARCHIVE);
    assertThat(archives).hasSize(1);
    return archives.getFirst();
  }

  private long retained() {
    return new LiveLanes(cluster.admin, "pay", Query.ALL)
        .parentsFirst().stream().mapToLong(it -> it.extent().end() - it.extent().start()).sum();
  }

  private void awaitTrimmed() {
    Wait.until(() -> assertThat(retained()).isZero());
  }
}
