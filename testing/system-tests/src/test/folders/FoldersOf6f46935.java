import static java.nio.charset.StandardCharsets.UTF_8;

import dev.braid.client.Admin;
import dev.braid.client.Braid;
import dev.braid.client.Producer;
import dev.braid.client.Worker;
import dev.braid.protocol.model.ClusterView;
import dev.braid.protocol.model.Delivery;
import dev.braid.protocol.model.GroupSettings;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.Message;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.server.local.Launch;
import dev.braid.server.local.LocalCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.function.Predicate;

/**
 * As {@code SampleFolders}, for the API of 6f46935. A checkout of that commit runs it:
 *
 * <pre>
 * java -cp 'CHECKOUT/cli/target/lib/*' FoldersOf6f46935.java
 * </pre>
 *
 * The folders have splits, moves, merges, groups' progress and starts, a deleted topic and group,
 * an altered topic, trimmed and retired lanes, and logs whose members have changed.
 */
final class FoldersOf6f46935 {
  private static final List<String> GROUPS =
      List.of("payments/ledger", "payments/late", "payments/sought", "payments/new", "clicks/new");
  private static final TopicSettings FOR_EVER =
      TopicSettings.DEFAULT.withRetention(Duration.ofMillis(Long.MAX_VALUE)).withSplitting(false);
  private static final Duration SETTLE = Duration.ofSeconds(4);

  private static Braid braid;
  private static Admin admin;
  private static int sent;

  public static void main(String[] args) throws Exception {
    write("tail", "64MiB");
    write("checkpoints", "1KiB");
    writeMoving();
  }

  /** Four nodes are killed as node 4 is drained. Check that a log was left with two voters. */
  private static void writeMoving() throws Exception {
    Path folder = Files.createTempDirectory("sample-folders");
    Launch launch = Launch.DEFAULT.withFirstPort(6_401);
    try (LocalCluster cluster = LocalCluster.found(folder, 4, launch)) {
      connect(cluster);
      admin.createTopic("payments", 8, FOR_EVER);
      send("payments", 60);
      admin.drainNode(4, true);
      int turn = 0;
      while (!Files.readString(cluster.node(1 + turn % 4).log()).contains("repair step REMOVE")) {
        turn++;
      }
      Thread.sleep(10);
      cluster.kill();
      braid.close();
      Path archive = Path.of("6f46935-moving.tar.gz").toAbsolutePath();
      run(folder, "tar -czf " + archive + " --owner=0 --group=0 node-?/data");
    }
    run(folder.getParent(), "rm -r " + folder.getFileName());
  }

  private static void write(String name, String segmentBytes) throws Exception {
    Path folder = Files.createTempDirectory("sample-folders");
    var settings = Map.of("segment-bytes", segmentBytes, "merge-quiet-millis", "3600000");
    Launch launch = Launch.DEFAULT.withSettings(settings).withFirstPort(6_401);
    try (LocalCluster cluster = LocalCluster.found(folder, 3, launch)) {
      connect(cluster);
      cluster.add();
      await(view -> holds(view, 4));
      admin.drainNode(4, true);
      await(view -> !holds(view, 4));
      cluster.node(4).stop();
      trim();
      trade();
      braid.close();
      if (name.equals("tail")) {
        cluster.kill();
      } else {
        cluster.stop();
      }
      run(folder, "tar -cf all.tar --owner=0 --group=0 node-[123]/data");
      cluster.start();
      Thread.sleep(SETTLE.multipliedBy(3));
      connect(cluster);
      Files.write(folder.resolve("delivered"), readTheRest());
      braid.close();
    }
    Path archive = Path.of("6f46935-" + name + ".tar.gz").toAbsolutePath();
    run(folder, "tar -rf all.tar --owner=0 --group=0 delivered && gzip -9 <all.tar >" + archive);
    run(folder.getParent(), "rm -r " + folder.getFileName());
  }

  private static void connect(LocalCluster cluster) {
    braid = Braid.builder().seeds(cluster.seeds()).build();
    admin = braid.admin();
  }

  private static boolean holds(ClusterView view, int node) {
    return view.logs().stream()
        .flatMap(log -> log.voters().stream())
        .anyMatch(it -> it.node() == node);
  }

  private static void await(Predicate<ClusterView> test) throws InterruptedException {
    while (!test.and(view -> view.logs().stream().allMatch(it -> it.isSettled()))
        .test(admin.cluster())) {
      Thread.sleep(200);
    }
  }

  private static void trim() throws Exception {
    admin.createTopic("clicks", 2, FOR_EVER.withRetention(Duration.ofSeconds(1)));
    send("clicks", 60);
    admin.splitLane(openLanes("clicks").getFirst().id(), 2);
    Thread.sleep(SETTLE.multipliedBy(3));
    admin.alterTopic("clicks", FOR_EVER);
    Thread.sleep(SETTLE);
    send("clicks", 1_500);
  }

  private static void trade() throws Exception {
    admin.createTopic("deleted", 1, TopicSettings.DEFAULT);
    admin.createTopic("payments", 3, FOR_EVER);
    send("deleted", 30);
    admin.deleteTopic("deleted");
    admin.ensureGroup("payments", "deleted", GroupSettings.DEFAULT);
    admin.ensureGroup("payments", "sought", new GroupSettings(GroupSettings.END, false));
    send("payments", 30);
    List<LaneInfo> first = openLanes("payments");
    first.forEach(lane -> admin.splitLane(lane.id(), 2));
    send("payments", 30);
    Thread.sleep(SETTLE);
    long between = System.currentTimeMillis();
    Thread.sleep(SETTLE);
    send("payments", 30);
    admin.ensureGroup("payments", "late", new GroupSettings(GroupSettings.END, true));
    send("payments", 30);
    try (Worker _ = braid.worker("payments", "ledger", _ -> {})) {
      Thread.sleep(SETTLE);
    }
    send("payments", 30);
    for (LaneInfo parent : first.subList(0, 2)) {
      admin.mergeLanes(
          openLanes("payments").stream()
              .filter(lane -> lane.origin().root().equals(parent.range()))
              .map(LaneInfo::id)
              .toList());
    }
    admin.seekGroup("payments", "sought", between);
    admin.deleteGroup("payments", "deleted");
    send("payments", 60);
    Thread.sleep(SETTLE);
  }

  private static List<LaneInfo> openLanes(String topic) {
    ClusterView view = admin.cluster();
    return view.openLanes(view.topic(topic).orElseThrow().id());
  }

  private static void send(String topic, int count) {
    List<CompletableFuture<?>> saves = new ArrayList<>();
    try (Producer producer = braid.producer(topic)) {
      for (int i = 0; i < count; i++) {
        byte[] value = "%04d-€".formatted(sent++).getBytes(UTF_8);
        Map<String, byte[]> headers = Map.of("trace", new byte[] {0, (byte) sent});
        saves.add(producer.send(new Message("shop-" + i % 15, "order-" + i % 15, headers, value)));
      }
      saves.forEach(CompletableFuture::join);
    }
  }

  private static Set<String> readTheRest() throws InterruptedException {
    Set<String> delivered = new ConcurrentSkipListSet<>();
    for (String group : GROUPS) {
      String[] names = group.split("/", -1);
      try (Worker _ = braid.worker(names[0], names[1], it -> delivered.add(describe(group, it)))) {
        Thread.sleep(SETTLE);
      }
    }
    return delivered;
  }

  private static String describe(String group, Delivery it) {
    Message message = it.message();
    return "%s %s %s %s %s {trace=%s} lane=%d offset=%d time=%d"
        .formatted(
            group,
            message.key(),
            message.subKey(),
            new String(message.value(), UTF_8),
            it.id(),
            HexFormat.of().formatHex(message.headers().get("trace")),
            it.lane(),
            it.offset(),
            it.timeMillis());
  }

  private static void run(Path folder, String command) throws Exception {
    if (new ProcessBuilder("sh", "-c", command)
            .directory(folder.toFile())
            .inheritIO()
            .start()
            .waitFor()
        != 0) {
      throw new IllegalStateException("failed: " + command);
    }
  }
}
