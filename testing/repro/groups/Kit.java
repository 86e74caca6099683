import dev.braid.client.*;
import dev.braid.protocol.model.*;
import java.io.File;
import java.nio.file.*;
import java.util.*;
import java.util.concurrent.*;
import java.util.function.BooleanSupplier;

/** What the programs share: three real nodes, the command line, and a client. */
class Kit {
  static final String SEEDS = "127.0.0.1:7401,127.0.0.1:7402,127.0.0.1:7403";
  static final long BEGAN = System.nanoTime();
  final String exe;
  final List<String> flags;
  final Map<Integer, Process> nodes = new ConcurrentHashMap<>();
  final Braid braid;
  final Admin admin;

  Kit(String exe, int count, String... flags) throws Exception {
    this.exe = exe;
    this.flags = List.of(flags);
    for (int id = 1; id <= count; id++) start(id, "--format", "" + count);
    if (!within(90, () -> cli("cluster", "health").startsWith("0 ")))
      throw new Exception("no cluster");
    braid = Braid.connect(SEEDS);
    admin = braid.admin();
  }

  void start(int id, String... more) throws Exception {
    List<String> line =
        new ArrayList<>(
            List.of(
                "server",
                "--id",
                "" + id,
                "--listen",
                "127.0.0.1:" + (7400 + id),
                "--http",
                "off",
                "--machine",
                "m" + id,
                "--data",
                "" + id));
    line.addAll(flags);
    line.addAll(List.of(more));
    nodes.put(id, spawn("node" + id, line.toArray(String[]::new)));
  }

  /** Runs `braid ARGS` in the background, with its output in NAME.log. */
  Process spawn(String name, String... args) throws Exception {
    Process it =
        command(args)
            .redirectOutput(ProcessBuilder.Redirect.appendTo(new File(name + ".log")))
            .start();
    File pid = Files.writeString(Path.of(it.pid() + ".pid"), it.pid() + "\n").toFile();
    it.onExit().thenRun(pid::delete);
    return it;
  }

  /** Runs `braid ARGS`, and returns its status, a space, and its output. */
  String cli(String... args) {
    try {
      Process it = command(args).start();
      String out = new String(it.getInputStream().readAllBytes());
      return it.waitFor() + " " + out.stripTrailing();
    } catch (Exception e) {
      throw new RuntimeException(e);
    }
  }

  private ProcessBuilder command(String... args) {
    List<String> line = new ArrayList<>(List.of(exe));
    line.addAll(List.of(args));
    line.addAll(List.of("--seeds", SEEDS));
    return new ProcessBuilder(line).redirectErrorStream(true);
  }

  List<LaneInfo> openLanes(String topic) {
    ClusterView view = admin.cluster();
    return view.openLanes(view.topic(topic).orElseThrow().id());
  }

  /** A group's place in each lane. */
  Map<Long, NodeReport.OfCursor> cursors(String group) {
    ClusterView view = admin.cluster();
    int id =
        view.groups().stream().filter(it -> it.name().equals(group)).findAny().orElseThrow().id();
    Map<Long, NodeReport.OfCursor> all = new TreeMap<>();
    for (NodeReport node : admin.inspect(view))
      for (NodeReport.OfLane lane : node.lanes())
        for (NodeReport.OfCursor it : lane.cursors())
          if (it.group() == id) all.put(lane.lane(), it);
    return all;
  }

  static boolean within(double seconds, BooleanSupplier test) {
    long end = System.nanoTime() + (long) (seconds * 1e9);
    for (; !test.getAsBoolean(); sleep(100)) if (System.nanoTime() > end) return false;
    return true;
  }

  static void sleep(long millis) {
    try {
      Thread.sleep(millis);
    } catch (InterruptedException e) {
      throw new RuntimeException(e);
    }
  }

  static void say(String text) {
    System.out.printf("%6.1f s  %s%n", (System.nanoTime() - BEGAN) / 1e9, text);
  }

  static void end(boolean broken, String figures) throws Exception {
    say((broken ? "BROKEN: " : "held: ") + figures);
    Files.writeString(Path.of("verdict"), broken ? "1" : "0");
    Runtime.getRuntime().halt(0);
  }

  static void giveUp(String why) {
    say("cannot tell: " + why);
    Runtime.getRuntime().halt(2);
  }

  static {
    System.setProperty("braid.log.dev.braid.client.Worker", "error");
    Thread.currentThread()
        .setUncaughtExceptionHandler(
            (_, e) -> {
              e.printStackTrace();
              giveUp("" + e);
            });
  }
}
