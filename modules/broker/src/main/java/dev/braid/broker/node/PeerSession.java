package dev.braid.broker.node;

import dev.braid.broker.cluster.Fence;
import dev.braid.broker.cluster.FrameCounts;
import dev.braid.broker.cluster.NodeContext;
import dev.braid.broker.cluster.PeerMessage;
import dev.braid.broker.relay.RelayReceiver;
import dev.braid.protocol.codec.ByteSlice;
import dev.braid.protocol.codec.Format;
import dev.braid.protocol.codec.FrameCodec;
import dev.braid.protocol.codec.MalformedException;
import dev.braid.protocol.port.Connection;
import dev.braid.protocol.wire.Reply;
import dev.braid.protocol.wire.Request;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Another node's connection, after its hello. The {@link Fence} judges what comes on it. */
final class PeerSession implements Session.Stage {
  private static final Logger LOG = LoggerFactory.getLogger(PeerSession.class);
  private static final int EARLY_BYTES = 1 << 20;

  private final Session session;
  private final NodeContext node;
  private final Fence fence;
  private final Dispatcher dispatcher;
  private final Connection connection;
  private final int format;

  /** The node at the other end. */
  private final int peer;

  /** How that node last introduced itself. Null on a connection that only pings or relays. */
  private PeerMessage.Introduce introduced;

  /**
   * What that node has sent to the logs while it was {@linkplain Fence#isAhead ahead}. It has been
   * asked for its news, which comes long before it would send these again.
   */
  private final List<PeerMessage> early = new ArrayList<>();

  private int earlyBytes;

  /** The cluster IDs in the hello and in the last welcome. */
  private long theirClusterId;

  private long ownClusterId;

  /** Null unless that node is relaying on this connection. */
  private RelayReceiver receiver;

  private String relayingFor = "";
  private boolean warnedOfStranger;

  PeerSession(Session session, Request.Hello hello, int format) {
    this.session = session;
    this.node = session.node;
    this.fence = node.peers().fence();
    this.dispatcher = session.dispatcher;
    this.connection = session.connection;
    this.format = format;
    this.peer = hello.node();
    this.theirClusterId = hello.clusterId();
    if (!fence.isForeign(theirClusterId)) {
      node.facts().setNewestFormatOf(peer, hello.version() - Format.VERSION_OFFSET);
    }
  }

  void welcome() {
    ownClusterId = fence.clusterId();
    connection.send(session.encodeWelcome(format));
  }

  @Override
  public void send(Reply reply) {
    connection.send(Reply.CODEC.encode(reply, format));
  }

  /**
   * A peer's connection is expedited, but not a relay's, which carries clients' work. A ping is
   * answered here: it comes on a connection of its own, and proves nothing about the peer's main
   * one.
   */
  @Override
  public void onFrame(byte[] frame) {
    PeerMessage message = FrameCounts.fromNode(node.marks(), PeerMessage.CODEC.decode(frame));
    if (theirClusterId == fence.clusterId()) {
      node.format().raiseTo(FrameCodec.formatOf(ByteSlice.of(frame)));
    }
    if (fence.isForeign(theirClusterId)) {
      session.refuseCluster(theirClusterId);
      return;
    } else if (message instanceof PeerMessage.Relayed relayed) {
      if (receiver == null) {
        receiver = dispatcher.newRelayReceiver(relayingFor, peer, connection);
        connection.markAsRelay();
      }
      receiver.onRelayed(relayed);
      return;
    } else if (message instanceof PeerMessage.RelayingFor(String principal)) {
      connection.chargeTo(principal);
      relayingFor = principal;
      return;
    } else if (message instanceof PeerMessage.Tunnelled(String principal, int agreed)) {
      session.serveTunnelOf(principal, FrameCodec.requireSpoken(agreed));
      return;
    }
    connection.expedite();
    if (message instanceof PeerMessage.Ping ping) {
      connection.send(node.peers().encode(dispatcher.echo(ping)));
    } else if (message instanceof PeerMessage.ControllerMoved) {
      dispatcher.onPeerMessage(peer, message);
    } else if (message instanceof PeerMessage.OfFolder report) {
      if (theirClusterId == fence.clusterId() && dispatcher.hasCommitted(report)) {
        connection.send(frame);
      }
    } else if (introduced == null && isOfACopier(message)) {
      dispatcher.onCopierQuestion(
          (PeerMessage.ToLeader) message, answer -> connection.send(node.peers().encode(answer)));
    } else if (introduced == null
        || !fence.isAhead(introduced)
        || message instanceof PeerMessage.Introduce) {
      releaseEarly();
      onFencedMessage(message);
    } else if (message instanceof PeerMessage.OfLog
        && earlyBytes < EARLY_BYTES
        && (earlyBytes > 0 || dispatcher.askForNews(peer))) {
      early.add(message);
      earlyBytes += frame.length;
    } else if (!isAnswerOfAnotherHistory(message)) {
      onFencedMessage(message);
      if (!fence.isAhead(introduced)) {
        releaseEarly();
      }
    }
  }

  private boolean isOfACopier(PeerMessage message) {
    return theirClusterId == fence.clusterId()
        && (message instanceof PeerMessage.ReadToCompare || message instanceof PeerMessage.CopyIn);
  }

  /** To have asked a peer for news must not take this node from a controller that answers. */
  private boolean isAnswerOfAnotherHistory(PeerMessage message) {
    return earlyBytes > 0
        && fence.controllerAnswers()
        && message instanceof PeerMessage.Update update
        && update.forksFrom(node.metadata());
  }

  /** The fence judges them now, as if the network had delayed them. */
  private void releaseEarly() {
    if (earlyBytes > 0) {
      earlyBytes = 0;
      early.forEach(this::onFencedMessage);
      early.clear();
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
    node.peers().promiseIfAsked(introduced, message);
    if (message instanceof PeerMessage.Introduce) {
      dispatcher.reportIfForked(introduced);
    }
    if (!fence.accepts(introduced, message)) {
      node.marks().hit("node.message_fenced");
      if (message instanceof PeerMessage.Heartbeat && fence.isStranger(introduced)) {
        dispatcher.onStranger(introduced);
      } else if (message instanceof PeerMessage.Update && fence.isStranger(introduced)) {
        warnOfStranger();
      }
      return;
    }
    if (message instanceof PeerMessage.Update update && fence.hasForked(introduced)) {
      dispatcher.onForkedUpdate(peer, update); // One with no changes has no terms to show it.
      return;
    }
    if (first) {
      node.peers().onDialled(introduced);
    }
    if (fence.isAdmitted(introduced)) {
      node.peers().onHeard(introduced.node());
    }
    dispatcher.onPeerMessage(peer, message);
  }

  private void warnOfStranger() {
    if (fence.isControllerLost() && !warnedOfStranger) {
      warnedOfStranger = true;
      LOG.warn(
          "ignoring node {}, whose disk is newer than this folder and has no controller:"
              + " either this folder is an old copy, or a restore missed that one",
          peer);
    }
  }
}
