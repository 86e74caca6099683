package dev.braid.broker.relay;

import dev.braid.api.Address;
import dev.braid.broker.cluster.PeerMessage;
import dev.braid.protocol.codec.MalformedException;
import dev.braid.protocol.codec.Tag;
import dev.braid.protocol.model.Districts;
import dev.braid.protocol.port.Connection;
import dev.braid.protocol.port.Host;
import dev.braid.protocol.port.IoSide;
import dev.braid.protocol.wire.Refusal;
import dev.braid.protocol.wire.Reply;
import dev.braid.protocol.wire.Request;
import java.util.SortedMap;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
import java.util.function.Predicate;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.Long2ObjectHashMap;

/**
 * Passes the requests of one I/O thread's clients on to other nodes, and the replies back. It runs
 * on that thread, and knows of its node only what {@link Relays} posts to it.
 *
 * <p>It handles a frame by itself only on the fast path: the client's permit covers it, and there
 * is room to queue it. Every other frame goes to the node's loop, which checks it against the
 * rules, charges it to its principal and stops reading the sockets of a principal that floods. Such
 * a request may be overtaken, which the lane detects by its sequence number.
 */
final class Relay {
  private static final int RELAY_TAG = Request.Relay.class.getAnnotation(Tag.class).value();
  private static final int REACH_TAG = Request.Reach.class.getAnnotation(Tag.class).value();

  /** How to dial the other nodes. Never changed once it is posted. */
  record Cluster(Request.Hello hello, SortedMap<Integer, Address> addresses) {}

  private final Host host;
  private final ObjLongConsumer<String> counters;
  private final ReplyBatches replyBatches;
  private final RelayBudget budget;
  private final Int2ObjectHashMap<RelaySender> senders = new Int2ObjectHashMap<>();
  private final Long2ObjectHashMap<Client> clients = new Long2ObjectHashMap<>();
  private Cluster cluster;

  /** Permits of earlier generations are void. */
  private long generation;

  private long relayed;
  private long refused;

  Relay(Host host, Cluster cluster, ObjLongConsumer<String> counters) {
    this.host = host;
    this.budget = new RelayBudget(host.memory());
    this.cluster = cluster;
    this.counters = counters;
    this.replyBatches = new ReplyBatches(host.loop());
  }

  void setCluster(Cluster cluster) {
    this.cluster = cluster;
  }

  void revokePermits() {
    generation++;
  }

  /** Keeps the connections that its clients may need open, and closes the others when idle. */
  void maintain() {
    int self = cluster.hello.node();
    Districts districts = Districts.of(cluster.addresses.size());
    if (!clients.isEmpty() && districts.needRelays(cluster.addresses.size())) {
      for (int node : cluster.addresses.keySet()) {
        if (node != self && districts.serves(self, node)) {
          senderTo(node).keepAlive();
        }
      }
    }
    senders.values().removeIf(RelaySender::closeIfIdle);
    if (relayed + refused > 0) {
      counters.accept("relay.passed_on", relayed);
      counters.accept("relay.pushed_back", refused);
      relayed = 0;
      refused = 0;
    }
  }

  /** Null if no such node is known. */
  private RelaySender senderTo(int node) {
    RelaySender sender = senders.get(node);
    if (sender == null && cluster.addresses.containsKey(node)) {
      sender = new RelaySender(host.loop(), node, budget, it -> dial(node, it), this::onReply);
      senders.put(node, sender);
    }
    return sender;
  }

  /** Null if the node has left the cluster. */
  private Connection dial(int node, Connection.Listener listener) {
    Address address = cluster.addresses.get(node);
    if (address == null) {
      return null;
    }
    Connection connection = host.network().connect(address, listener);
    connection.send(Request.CODEC.encode(cluster.hello));
    return connection;
  }

  private void onReply(PeerMessage.RelayedBack back) {
    Client client = clients.get(back.client());
    if (client != null) {
      client.replies.send(back.reply(), back.lingered());
    }
  }

  /** One connection that uses this relay. The node's loop creates it, and calls only post. */
  final class Client {
    private final long id;
    private final String principal;
    private final IoSide connection;
    private final ReplyBatches.Recipient replies;
    private Predicate<byte[]> permit;
    private long permitGeneration;

    /** Each relayed request earns one {@link Request.Reach} on the fast path. */
    private boolean mayAsk;

    Client(long id, String principal, IoSide connection) {
      this.id = id;
      this.principal = principal;
      this.connection = connection;
      this.replies = replyBatches.new Recipient(connection::send);
    }

    void post(Consumer<Client> task) {
      host.loop().execute(() -> task.accept(this));
    }

    void onAuthorized(Request.Relay request, Predicate<byte[]> permit) {
      if (this.permit == null) {
        clients.put(id, this);
        connection.intercept(this::tryFastPath);
      }
      this.permit = permit;
      permitGeneration = generation;
      RelaySender sender = senderTo(request.node());
      if (sender != null && !offer(sender, request)) {
        refuse(sender, request);
      }
    }

    private boolean tryFastPath(byte[] frame) {
      if (frame.length == 0
          || (frame[0] != RELAY_TAG && frame[0] != REACH_TAG)
          || permitGeneration != generation) {
        return false;
      }
      try {
        return switch (Request.CODEC.decode(frame)) {
          case Request.Relay request -> tryToPass(request);
          case Request.Reach(int node) when mayAsk && senders.containsKey(node) -> {
            mayAsk = false;
            onReach(node);
            yield true;
          }
          default -> false;
        };
      } catch (MalformedException leftToTheLoop) {
        return false;
      }
    }

    private boolean tryToPass(Request.Relay request) {
      RelaySender sender = senders.get(request.node());
      return sender != null
          && !RelayStream.isTooLarge(principal, request.request())
          && permit.test(request.request())
          && offer(sender, request);
    }

    private boolean offer(RelaySender sender, Request.Relay request) {
      var item = new PeerMessage.Relayed.Item(id, request.lingered(), request.request());
      if (!sender.offer(principal, item)) {
        return false;
      } else if (request.lingered()) {
        replies.expectReply();
      }
      mayAsk = true;
      relayed++;
      return true;
    }

    /** If the node is silent the request is only dropped, so the client tries another relay. */
    private void refuse(RelaySender sender, Request.Relay request) {
      if (!sender.isResponsive(principal)) {
        sender.onDropped(principal);
        return;
      }
      try {
        if (Request.CODEC.decode(request.request()) instanceof Request.Append append) {
          refused++;
          Refusal busy = new Refusal.Busy("node " + request.node() + " is not keeping up");
          replies.send(Reply.CODEC.encode(Reply.Refused.of(append, busy)), false);
        }
      } catch (MalformedException e) {
        replies.send(Reply.CODEC.encode(RelayReceiver.goodbye(e)), false);
      }
    }

    void onReach(int node) {
      RelaySender sender = senders.get(node);
      Reply reached = sender == null ? new Reply.Reached(node, 0, 0) : sender.reach(principal);
      replies.send(Reply.CODEC.encode(reached), false);
    }

    void close() {
      clients.remove(id);
    }
  }
}
