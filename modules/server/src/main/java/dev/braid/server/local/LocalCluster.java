package dev.braid.server.local;

import static java.util.stream.Collectors.joining;

import dev.braid.protocol.model.Address;
import dev.braid.server.ServerSettings;
import dev.braid.server.security.Authority;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CopyOnWriteArrayList;

/**
 * A cluster of processes on this machine, in one folder. Each node poses as a machine of its own,
 * and they take turns over three zones.
 */
public final class LocalCluster implements AutoCloseable {
  static final String CONFIG = "node.conf";

  private static final String CREDENTIALS = "credentials";
  private static final List<String> ZONES = List.of("a", "b", "c");
  private static final Duration READY_WAIT = Duration.ofSeconds(90);

  private final Path folder;
  private final Launch launch;
  private final List<LocalNode> nodes = new CopyOnWriteArrayList<>();
  private final Thread reaper = new Thread(this::kill, "braid-reaper");
  private boolean secure;
  private int nextPort;

  private LocalCluster(Path folder, Launch launch) {
    this.folder = folder.toAbsolutePath().normalize();
    this.launch = launch;
    this.nextPort = launch.firstPort();
    if (!launch.detached()) {
      Runtime.getRuntime().addShutdownHook(reaper);
    }
  }

  /** Founds a cluster in a folder that holds none, and returns once every node serves. */
  public static LocalCluster found(Path folder, int nodeCount, Launch launch) {
    return found(folder, nodeCount, launch, false);
  }

  /** If it is to be secure, its nodes get credentials from its {@link #authority}. */
  public static LocalCluster found(Path folder, int nodeCount, Launch launch, boolean secure) {
    if (nodeCount < 1) {
      throw new IllegalArgumentException("a cluster needs at least one node");
    } else if (exists(folder)) {
      throw new IllegalStateException(folder + " already holds a cluster");
    }
    List<String> flags = new ArrayList<>();
    launch.settings().forEach((name, value) -> flags.add("--" + name + "=" + value));
    ServerSettings.read(flags, Map.of()); // A bad setting is refused before anything is written.

    LocalCluster cluster = new LocalCluster(folder, launch);
    cluster.secure = secure;
    try {
      List<Address> addresses = new ArrayList<>();
      while (addresses.size() < nodeCount) {
        addresses.add(cluster.freeAddress());
      }
      addresses.forEach(address -> cluster.define(address, addresses));
      String format = "--format=" + nodeCount;
      String[] founding =
          nodeCount == 2 ? new String[] {format, "--unreplicated"} : new String[] {format};
      cluster.nodes.forEach(node -> node.start(founding));
      cluster.awaitReady();
      return cluster;
    } catch (RuntimeException e) {
      cluster.close();
      throw e;
    }
  }

  public static boolean exists(Path folder) {
    return Files.exists(nodeFolder(folder, 1).resolve(CONFIG));
  }

  /** The cluster in this folder as it is, whether its nodes are running or not. */
  public static LocalCluster find(Path folder, Launch launch) {
    if (!exists(folder)) {
      throw new IllegalStateException("there is no cluster in " + folder);
    }
    LocalCluster cluster = new LocalCluster(folder, launch);
    cluster.secure = cluster.settingsOf(1).security().credentials().isPresent();
    for (int id = 1; Files.exists(nodeFolder(folder, id).resolve(CONFIG)); id++) {
      Address address = cluster.settingsOf(id).listen();
      cluster.nodes.add(new LocalNode(id, nodeFolder(cluster.folder, id), address, launch));
      cluster.nextPort = address.port() + 1;
    }
    return cluster;
  }

  /** In order of ID, from 1. */
  public List<LocalNode> nodes() {
    return List.copyOf(nodes);
  }

  public LocalNode node(int id) {
    return nodes.get(id - 1);
  }

  /** Every node's address. */
  public List<Address> seeds() {
    return nodes.stream().map(LocalNode::address).toList();
  }

  /** Where the nodes that have this setting, such as {@code grpc}, serve its port. */
  public List<Address> addressesOf(String setting) {
    return nodes.stream()
        .flatMap(node -> settingsOf(node.id()).gatewayPorts().entrySet().stream())
        .filter(port -> port.getKey().setting().equals(setting))
        .map(Map.Entry::getValue)
        .toList();
  }

  /** How many nodes it was founded with. They are every node's seeds. */
  public int founders() {
    return settingsOf(1).broker().seeds().size();
  }

  /** Issues credentials and keeps the rules, if the cluster is secure. */
  public Optional<Authority> authority() {
    return secure ? Optional.of(Authority.in(folder.resolve(CREDENTIALS))) : Optional.empty();
  }

  /** Where a browser finds a node's console, if it has one. */
  public Optional<String> consoleUrl(int id) {
    return settingsOf(id).consoleUrl();
  }

  /** Starts a node with the next ID, and does not wait for it. */
  public synchronized LocalNode add() {
    LocalNode node = define(freeAddress(), settingsOf(1).broker().seeds());
    node.start();
    return node;
  }

  /** Starts every node that is not running, and returns once all serve. */
  public void start() {
    nodes.stream().filter(node -> node.process().isEmpty()).forEach(LocalNode::start);
    awaitReady();
  }

  public void awaitReady() {
    nodes.forEach(node -> node.awaitReady(READY_WAIT, nodes()));
  }

  /** SIGTERM to all at once. */
  public void stop() {
    nodes.forEach(node -> node.process().ifPresent(ProcessHandle::destroy));
    nodes.forEach(LocalNode::stop);
  }

  /** SIGKILL to all at once. */
  public void kill() {
    nodes.forEach(node -> node.process().ifPresent(ProcessHandle::destroyForcibly));
    nodes.forEach(LocalNode::kill);
  }

  /** Kills every node, and deletes their folders and credentials. */
  public void delete() {
    close();
    nodes.forEach(node -> LocalNode.deleteTree(nodeFolder(folder, node.id())));
    if (secure) {
      LocalNode.deleteTree(folder.resolve(CREDENTIALS));
    }
  }

  /** Kills every node, and leaves their folders. */
  @Override
  public void close() {
    kill();
    try {
      Runtime.getRuntime().removeShutdownHook(reaper);
    } catch (IllegalStateException alreadyShuttingDown) {
      // The reaper will find nothing to do.
    }
  }

  private LocalNode define(Address address, List<Address> seeds) {
    int id = nodes.size() + 1;
    Map<String, String> settings = new TreeMap<>(launch.settings());
    settings.put("id", Integer.toString(id));
    settings.put("listen", address.toString());
    settings.put("seeds", seeds.stream().map(Address::toString).collect(joining(",")));
    settings.put("zone", ZONES.get((id - 1) % ZONES.size()));
    settings.put("machine", "local-" + id);
    authority()
        .ifPresent(
            it -> {
              settings.put("credentials", it.node(id, List.of(Ports.HOST, "localhost")).toString());
              settings.put("access", it.rules().toString());
            });
    Path home = nodeFolder(folder, id);
    try {
      Files.write(
          Files.createDirectories(home).resolve(CONFIG),
          settings.entrySet().stream()
              .map(line -> line.getKey() + " = " + quoted(line.getValue()))
              .toList());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    nodes.add(new LocalNode(id, home, address, launch));
    return nodes.getLast();
  }

  private static String quoted(String value) {
    String quote = value.matches("[\\w.,:/-]*") ? "" : value.contains("\"") ? "'" : "\"";
    return quote + value + quote;
  }

  private ServerSettings settingsOf(int id) {
    Path config = nodeFolder(folder, id).resolve(CONFIG);
    return ServerSettings.read(List.of("--config=" + config), Map.of());
  }

  private Address freeAddress() {
    int port =
        launch.firstPort() == 0
            ? Ports.reserveFor(launch.settings())
            : Ports.freeFrom(nextPort, launch.settings());
    nextPort = port + 1;
    return new Address(Ports.HOST, port);
  }

  private static Path nodeFolder(Path folder, int id) {
    return folder.resolve("node-" + id);
  }
}
