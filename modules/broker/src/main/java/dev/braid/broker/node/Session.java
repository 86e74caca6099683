package dev.braid.broker.node;

import static java.util.Objects.requireNonNull;

import dev.braid.api.ErrorCode;
import dev.braid.broker.access.Authorizer;
import dev.braid.broker.cluster.Fence;
import dev.braid.broker.cluster.NodeContext;
import dev.braid.broker.cluster.PeerMessage;
import dev.braid.broker.cluster.ReplyTarget;
import dev.braid.broker.cluster.TokenBucket;
import dev.braid.broker.relay.RelayReceiver;
import dev.braid.broker.relay.Tunnel;
import dev.braid.protocol.Limits;
import dev.braid.protocol.codec.ByteReader;
import dev.braid.protocol.codec.MalformedException;
import dev.braid.protocol.codec.Tag;
import dev.braid.protocol.model.Ids;
import dev.braid.protocol.model.NodeStatus;
import dev.braid.protocol.port.Connection;
import dev.braid.protocol.port.MemoryAccount;
import dev.braid.protocol.port.MemoryBudget;
import dev.braid.protocol.wire.Problem;
import dev.braid.protocol.wire.Refusal;
import dev.braid.protocol.wire.Reply;
import dev.braid.protocol.wire.Request;
import dev.braid.protocol.wire.RequestHead;
import dev.braid.protocol.wire.Result;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One accepted connection: a client's, or another node's. A fault on it closes it, and harms no
 * other.
 */
public final class Session implements ReplyTarget {
  private static final Logger LOG = LoggerFactory.getLogger(Session.class);

  private final NodeContext node;
  private final Fence fence;
  private final Dispatcher dispatcher;
  private final Connection connection;
  private final long id;
  Authorizer authorizer;
  private MemoryAccount memory;
  private TokenBucket consumeRate;

  /** The bytes charged for unanswered calls. Some are never answered, as when a term ends. */
  private long callBytes;

  private int theirVersion = Limits.OLDEST_VERSION;
  private boolean greeted;
  private boolean open = true;

  /** The node at the other end, if it is one. */
  private int peer = Ids.NO_NODE;

  /** How that node last introduced itself. Null on a connection that only pings or relays. */
  private PeerMessage.@Nullable Introduce introduced;

  /** The cluster IDs in the hello and in the last welcome. */
  private long theirClusterId;

  private long ownClusterId;

  /** Null unless that node is relaying on this connection. */
  private @Nullable RelayReceiver relayReceiver;

  /** Null unless its worker's requests are for another node. */
  private @Nullable Tunnel tunnel;

  /** The worker at the other end, if it is one. */
  long worker;

  /** Null until a worker has joined its group. */
  private @Nullable StatusReplies statusReplies;

  public Session(
      NodeContext node,
      Dispatcher dispatcher,
      Connection connection,
      Authorizer authorizer,
      long id) {
    this.authorizer = authorizer;
    this.node = node;
    this.fence = node.peers().fence();
    this.dispatcher = dispatcher;
    this.connection = connection;
    this.id = id;
    this.memory = node.memoryOf(MemoryBudget.ANONYMOUS);
    this.consumeRate = node.quotas().ratesOf(memory).consumed;
  }

  StatusReplies statusReplies() {
    statusReplies = statusReplies == null ? new StatusReplies(node, this) : statusReplies;
    return statusReplies;
  }

  long id() {
    return id;
  }

  Connection connection() {
    return connection;
  }

  public void onFrame(byte[] frame) {
    try {
      if (!open) {
        return;
      } else if (peer != Ids.NO_NODE) {
        onPeerMessage(PeerMessage.CODEC.decode(frame));
      } else if (greeted) {
        onRequest(frame);
      } else {
        greet(frame);
      }
    } catch (MalformedException e) {
      end(ErrorCode.MALFORMED, "a malformed frame: " + e.getMessage());
    }
  }

  /**
   * A peer's connection gets priority, but a relay's does not, since it carries clients' requests.
   * A ping is answered here: it comes on a connection of its own, and proves nothing about the
   * peer's main one.
   */
  private void onPeerMessage(PeerMessage message) {
    if (fence.isForeign(theirClusterId)) {
      refuseCluster();
      return;
    } else if (message instanceof PeerMessage.Relayed relayed) {
      relayReceiver =
          relayReceiver != null
              ? relayReceiver
              : new RelayReceiver(node, connection, dispatcher::onRelayable);
      relayReceiver.onRelayed(relayed);
      return;
    } else if (message instanceof PeerMessage.Tunnelled(String principal)) {
      peer = Ids.NO_NODE;
      chargeTo(principal);
      authorizer
          .forTunnelOf(principal)
          .ifPresentOrElse(
              admitted -> authorizer = admitted,
              () -> end(ErrorCode.UNAVAILABLE, principal + " has too many connections"));
      return;
    }
    connection.expedite();
    if (message instanceof PeerMessage.Ping) {
      sendFrame(PeerMessage.CODEC.encode(dispatcher.echo()));
    } else {
      onFencedMessage(message);
    }
  }

  private void onFencedMessage(PeerMessage message) {
    boolean first = introduced == null;
    if (message instanceof PeerMessage.Introduce introduce && introduce.node().id() == peer) {
      introduced = introduce;
      fence.onIntroduced(introduce);
      theirClusterId = introduce.clusterId();
    } else if (first || message instanceof PeerMessage.Introduce) {
      throw new MalformedException("a node must introduce itself, by the ID in its hello");
    }
    if (ownClusterId != fence.clusterId()) {
      welcome(); // Again, since the peer may be waiting to learn the cluster's ID from this seed.
    }
    PeerMessage.Introduce sender = requireNonNull(introduced);
    node.peers().promiseIfAsked(sender, message);
    if (!fence.accepts(sender, message)) {
      node.counters().hit("node.message_fenced");
      return;
    }
    if (first) {
      node.peers().onDialled(sender);
    }
    if (fence.isAdmitted(sender)) {
      node.peers().onHeard(peer);
    }
    dispatcher.onPeerMessage(peer, message);
  }

  private void onRequest(byte[] frame) {
    Optional<Problem> denial = authorizer.checkHead(frame);
    if (denial.isPresent()) {
      refuse(RequestHead.decode(frame), denial.get());
      return;
    }
    Request request = Request.CODEC.decode(frame);
    Optional<Problem> problem = authorizer.check(request);
    if (problem.isPresent()) {
      refuse(request instanceof Request.Relay ? RequestHead.decode(frame) : request, problem.get());
    } else if (tunnel != null && !(request instanceof Request.Reauthenticate)) {
      tunnel.forward(request);
    } else {
      dispatcher.onRequest(this, request);
    }
  }

  void openTunnel(int to) {
    Optional<NodeStatus> target = node.metadata().node(to).filter(_ -> to != node.id());
    if (target.isPresent()) {
      tunnel =
          new Tunnel(
              node,
              connection,
              authorizer.principal(),
              authorizer::censor,
              target.get().info().address());
    } else {
      end(ErrorCode.UNAVAILABLE, "this node has no route to node " + to);
    }
  }

  /** A refusal tells a producer that nothing was written, which a goodbye would leave in doubt. */
  private void refuse(Request request, Problem problem) {
    switch (request) {
      case Request.Append append when !authorizer.isFlooding() -> {
        Refusal refusal =
            problem.code() == ErrorCode.UNAVAILABLE
                ? new Refusal.Busy(problem.message())
                : new Refusal.Rejected(problem);
        send(Reply.Refused.of(append, refusal));
      }
      case Request.Call call when !authorizer.isFlooding() ->
          send(new Reply.Answer(call.id(), new Result.Failed(problem)));
      default -> end(problem.code(), problem.message());
    }
  }

  /** The version is read by itself, since a later version's hello may have other fields. */
  private void greet(byte[] frame) {
    ByteReader in = new ByteReader(frame);
    if (in.int8() != Request.Hello.class.getAnnotation(Tag.class).value()) {
      throw new MalformedException("a connection must begin with a hello");
    }
    long version = in.varint();
    if (version < Limits.OLDEST_VERSION || version > Limits.PROTOCOL_VERSION) {
      end(
          ErrorCode.UNSUPPORTED_VERSION,
          "this node speaks versions "
              + Limits.OLDEST_VERSION
              + " to "
              + Limits.PROTOCOL_VERSION
              + " of the protocol, not "
              + version);
      return;
    }
    Request.Hello hello = (Request.Hello) Request.CODEC.decode(frame);
    Optional<Problem> unwelcome = authorizer.greet(hello, connection.certifiedName());
    if (unwelcome.isPresent()) {
      end(unwelcome.get().code(), unwelcome.get().message());
      return;
    }
    theirVersion = hello.version();
    theirClusterId = hello.clusterId();
    // A client is checked only here, so it cannot wait for this node to learn its own cluster.
    boolean tooEarly = hello.node() == Ids.NO_NODE && theirClusterId != 0 && fence.clusterId() == 0;
    if (tooEarly || fence.isForeign(theirClusterId)) {
      refuseCluster();
      return;
    }
    if (hello.node() != Ids.NO_NODE && theirClusterId != 0) {
      node.founding().onClusterSeen();
    }
    greeted = true;
    peer = hello.node();
    chargeTo(authorizer.principal());
    welcome();
  }

  private void chargeTo(String principal) {
    if (!principal.equals(MemoryBudget.ANONYMOUS)) {
      memory = node.memoryOf(principal);
      consumeRate = node.quotas().ratesOf(memory).consumed;
      connection.chargeTo(memory);
    }
  }

  /** Charges memory for a call. A negative amount releases it when the call is answered. */
  void chargeCall(long bytes) {
    if (open) {
      callBytes += bytes;
      memory.charge(bytes);
    }
  }

  @Override
  public MemoryAccount memory() {
    return memory;
  }

  /** Retryable, since the other addresses that a client knows may still be in its cluster. */
  private void refuseCluster() {
    end(ErrorCode.UNAVAILABLE, "this node is not in cluster " + theirClusterId);
  }

  private void welcome() {
    ownClusterId = fence.clusterId();
    int version = Math.min(theirVersion, node.metadata().format());
    send(new Reply.Welcome(version, node.id(), ownClusterId, node.clock().millis()));
  }

  public void end(ErrorCode code, String message) {
    LOG.debug("closing a connection: {}", message);
    node.counters().hit("node.connection_refused");
    send(new Reply.Goodbye(new Problem(code, message)));
    connection.close();
    onClosed();
  }

  public void onClosed() {
    chargeCall(-callBytes);
    open = false;
    if (tunnel != null) {
      tunnel.close();
    }
    authorizer.onClosed();
    dispatcher.onClosed(this);
  }

  @Override
  public void send(Reply reply) {
    if (reply instanceof Reply.Deliver deliver) {
      consumeRate.spend(deliver.page().items().length, node.nanos());
    }
    sendFrame(Reply.CODEC.encode(reply, theirVersion));
  }

  private void sendFrame(byte[] frame) {
    connection.send(frame);
  }

  @Override
  public boolean isWritable() {
    return open && connection.isWritable() && consumeRate.hasTokens(node.nanos());
  }

  @Override
  public boolean isOpen() {
    return open;
  }
}
