package dev.braid.client.core;

import dev.braid.protocol.model.Address;
import dev.braid.protocol.model.Routes;
import dev.braid.protocol.port.Clock;
import dev.braid.protocol.port.Host;
import dev.braid.protocol.wire.Reply;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** A client's links to nodes, by node ID. A link that is lost is not dialled again at once. */
final class Links implements Link.Listener {
  private static final long REDIAL_NANOS = 100 * Clock.MILLISECOND;
  private static final int MAX_DOUBLINGS = 3;

  private static final class Peer {
    Address address;
    Link link;
    long redialAt;
    int failures;
  }

  private final Host host;
  private final Contact contact;
  private final Link.Listener listener;
  private final Map<Integer, Peer> peers = new TreeMap<>();
  private long clusterId;

  Links(Host host, Contact contact, Link.Listener listener) {
    this.host = host;
    this.contact = contact;
    this.listener = listener;
  }

  /** The IDs of topics, lanes and grants mean nothing in any other cluster. */
  void bindTo(long cluster) {
    clusterId = cluster;
  }

  void learn(List<Routes.ToNode> nodes) {
    for (Routes.ToNode node : nodes) {
      peers.computeIfAbsent(node.node(), id -> new Peer()).address = node.address();
    }
  }

  List<Integer> nodes() {
    return List.copyOf(peers.keySet());
  }

  int anyNode() {
    return nodes().get(host.random().nextInt(peers.size()));
  }

  List<Address> addresses() {
    return peers.values().stream().map(peer -> peer.address).toList();
  }

  /** The link to a node, dialled if need be; null if the node is unknown or was lost just now. */
  Link to(int node) {
    Peer peer = peers.get(node);
    if (peer == null) {
      return null;
    }
    if (peer.link == null && host.loop().nanos() >= peer.redialAt) {
      peer.link = new Link(host, contact, clusterId, node, peer.address, this);
    }
    return peer.link;
  }

  int openCount() {
    return (int) peers.values().stream().filter(peer -> peer.link != null).count();
  }

  void close() {
    peers.values().stream().filter(peer -> peer.link != null).forEach(peer -> peer.link.close());
    peers.clear();
  }

  @Override
  public void onReply(Link link, Reply reply) {
    if (reply instanceof Reply.Welcome welcome) {
      if (welcome.node() != link.node()) {
        link.abandon(); // Another node has taken the address.
        return;
      }
      peers.get(link.node()).failures = 0;
    }
    listener.onReply(link, reply);
  }

  @Override
  public void onLost(Link link) {
    Peer peer = peers.get(link.node());
    long pause = REDIAL_NANOS << Math.min(peer.failures++, MAX_DOUBLINGS);
    peer.link = null;
    peer.redialAt = host.loop().nanos() + pause / 2 + host.random().nextLong(pause);
    listener.onLost(link);
  }
}
