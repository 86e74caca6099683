package dev.braid.system;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.braid.client.Admin;
import dev.braid.client.Braid;
import dev.braid.client.NamedProducer;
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
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.stream.IntStream;

/**
 * Makes a release write the data folders that {@code OldFoldersIT} opens. That release runs this
 * file, from the module's folder:
 *
 * <pre>
 * RELEASE/braid java src/test/java/dev/braid/system/SampleFolders.java src/test/folders/NAME
 * </pre>
 *
 * In NAME-tail.tar.gz the seals and progress are in open segments, and the nodes were killed. In
 * NAME-checkpoints.tar.gz every log has a checkpoint and compressed segments, and they were
 * stopped. Each has three nodes' folders, and a list of what that release delivered to each group
 * when it was started on them again. Releases before 0.3.0 run the copy in their own sources.
 */
final class SampleFolders {
  static final String TOPIC = "payments";
  static final String DELIVERED = "delivered";
  static final String PARKED = "order-3";

  /** How many messages a named producer has sent, in folders of format 3 or later. */
  static final int ROWS = 30;

  /** As TOPIC/GROUP. Dead letters are read first, since the picky group will add more. */
  static final List<String> GROUPS =
      List.of(
          "rejects/new",
          "payments/ledger",
          "payments/picky",
          "payments/late",
          "payments/sought",
          "payments/new");

  /** Nodes that open the folders dial these ports at first, so no test uses them. */
  private static final int FIRST_PORT = 6_401;

  private static final Duration SETTLE = Duration.ofSeconds(4);

  private final Braid braid;
  private final Admin admin;
  private int sent;

  private SampleFolders(Braid braid) {
    this.braid = braid;
    this.admin = braid.admin();
  }

  public static void main(String[] args) throws Exception {
    write(Path.of(args[0] + "-tail.tar.gz"), false);
    write(Path.of(args[0] + "-checkpoints.tar.gz"), true);
  }

  /** All that a group is told of a message. */
  static String describe(String group, Delivery it) {
    Message message = it.message();
    Map<String, String> headers = new TreeMap<>();
    message.headers().forEach((name, value) -> headers.put(name, HexFormat.of().formatHex(value)));
    return "%s %s %s %s %s %s lane=%d offset=%d time=%d"
        .formatted(
            group,
            message.key(),
            message.subKey(),
            new String(message.value(), UTF_8),
            it.id(),
            headers,
            it.lane(),
            it.offset(),
            it.timeMillis());
  }

  private static void write(Path archive, boolean checkpoints) throws Exception {
    Path folder = Files.createTempDirectory("sample-folders");
    Map<String, String> settings =
        Map.of(
            "segment-bytes", checkpoints ? "1KiB" : "64MiB",
            "merge-quiet-millis", "3600000",
            "compress-after-millis", "1000");
    try (LocalCluster cluster =
        LocalCluster.found(
            folder, 3, Launch.DEFAULT.withSettings(settings).withFirstPort(FIRST_PORT))) {
      try (Braid braid = Braid.builder().seeds(cluster.seeds()).build()) {
        new SampleFolders(braid).trade();
      }
      if (checkpoints) {
        cluster.stop();
      } else {
        cluster.kill();
      }
      run(folder, "tar -cf all.tar --owner=0 --group=0 node-*/data");
      cluster.start();
      Thread.sleep(SETTLE);
      try (Braid braid = Braid.builder().seeds(cluster.seeds()).build()) {
        Files.write(folder.resolve(DELIVERED), new SampleFolders(braid).readTheRest());
      }
    }
    run(folder, "tar -rf all.tar --owner=0 --group=0 delivered && gzip -9 all.tar");
    Files.write(archive, Files.readAllBytes(folder.resolve("all.tar.gz")));
    run(folder.getParent(), "rm -r " + folder.getFileName());
  }

  static void run(Path folder, String command) throws IOException, InterruptedException {
    ProcessBuilder shell = new ProcessBuilder("sh", "-c", command).directory(folder.toFile());
    if (shell.redirectError(ProcessBuilder.Redirect.INHERIT).start().waitFor() != 0) {
      throw new IOException("failed: " + command);
    }
  }

  private void trade() throws Exception {
    admin.createTopic("deleted", 1, TopicSettings.DEFAULT);
    admin.createTopic(
        TOPIC, 3, TopicSettings.DEFAULT.withRetention(Duration.ofMillis(TopicSettings.UNLIMITED)));
    send("deleted");
    admin.deleteTopic("deleted");
    admin.ensureGroup(TOPIC, "picky", GroupSettings.DEFAULT);
    admin.ensureGroup(TOPIC, "sought", new GroupSettings(GroupSettings.END, false));
    admin.setDeadLetters(TOPIC, "picky", "rejects", 0);
    send(TOPIC);
    var _ = sendRows(braid, ROWS / 2);
    List<LaneInfo> first = openLanes();
    first.forEach(lane -> admin.splitLane(lane.id(), 2));
    Thread.sleep(SETTLE);
    long between = System.currentTimeMillis();
    Thread.sleep(SETTLE);
    send(TOPIC);
    admin.ensureGroup(TOPIC, "late", new GroupSettings(GroupSettings.END, true));
    send(TOPIC);
    try (Worker _ = braid.worker(TOPIC, "ledger", _ -> {})) {
      park();
    }
    send(TOPIC);
    var _ = sendRows(braid, ROWS);
    for (LaneInfo parent : first.subList(0, 2)) {
      admin.mergeLanes(
          openLanes().stream()
              .filter(lane -> lane.origin().root().equals(parent.range()))
              .map(LaneInfo::id)
              .toList());
    }
    admin.seekGroup(TOPIC, "sought", between);
    send(TOPIC);
    send(TOPIC);
    for (int i = 0; i < 4; i++) { // So that the controller closes a small segment after the seals.
      admin.createTopic("brief", 3, TopicSettings.DEFAULT);
      admin.deleteTopic("brief");
    }
    Thread.sleep(SETTLE);
  }

  private void park() throws Exception {
    CompletableFuture<Delivery> stuck = new CompletableFuture<>();
    try (Worker _ =
        braid.worker(
            TOPIC,
            "picky",
            delivery -> {
              if (delivery.message().subKey().equals(PARKED)) {
                stuck.complete(delivery);
                throw new IllegalArgumentException("no such account");
              }
            })) {
      Delivery failing = stuck.get();
      Thread.sleep(SETTLE);
      int group =
          admin.cluster().groups().stream()
              .filter(it -> it.name().equals("picky"))
              .findAny()
              .orElseThrow()
              .id();
      admin.deadLetterMessage(failing.lane(), group, failing.id());
      Thread.sleep(SETTLE.multipliedBy(2));
    }
  }

  private List<LaneInfo> openLanes() {
    ClusterView view = admin.cluster();
    return view.openLanes(view.topic(TOPIC).orElseThrow().id());
  }

  /** Two more events of each of 15 orders, from a new producer. */
  private void send(String topic) {
    List<CompletableFuture<?>> saves = new ArrayList<>();
    try (Producer producer = braid.producer(topic)) {
      for (int i = 0; i < 30; i++) {
        byte[] value = "%04d-€".formatted(sent++).getBytes(UTF_8);
        Map<String, byte[]> headers = Map.of("trace", new byte[] {0, (byte) sent});
        saves.add(producer.send(new Message("shop-" + i % 15, "order-" + i % 15, headers, value)));
      }
      saves.forEach(CompletableFuture::join);
    }
  }

  /** Replays an outbox from its first row, and returns how many rows were new. */
  static long sendRows(Braid braid, int rows) {
    try (NamedProducer producer = braid.namedProducer(TOPIC, "outbox")) {
      return IntStream.rangeClosed(1, rows)
          .mapToObj(i -> producer.send(i, Message.of("till-" + i, "row-" + i, new byte[] {'r'})))
          .filter(receipt -> !receipt.join().isDuplicate())
          .count();
    }
  }

  private Set<String> readTheRest() throws InterruptedException {
    Set<String> delivered = new ConcurrentSkipListSet<>();
    for (String group : GROUPS) {
      String[] names = group.split("/", -1);
      try (Worker _ = braid.worker(names[0], names[1], it -> delivered.add(describe(group, it)))) {
        Thread.sleep(SETTLE);
      }
    }
    return delivered;
  }
}
