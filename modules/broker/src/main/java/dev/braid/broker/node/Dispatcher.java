package dev.braid.broker.node;

import dev.braid.broker.cluster.NodeContext;
import dev.braid.broker.cluster.PeerMessage;
import dev.braid.broker.cluster.ReplyTarget;
import dev.braid.broker.cluster.TokenBucket;
import dev.braid.broker.group.WorkerRegistry;
import dev.braid.broker.health.InboundLoad;
import dev.braid.broker.relay.Relays;
import dev.braid.protocol.Limits;
import dev.braid.protocol.codec.MalformedException;
import dev.braid.protocol.model.Ids;
import dev.braid.protocol.model.Records;
import dev.braid.protocol.model.Resource;
import dev.braid.protocol.wire.Refusal;
import dev.braid.protocol.wire.Reply;
import dev.braid.protocol.wire.Request;
import java.util.OptionalInt;
import java.util.function.Consumer;

/** Hands each request and each peer's message to the part of the node that it is for. */
public final class Dispatcher {
  private static final long MAX_SEQUENCE = 1L << 62;
  private static final int MAX_CREDIT_BYTES = 16 << 20;

  private final NodeContext node;
  private final Replicas replicas;
  private final WorkerRegistry workers;
  private final MetadataCache metadataCache;
  private final LinearizableReads reads;
  private final Operations operations;
  private final InboundLoad inboundLoad;
  private final AppendRouter appendRouter;
  private final LeaderLocator leaderLocator;
  private final Relays relays;

  public Dispatcher(
      NodeContext node,
      Replicas replicas,
      WorkerRegistry workers,
      MetadataCache metadataCache,
      InboundLoad inboundLoad) {
    this.inboundLoad = inboundLoad;
    this.node = node;
    this.replicas = replicas;
    this.workers = workers;
    this.metadataCache = metadataCache;
    this.reads = new LinearizableReads(node);
    this.operations = new Operations(node, replicas, metadataCache, reads);
    this.appendRouter = new AppendRouter(node, replicas);
    this.leaderLocator = new LeaderLocator(node, replicas);
    this.relays = new Relays(node);
  }

  void onRequest(Session session, Request request) {
    switch (request) {
      case Request.Append _, Request.Locate _ -> onRelayable(session, request);
      case Request.Relay relay ->
          relays.pass(
              session.id(),
              session.connection(),
              session.authorizer.principal(),
              relay,
              session.authorizer.relayPermit());
      case Request.Tunnel tunnel -> session.openTunnel(tunnel.node());
      case Request.Reach reach -> relays.reach(session.id(), reach.node(), session::send);
      case Request.Progress progress ->
          withLeader(
              progress.grant(), leader -> leader.delivery().onProgress(session.worker, progress));
      case Request.Return returned ->
          withLeader(
              returned.grant(), leader -> leader.delivery().onReturn(session.worker, returned));
      case Request.Failed failed ->
          withLeader(failed.grant(), leader -> leader.delivery().onFailed(session.worker, failed));
      case Request.Status status -> onStatus(session, status);
      case Request.Call call ->
          operations.perform(call.operation(), call.ticket(), new PendingCall(node, session, call));
      case Request.Prove _,
          Request.Claim _,
          Request.Reauthenticate _ -> {} // The authorizer handles these.
      case Request.Hello _ -> throw new MalformedException("a second hello");
    }
  }

  /** The answer to a ping. It says whether this node is so busy that it may be answering late. */
  PeerMessage.Echo echo() {
    return new PeerMessage.Echo(node.stalls().hasStalled() || inboundLoad.isOverloaded());
  }

  void maintainConnections() {
    node.peers().closeIdle();
    relays.maintain();
  }

  void onRulesChanged() {
    relays.revokePermits();
  }

  void onClosed(Session session) {
    relays.forget(session.id());
  }

  private void withLeader(long grant, Consumer<Leader> action) {
    Leader leader = replicas.leaderOf(Ids.logOf(grant));
    if (leader != null) {
      action.accept(leader);
    }
  }

  void onRelayable(ReplyTarget client, Request request) {
    switch (request) {
      case Request.Append append -> onAppend(client, append);
      case Request.Locate locate -> leaderLocator.onLocate(client, locate.log());
      default -> throw new MalformedException("only an append or a locate can be relayed");
    }
  }

  private void onAppend(ReplyTarget client, Request.Append append) {
    Records.validate(append.record());
    if (Records.producer(append.record(), 0) <= 0
        || append.floor() < 0
        || append.floor() > append.sequence()
        || append.sequence() > MAX_SEQUENCE
        || append.lane() <= 0) {
      throw new MalformedException("an append's producer, lane, sequence or floor is out of range");
    } else if (append.numbering().isPresent()
        && !append.numbering().get().isValidFor(append.record())) {
      throw new MalformedException("an append's numbering does not fit its record");
    }
    TokenBucket rate = node.quotas().ratesOf(client.memory()).produced;
    long now = node.nanos();
    if (rate.hasTokens(now)) {
      rate.spend(append.record().length, now);
      appendRouter.onAppend(client, append);
    } else {
      node.counters().hit("intake.over_quota");
      String reason = node.quotas().exceeded(client.memory().principal(), Resource.PRODUCE_RATE);
      client.send(Reply.Refused.of(append, new Refusal.Busy(reason)));
    }
  }

  private void onStatus(Session session, Request.Status status) {
    if (status.worker() <= 0
        || !(status.busy() >= 0 && status.busy() <= 1)
        || !(status.load() >= 0 && status.load() < Double.POSITIVE_INFINITY)
        || !(status.weight() >= 0 && status.weight() <= Ids.LOGS)
        || status.creditBytes() < 1
        || status.creditBytes() > MAX_CREDIT_BYTES
        || status.name().length() > Limits.KEY_BYTES
        || (session.worker != 0 && session.worker != status.worker())) {
      throw new MalformedException(
          "a status's worker, name, load, weight or credit is out of range");
    }
    session.worker = status.worker();
    OptionalInt groupSize = workers.onStatus(session, status);
    if (groupSize.isEmpty()) {
      session.send(new Reply.NoSuchGroup());
    } else {
      session.statusReplies().answer(status, groupSize.getAsInt());
    }
  }

  public void onPeerMessage(int from, PeerMessage message) {

    switch (message) {
      case PeerMessage.OfLog ofLog -> replicas.onMessage(from, ofLog);
      case PeerMessage.ToLeader toLeader -> {
        Leader leader = replicas.leaderOf(toLeader.log());
        if (leader != null) {
          leader.onPeerMessage(from, toLeader);
        }
      }
      case PeerMessage.Forward forward -> onForward(from, forward);
      case PeerMessage.Introduce introduce -> node.peers().learn(introduce);
      case PeerMessage.Ping _, PeerMessage.Echo _ -> {} // These use separate connections.
      case PeerMessage.KeepAlive(boolean wantsAnswer) -> {
        if (wantsAnswer) {
          node.peers().send(from, new PeerMessage.KeepAlive(false));
        }
      }
      case PeerMessage.WallClock reading -> node.clock().onReading(from, reading.millis());
      case PeerMessage.Heartbeat heartbeat -> metadataCache.onHeartbeat(from, heartbeat);
      case PeerMessage.Update update -> metadataCache.onUpdate(from, update);
      case PeerMessage.Fenced fenced -> metadataCache.onReplacedBy(fenced.incarnation());
      case PeerMessage.QuorumRead question ->
          replicas.controller().ifPresent(it -> it.onQuorumRead(from, question));
      case PeerMessage.QuorumReply reply -> reads.onReply(from, reply);
      case PeerMessage.ReadFor read -> onReadFor(from, read);
      case PeerMessage.OfRelay _ -> throw new MalformedException("only a relay hears that");
    }
  }

  private void onForward(int from, PeerMessage.Forward forward) {
    if (forward.to() == node.id()) {
      node.counters().hit("node.forward_received");
      node.peers().onForwarded(forward.from());
      onPeerMessage(forward.from(), forward.message());
    } else if (forward.from() == from) {
      node.peers().send(forward.to(), forward);
    }
  }

  private void onReadFor(int from, PeerMessage.ReadFor read) {
    replicas.laneLog(Ids.logOf(read.request().lane())).ifPresent(log -> log.readFor(from, read));
  }
}
