package dev.braid.broker.relay;

import dev.braid.broker.cluster.NodeContext;
import dev.braid.broker.cluster.PeerMessage;
import dev.braid.broker.health.MissedDials;
import dev.braid.protocol.codec.Format;
import dev.braid.protocol.codec.MalformedException;
import dev.braid.protocol.model.NodeInfo;
import dev.braid.protocol.port.Connection;
import dev.braid.protocol.wire.Reply;
import dev.braid.protocol.wire.Request;
import java.util.Optional;

/**
 * Joins a worker's or a call's connection to a node that it cannot reach itself. That node sees an
 * ordinary session, so grants, leases and credit work unchanged. Each end closes with the other.
 */
public final class Tunnel implements Connection.Listener {
  /** A worker that has stopped reading may be sent this much more before it is disconnected. */
  private static final int MAX_EXCESS_BYTES = 8 << 20;

  private final NodeContext node;
  private final int to;
  private final int format;
  private final Connection client;
  private final Connection target;
  private final ForwardingRoom.Charge charge;
  private boolean dialling = true;
  private boolean welcomed;
  private long excessBytes;

  Tunnel(
      NodeContext node,
      Connection client,
      String principal,
      int format,
      NodeInfo to,
      ForwardingRoom.Charge charge) {
    this.node = node;
    this.to = to.id();
    this.format = format;
    this.charge = charge;
    this.client = client;
    this.target = node.peers().connect(to.address(), this);
    target.send(node.peers().encode(new PeerMessage.Tunnelled(principal, format)));
    node.marks().hit("relay.tunnel_opened");
    node.loop().schedule(MissedDials.DIAL_NANOS, this::reportIfDialling);
  }

  private void reportIfDialling() {
    if (dialling) {
      dialling = false;
      MissedDials.report(node, to);
    }
  }

  /** This node must have checked the worker's rights, since the target trusts it. */
  public void forward(Request request) {
    if (request instanceof Request.Tunnel) {
      throw new MalformedException("a tunnel carries no tunnel");
    } else if (target.isWritable() && charge.hasRoom()) {
      target.send(Request.CODEC.encode(request, format));
      charge.set(target.queuedBytes());
    } else {
      close();
    }
  }

  public void close() {
    dialling = false;
    target.close();
    client.close();
  }

  @Override
  public void onFrame(Connection from, byte[] frame) {
    dialling = false;
    excessBytes = client.isWritable() ? 0 : excessBytes + frame.length;
    if (excessBytes > MAX_EXCESS_BYTES) {
      close();
    } else if (welcomed) {
      client.send(frame);
    } else {
      // If the target refuses this node, that says nothing of the worker's rights.
      welcomeIn(frame).ifPresentOrElse(this::passOn, this::close);
    }
  }

  /** The target has answered this node's hello, and the client keeps the version of its own. */
  private void passOn(Reply.Welcome it) {
    welcomed = true;
    int version = format + Format.VERSION_OFFSET;
    client.send(
        Reply.CODEC.encode(
            new Reply.Welcome(version, it.node(), it.clusterId(), it.wallMillis(), it.seenAs()),
            Format.FIRST_ROLLING));
  }

  private static Optional<Reply.Welcome> welcomeIn(byte[] frame) {
    try {
      return Reply.CODEC.decode(frame) instanceof Reply.Welcome it
          ? Optional.of(it)
          : Optional.empty();
    } catch (MalformedException e) {
      return Optional.empty();
    }
  }

  /** Only now is what was queued for the target let go. */
  @Override
  public void onClosed(Connection closed) {
    reportIfDialling();
    charge.set(0);
    close();
  }
}
