package dev.braid.broker.relay;

import dev.braid.broker.cluster.Client;
import dev.braid.broker.cluster.NodeContext;
import dev.braid.broker.cluster.PeerMessage;
import dev.braid.broker.lane.NameNotes;
import dev.braid.broker.lane.RowKeys;
import dev.braid.protocol.Limits;
import dev.braid.protocol.codec.MalformedException;
import dev.braid.protocol.model.NodeInfo;
import dev.braid.protocol.port.Clock;
import dev.braid.protocol.port.Connection;
import dev.braid.protocol.wire.Refusal;
import dev.braid.protocol.wire.Reply;
import dev.braid.protocol.wire.Request;
import java.util.Map;
import java.util.Optional;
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

  /** A client that stays is asked again after this long. */
  private static final long ASK_TO_LEAVE_NANOS = 5 * Clock.SECOND;

  /** Makes what takes the requests of one principal, which another node passes on to this one. */
  public interface Handlers {
    BiConsumer<Client, Request> of(String principal, int relay);
  }

  /** One principal's senders, by node. */
  private record Senders(RelayTick tick, Int2ObjectHashMap<RelaySender> byNode) {}

  private static final class OwnClient {
    final Consumer<byte[]> replies;
    long mayAskAt = Long.MIN_VALUE;

    OwnClient(Consumer<byte[]> replies) {
      this.replies = replies;
    }
  }

  private final NodeContext node;
  private final Handlers handlers;
  private final Crowding crowding = new Crowding();
  private final ForwardingRoom room;

  /** By principal. */
  private final Map<String, Senders> senders = new TreeMap<>();

  private final Long2ObjectHashMap<OwnClient> clients = new Long2ObjectHashMap<>();

  public Relays(NodeContext node, Handlers handlers) {
    this.handlers = handlers;
    this.node = node;
    this.room =
        new ForwardingRoom(() -> node.buffers().of(node.settings().heap().forwardingBytes()));
  }

  public Tunnel openTunnel(Connection client, String principal, int format, NodeInfo to) {
    return new Tunnel(node, client, principal, format, to, room.chargeTo(principal));
  }

  /**
   * The answers will go to {@code replies}, until the client is forgotten. Returns the appends that
   * it has refused instead, if it has.
   */
  public Optional<Request.Appends> pass(
      long client, Client from, int format, Consumer<byte[]> replies, Request.Relay relay) {
    String name = node.format().get() >= NameNotes.FORMAT ? from.claimedName() : "";
    if (relay.request().length() + 3 * name.length() > Limits.REQUEST_BYTES - WRAPPING_BYTES) {
      throw new MalformedException("a request is too large to relay");
    }
    RelaySender sender = senderTo(from.principal(), relay.node());
    long told = node.format().get() >= RowKeys.FORMAT ? from.rowKey() : RowKeys.UNKNOWN;
    var request = new PeerMessage.Relayed.FromClient(client, format, relay.request(), told, name);
    if (sender == null) {
      return Optional.empty();
    } else if (!sender.isBackedUpFor(request)) {
      onRequestOf(client, format, replies);
      sender.send(request);
    } else if (Request.CODEC.decode(relay.request()) instanceof Request.Appends appends) {
      node.marks().hit("relay.pushed_back");
      Refusal busy = new Refusal.Busy("node " + relay.node() + " is not keeping up");
      appends.refuseEach(busy, reply -> replies.accept(Reply.CODEC.encode(reply, format)));
      return Optional.of(appends);
    }
    return Optional.empty();
  }

  private void onRequestOf(long id, int format, Consumer<byte[]> replies) {
    OwnClient client = clients.get(id);
    if (client == null) {
      client = new OwnClient(replies);
      clients.put(id, client);
    }
    if (node.nanos() >= client.mayAskAt && crowding.takeExcess(clients.size(), node.nanos())) {
      client.mayAskAt = node.nanos() + ASK_TO_LEAVE_NANOS;
      node.marks().hit("relay.crowded");
      replies.accept(Reply.CODEC.encode(new Reply.Crowded(), format));
    }
  }

  /** For a connection on which another node relays to this one. */
  public RelayReceiver newReceiver(String principal, int from, Connection connection) {
    return newReceiver(
        principal,
        from,
        new RelayReceiver.Way(
            it -> connection.send(node.peers().encode(it)),
            connection::isWritable,
            connection::runInTurn));
  }

  private RelayReceiver newReceiver(String principal, int from, RelayReceiver.Way way) {
    return new RelayReceiver(
        principal, node.loop(), way, clients::size, handlers.of(principal, from));
  }

  /** Requests for this node, which are answered the same way; or answers to some of its own. */
  public void onDetoured(int from, PeerMessage.Detoured detoured) {
    if (detoured.message() instanceof PeerMessage.Relayed relayed) {
      Consumer<PeerMessage.RelayedBack> answers =
          it ->
              node.peers()
                  .send(
                      from, new PeerMessage.Detoured(detoured.principal(), detoured.outlet(), it));
      newReceiver(
              detoured.principal(),
              from,
              new RelayReceiver.Way(answers, () -> node.peers().isOpenTo(from), Runnable::run))
          .onRelayed(relayed);
    } else if (sendersOf(detoured.principal()).byNode.containsKey(from)) {
      sendersOf(detoured.principal()).byNode.get(from).onDetoured(detoured);
    }
  }

  /** Whether a node that this one relays to may be gone. */
  public boolean isSilent(String principal, int to) {
    RelaySender sender = sendersOf(principal).byNode.get(to);
    return sender != null && sender.isSilent();
  }

  public Reply.Reached reach(String principal, int to) {
    RelaySender sender = sendersOf(principal).byNode.get(to);
    return sender == null ? new Reply.Reached(to, 0, 0, Long.MAX_VALUE) : sender.reach();
  }

  /** Detours would otherwise leave a relay connected to every node. */
  public void closeIdle() {
    senders.values().forEach(its -> its.byNode.values().removeIf(RelaySender::closeIfIdle));
  }

  public void forget(long client) {
    clients.remove(client);
  }

  /** Null if no such node is known. */
  private RelaySender senderTo(String principal, int to) {
    Senders its = sendersOf(principal);
    if (!its.byNode.containsKey(to) && node.metadata().node(to).isPresent()) {
      its.byNode.put(
          to, new RelaySender(node, to, principal, room, its.tick, back -> onAnswers(to, back)));
    }
    return its.byNode.get(to);
  }

  private Senders sendersOf(String principal) {
    return senders.computeIfAbsent(
        principal, _ -> new Senders(new RelayTick(), new Int2ObjectHashMap<>()));
  }

  private void onAnswers(int from, PeerMessage.RelayedBack back) {
    crowding.onPeer(from, back.clients());
    for (PeerMessage.RelayedBack.ToClient reply : back.replies()) {
      OwnClient client = clients.get(reply.client());
      if (client != null) {
        client.replies.accept(reply.frame());
      }
    }
  }
}
