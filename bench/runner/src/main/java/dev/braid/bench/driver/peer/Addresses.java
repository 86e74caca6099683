package dev.braid.bench.driver.peer;

import dev.braid.server.local.Ports;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** A loopback port for each listener of each node, which the node keeps through restarts. */
public final class Addresses {
  private final Map<String, Integer> ports = new ConcurrentHashMap<>();

  public int port(String listener, int node) {
    return ports.computeIfAbsent(listener + node, _ -> Ports.reserve());
  }

  public String of(String listener, int node) {
    return "127.0.0.1:" + port(listener, node);
  }

  /** With commas between them. */
  public String ofFirst(int nodes, String listener) {
    return IntStream.rangeClosed(1, nodes)
        .mapToObj(node -> of(listener, node))
        .collect(Collectors.joining(","));
  }
}
