package trial;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.PrintStream;
import java.lang.ProcessBuilder.Redirect;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.apache.bookkeeper.client.BookKeeperAdmin;
import org.apache.bookkeeper.conf.ServerConfiguration;

/** ZooKeeper and three node processes on loopback. */
final class Cluster implements AutoCloseable {
  private static final int PORT = Integer.getInteger("port", 7200);
  private static final String URI = "zk+hierarchical://127.0.0.1:" + PORT + "/ledgers";
  private static final String NODE_OPTIONS = System.getProperty("node.options", "");

  final Child[] nodes = new Child[3];
  final Child zooKeeper;
  private final Path data;
  private final Path logs;
  private final List<Child> started = new ArrayList<>();

  record Child(Process process, PrintStream in, BufferedReader out) {
    String ask(String command) throws IOException {
      in.println(command);
      return out.readLine();
    }

    void signal(String name) throws Exception {
      run("sh", "-c", "kill -" + name + " " + process.pid());
    }

    void kill() {
      process.destroyForcibly().onExit().join();
    }

    double cpuSeconds() {
      return process.info().totalCpuDuration().orElseThrow().toNanos() / 1e9;
    }

    long status(String key) throws IOException {
      return Files.readAllLines(Path.of("/proc/" + process.pid() + "/status")).stream()
          .filter(line -> line.startsWith(key + ":"))
          .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")))
          .sum();
    }

    String footprint() throws IOException {
      return "RSS %d MB (anon %d), %d threads"
          .formatted(status("VmRSS") >> 10, status("RssAnon") >> 10, status("Threads"));
    }
  }

  Cluster(Path dataParent, Path logs) throws Exception {
    this.data = Files.createTempDirectory(Files.createDirectories(dataParent), "run");
    this.logs = Files.createDirectories(logs);
    Runtime.getRuntime().addShutdownHook(new Thread(this::close));
    Path config =
        Files.writeString(
            data.resolve("zoo.cfg"),
            "clientPort=%d\nclientPortAddress=127.0.0.1\ntickTime=500\npreAllocSize=4096\ndataDir=%s\n"
                .formatted(PORT, data.resolve("zk")));
    zooKeeper =
        spawn(
            "zk",
            "-Xmx128m -XX:+UseSerialGC -Dzookeeper.admin.enableServer=false",
            "org.apache.zookeeper.server.ZooKeeperServerMain",
            config.toString());
    while (!listening() && zooKeeper.process.isAlive()) {
      Thread.sleep(50);
    }
    BookKeeperAdmin.initNewCluster(new ServerConfiguration().setMetadataServiceUri(URI));
    for (int i = 0; i < 3; i++) {
      launch(i);
    }
    for (Child node : nodes) {
      if (node.out.readLine() == null) {
        throw new IOException("a node did not start; see " + logs);
      }
    }
    Thread.sleep(300); // Lets every client see all three registrations.
  }

  private static boolean listening() {
    try (var _ = new Socket("127.0.0.1", PORT)) {
      return true;
    } catch (IOException e) {
      return false;
    }
  }

  String folder(int node) {
    return data.resolve("node" + node).toString();
  }

  /** Returns false if the node refuses to start. */
  boolean restart(int node) throws IOException {
    launch(node);
    return nodes[node].out.readLine() != null;
  }

  private void launch(int i) throws IOException {
    nodes[i] =
        spawn("node" + i, NODE_OPTIONS, Node.class.getName(), URI, "" + (PORT + 1 + i), folder(i));
  }

  private Child spawn(String name, String options, String... main) throws IOException {
    var command =
        new ArrayList<>(
            List.of(
                System.getProperty("java.home") + "/bin/java",
                "-cp",
                System.getProperty("java.class.path")));
    if (!options.isBlank()) {
      command.addAll(List.of(options.trim().split("\\s+")));
    }
    command.addAll(List.of(main));
    Process process =
        new ProcessBuilder(command)
            .redirectError(Redirect.appendTo(logs.resolve(name + ".log").toFile()))
            .start();
    var child =
        new Child(process, new PrintStream(process.getOutputStream(), true), process.inputReader());
    started.add(child);
    return child;
  }

  static void run(String... command) throws Exception {
    new ProcessBuilder(command).inheritIO().start().waitFor();
  }

  @Override
  public synchronized void close() {
    started.forEach(Child::kill);
    try {
      run("rm", "-rf", data.toString());
    } catch (Exception e) {
      throw new IllegalStateException(e);
    }
  }
}
