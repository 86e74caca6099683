package dev.braid.broker.relay;

import dev.braid.broker.cluster.NodeContext;
import dev.braid.broker.cluster.PeerMessage;
import dev.braid.protocol.codec.MalformedException;
import dev.braid.protocol.model.Address;
import dev.braid.protocol.port.Connection;
import dev.braid.protocol.wire.Reply;
import dev.braid.protocol.wire.Request;

/**
 * Joins a worker's or a call's connection to a node that it cannot reach itself. That node sees an
 * ordinary session, so grants, leases and credit work unchanged. Each end closes with the other.
 */
public final class Tunnel implements Connection.Listener {
  /** A worker that has stopped reading may be sent this much more before it is disconnected. */
  private static final int MAX_EXCESS_BYTES = 8 << 20;

  private final Connection client;
  private final Connection target;
  private final ForwardingRoom.Charge charge;
  private boolean welcomed;
  private long excessBytes;

  Tunnel(
      NodeContext node,
      Connection client,
      String principal,
      Address address,
      ForwardingRoom.Charge charge) {
    this.charge = charge;
    this.client = client;
    this.target = node.peers().connect(address, this);
    target.send(PeerMessage.CODEC.encode(new PeerMessage.Tunnelled(principal)));
    node.marks().hit("relay.tunnel_opened");
  }

  /** This node must have checked the worker's rights, since the target trusts it. */
  public void forward(Request request) {
    if (request instanceof Request.Tunnel) {
      throw new MalformedException("a tunnel carries no tunnel");
    } else if (target.isWritable() && charge.hasRoom()) {
      target.send(Request.CODEC.encode(request));
      charge.set(target.queuedBytes());
    } else {
      close();
    }
  }

  public void close() {
    target.close();
    client.close();
  }

  @Override
  public void onFrame(Connection from, byte[] frame) {
    excessBytes = client.isWritable() ? 0 : excessBytes + frame.length;
    // If the target refuses this node, that says nothing of the worker's rights.
    welcomed = welcomed || isWelcome(frame);
    if (!welcomed || excessBytes > MAX_EXCESS_BYTES) {
      close();
    } else {
      client.send(frame);
    }
  }

  private static boolean isWelcome(byte[] frame) {
    try {
      return Reply.CODEC.decode(frame) instanceof Reply.Welcome;
    } catch (MalformedException e) {
      return false;
    }
  }

  /** Only now is what was queued for the target let go. */
  @Override
  public void onClosed(Connection closed) {
    charge.set(0);
    close();
  }
}
