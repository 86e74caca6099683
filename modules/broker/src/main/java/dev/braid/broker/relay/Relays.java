package dev.braid.broker.relay;

import dev.braid.broker.cluster.Client;
import dev.braid.broker.cluster.NodeContext;
import dev.braid.broker.cluster.PeerMessage;
import dev.braid.protocol.Limits;
import dev.braid.protocol.codec.MalformedException;
import dev.braid.protocol.model.NodeInfo;
import dev.braid.protocol.port.Connection;
import dev.braid.protocol.wire.Refusal;
import dev.braid.protocol.wire.Reply;
import dev.braid.protocol.wire.Request;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.Long2ObjectHashMap;

/**
 * Passes this node's clients' requests on to other nodes, and the answers back. Each principal has
 * connections of its own, so that its flood fills no other's queue, here or there.
 */
public final class Relays {
  /** The most that being passed on adds to a request's size. */
  private static final int WRAPPING_BYTES = 32;

  private final NodeContext node;
  private final ForwardingRoom room;

  /** By principal, then by node. */
  private final Map<String, Int2ObjectHashMap<RelaySender>> senders = new TreeMap<>();

  private final Long2ObjectHashMap<Consumer<byte[]>> clients = new Long2ObjectHashMap<>();

  public Relays(NodeContext node) {
    this.node = node;
    this.room =
        new ForwardingRoom(() -> node.buffers().of(node.settings().heap().forwardingBytes()));
  }

  public Tunnel openTunnel(Connection client, String principal, NodeInfo to) {
    return new Tunnel(node, client, principal, to, room.chargeTo(principal));
  }

  /** The answers will go to {@code replies}, until the client is forgotten. */
  public void pass(long client, String principal, Consumer<byte[]> replies, Request.Relay relay) {
    if (relay.request().length > Limits.REQUEST_BYTES - WRAPPING_BYTES) {
      throw new MalformedException("a request is too large to relay");
    }
    RelaySender sender = outletTo(principal, relay.node());
    if (sender == null) {
      return;
    } else if (!sender.isBackedUp()) {
      clients.put(client, replies);
      sender.send(new PeerMessage.Relayed(client, relay.request()));
    } else if (Request.CODEC.decode(relay.request()) instanceof Request.Appends appends) {
      node.marks().hit("relay.pushed_back");
      Refusal busy = new Refusal.Busy("node " + relay.node() + " is not keeping up");
      appends.refuseEach(busy, reply -> replies.accept(Reply.CODEC.encode(reply)));
    }
  }

  /** A request for this node, or an answer to one that it passed on. */
  public void onDetoured(
      int from, PeerMessage.Detoured detoured, BiConsumer<Client, Request> handler) {
    if (detoured.message() instanceof PeerMessage.Relayed relayed) {
      RelayReceiver.ofDetour(node, from, detoured, handler).onRelayed(relayed);
    } else if (outletsOf(detoured.principal()).containsKey(from)) {
      outletsOf(detoured.principal()).get(from).onDetoured(detoured);
    }
  }

  /** Whether a node that this one relays to may be gone. */
  public boolean isSilent(String principal, int to) {
    RelaySender sender = outletsOf(principal).get(to);
    return sender != null && sender.isSilent();
  }

  public Reply.Reached reach(String principal, int to) {
    RelaySender sender = outletsOf(principal).get(to);
    return sender == null ? new Reply.Reached(to, 0, 0, Long.MAX_VALUE) : sender.reach();
  }

  /** Detours would otherwise leave a relay connected to every node. */
  public void closeIdle() {
    senders.values().forEach(byNode -> byNode.values().removeIf(RelaySender::closeIfIdle));
  }

  public void forget(long client) {
    clients.remove(client);
  }

  /** Null if no such node is known. */
  private RelaySender outletTo(String principal, int to) {
    Int2ObjectHashMap<RelaySender> byNode = outletsOf(principal);
    if (!byNode.containsKey(to) && node.metadata().node(to).isPresent()) {
      byNode.put(to, new RelaySender(node, to, principal, room, this::onReply));
    }
    return byNode.get(to);
  }

  private Int2ObjectHashMap<RelaySender> outletsOf(String principal) {
    return senders.computeIfAbsent(principal, _ -> new Int2ObjectHashMap<>());
  }

  private void onReply(PeerMessage.RelayedBack back) {
    Consumer<byte[]> replies = clients.get(back.client());
    if (replies != null) {
      replies.accept(back.reply());
    }
  }
}
