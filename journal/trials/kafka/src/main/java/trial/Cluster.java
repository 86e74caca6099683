package trial;

import java.io.IOException;
import java.nio.file.*;
import java.util.*;
import org.apache.kafka.clients.admin.*;
import org.apache.kafka.common.Uuid;

/** Three combined broker and controller processes on loopback. */
final class Cluster {
  static final int PORT = Integer.parseInt(System.getenv().getOrDefault("BASE_PORT", "7400"));
  static final String BOOTSTRAP =
      "127.0.0.1:%d,127.0.0.1:%d,127.0.0.1:%d".formatted(PORT, PORT + 1, PORT + 2);
  static final int PARTITIONS = 20;

  final Process[] brokers = new Process[3];
  final Admin admin;
  private final Path data, scratch;

  Cluster(Path data, Path scratch, List<String> overrides) throws Exception {
    this.data = data;
    this.scratch = scratch;
    Runtime.getRuntime().addShutdownHook(new Thread(this::destroy));
    Files.createDirectories(scratch);
    String id = Uuid.randomUuid().toString();
    List<Process> formats = new ArrayList<>();
    for (int i = 0; i < 3; i++) {
      Files.writeString(
          config(i),
          """
          process.roles=broker,controller
          node.id=%d
          controller.quorum.voters=0@127.0.0.1:%d,1@127.0.0.1:%d,2@127.0.0.1:%d
          listeners=PLAINTEXT://127.0.0.1:%d,CONTROLLER://127.0.0.1:%d
          controller.listener.names=CONTROLLER
          log.dirs=%s
          metadata.log.dir=%s
          auto.create.topics.enable=false
          socket.send.buffer.bytes=-1
          socket.receive.buffer.bytes=-1
          replica.socket.receive.buffer.bytes=-1
          replica.fetch.max.bytes=8388608
          socket.listen.backlog.size=1024
          queued.max.requests=1000
          log.segment.delete.delay.ms=100
          log.initial.task.delay.ms=100
          """
                  .formatted(
                      i,
                      PORT + 10,
                      PORT + 11,
                      PORT + 12,
                      PORT + i,
                      PORT + 10 + i,
                      data.resolve("b" + i),
                      scratch.resolve("meta" + i))
              + String.join("\n", overrides));
      formats.add(
          java(i, "kafka.tools.StorageTool", "format", "-t", id, "-c", config(i).toString()));
    }
    for (Process p : formats) if (p.waitFor() != 0) throw new IOException("format failed");
    for (int i = 0; i < 3; i++) {
      brokers[i] =
          java(
              i,
              "-Xms2g",
              "-Xmx2g",
              "-XX:+AlwaysPreTouch",
              "-XX:+UseTransparentHugePages",
              "-XX:ActiveProcessorCount=8",
              "-XX:+UseG1GC",
              "-XX:MaxGCPauseMillis=20",
              "-XX:InitiatingHeapOccupancyPercent=35",
              "kafka.Kafka",
              config(i).toString());
    }
    admin = Admin.create(Map.of("bootstrap.servers", BOOTSTRAP));
    while (admin.describeCluster().nodes().get().size() < 3) Thread.sleep(200);
  }

  /**
   * Leaders and followers are spread evenly. Warm-up topics live in scratch, to keep the disk
   * quiet.
   */
  void createTopic(String name, boolean fsync, boolean inScratch) throws Exception {
    Map<Integer, List<Integer>> replicas = new HashMap<>();
    for (int p = 0; p < PARTITIONS; p++) {
      int step = 1 + p / 3 % 2;
      replicas.put(p, List.of(p % 3, (p + step) % 3, (p + 2 * step) % 3));
      for (int b = 0; inScratch && b < 3; b++) {
        Path real = Files.createDirectories(scratch.resolve(name).resolve(b + "-" + p));
        Files.createSymbolicLink(data.resolve("b" + b).resolve(name + "-" + p), real);
      }
    }
    Map<String, String> config =
        new HashMap<>(Map.of("min.insync.replicas", "2", "file.delete.delay.ms", "0"));
    if (fsync) config.put("flush.messages", "1");
    admin.createTopics(List.of(new NewTopic(name, replicas).configs(config))).all().get();
  }

  void deleteTopic(String name) throws Exception {
    admin.deleteTopics(List.of(name)).all().get();
  }

  double cpuSeconds() {
    return Arrays.stream(brokers).mapToDouble(p -> Main.cpuSeconds(p.toHandle())).sum();
  }

  void destroy() {
    for (Process p : brokers) if (p != null) p.destroyForcibly().onExit().join();
  }

  private Path config(int i) {
    return scratch.resolve("b" + i + ".properties");
  }

  private Process java(int i, String... args) throws IOException {
    List<String> command =
        new ArrayList<>(
            List.of(
                System.getProperty("java.home") + "/bin/java",
                "-Dorg.slf4j.simpleLogger.defaultLogLevel=warn",
                "-cp",
                System.getProperty("java.class.path")));
    command.addAll(List.of(args));
    return new ProcessBuilder(command)
        .redirectErrorStream(true)
        .redirectOutput(scratch.resolve("b" + i + ".log").toFile())
        .start();
  }
}
