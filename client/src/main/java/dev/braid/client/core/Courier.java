package dev.braid.client.core;

import dev.braid.protocol.model.Ids;
import dev.braid.protocol.wire.Request;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;

/**
 * Carries a producer's requests to nodes: straight there in a small cluster, and through a home
 * node in a large one, where a connection to every node would be more than the nodes can hold.
 */
final class Courier {
  private static final int HOMES = 2;

  private final Links links;
  private final Random random;
  private final int directConnections;
  private final List<Integer> homes = new ArrayList<>();

  Courier(Links links, Random random, int directConnections) {
    this.links = links;
    this.random = random;
    this.directConnections = directConnections;
  }

  /** Dials ahead of need, so that a seal or a failover costs no handshake. */
  void start() {
    List<Integer> nodes = new ArrayList<>(links.nodes());
    if (nodes.size() > directConnections) {
      Collections.shuffle(nodes, random);
      homes.addAll(nodes.subList(0, Math.min(HOMES, nodes.size())));
    }
    (homes.isEmpty() ? nodes : homes).forEach(links::to);
  }

  boolean relays() {
    return !homes.isEmpty();
  }

  /** The link to use for a node, or null if there is none just now. */
  Link linkFor(int node) {
    if (!relays() || homes.contains(node)) {
      return links.to(node);
    }
    return node == Ids.NO_NODE ? null : links.to(homes.get(0));
  }

  static void send(Link link, int node, Request request) {
    link.send(
        link.node() == node ? request : new Request.Relay(node, Request.CODEC.encode(request)));
  }

  /** Puts another home first, if this one is. */
  void distrust(Link link) {
    if (relays() && homes.get(0) == link.node()) {
      Collections.rotate(homes, -1);
    }
  }

  /** Finds a new home in place of one that was lost. */
  void onLost(Link link) {
    if (homes.remove((Integer) link.node())) {
      List<Integer> others = links.nodes().stream().filter(node -> !homes.contains(node)).toList();
      homes.add(others.get(random.nextInt(others.size())));
      homes.forEach(links::to);
    }
  }
}
