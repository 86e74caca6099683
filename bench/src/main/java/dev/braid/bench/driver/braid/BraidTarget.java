package dev.braid.bench.driver.braid;

import dev.braid.bench.driver.Clients;
import dev.braid.bench.driver.Control;
import dev.braid.bench.driver.JvmFlags;
import dev.braid.bench.driver.Servers;
import dev.braid.bench.driver.Target;
import dev.braid.bench.workload.Workload;
import dev.braid.protocol.model.Address;
import dev.braid.server.local.Launch;
import dev.braid.server.local.Ports;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Braid, on its default settings and its usual JVM flags. */
public final class BraidTarget implements Target {
  @Override
  public String name() {
    return "braid";
  }

  @Override
  public int sendsPerThread() {
    return 50_000;
  }

  @Override
  public Servers servers(Workload workload, Path folder) {
    return new Nodes(workload.cluster(), folder, new ConcurrentHashMap<>());
  }

  @Override
  public Control control(String seeds) {
    return new BraidControl(Address.parseAll(seeds));
  }

  @Override
  public Clients clients(Workload workload, String seeds, int threads) {
    return new BraidClients(Address.parseAll(seeds), threads);
  }

  private record Nodes(Workload.Layout layout, Path folder, Map<String, Integer> ports)
      implements Servers {
    /** Enough that one is up whichever zone is lost. */
    private static final int SEEDS = 9;

    @Override
    public String seeds() {
      return IntStream.rangeClosed(1, Math.min(SEEDS, layout.brokers()))
          .mapToObj(this::address)
          .collect(Collectors.joining(","));
    }

    private String address(int node) {
      return address("broker", node);
    }

    private String address(String purpose, int node) {
      return "127.0.0.1:" + ports.computeIfAbsent(purpose + node, _ -> Ports.reserve());
    }

    @Override
    public Optional<String> console() {
      return Optional.of(Credentials.scheme() + address("http", 1));
    }

    @Override
    public Path disk(int node) {
      return folder.resolve("node-" + node);
    }

    @Override
    public List<String> launch(int node, boolean founding) {
      List<String> arguments = jvmFlags();
      arguments.addAll(
          List.of(
              FaultyNode.class.getName(),
              "--id=" + node,
              "--listen=" + address(node),
              "--http=" + address("http", node),
              "--seeds=" + seeds(),
              "--zone=zone-" + layout.zoneOf(node),
              "--machine=local-" + node,
              "--data=" + disk(node)));
      arguments.addAll(Credentials.flagsOf(node));
      if (founding) {
        arguments.add("--format=" + layout.brokers());
      }
      return arguments;
    }

    /**
     * As {@code braid server} has them, with {@code NODE_JAVA_OPTS} last for profilers and trials.
     */
    private static List<String> jvmFlags() {
      return JvmFlags.of(String.join("\n", Launch.standardJvmFlags()), "NODE_JAVA_OPTS");
    }
  }
}
