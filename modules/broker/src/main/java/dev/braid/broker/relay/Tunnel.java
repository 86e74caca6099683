package dev.braid.broker.relay;

import dev.braid.api.Address;
import dev.braid.broker.cluster.NodeContext;
import dev.braid.broker.cluster.PeerMessage;
import dev.braid.protocol.codec.MalformedException;
import dev.braid.protocol.port.Connection;
import dev.braid.protocol.wire.Reply;
import dev.braid.protocol.wire.Request;
import dev.braid.protocol.wire.Result;
import java.util.function.UnaryOperator;

/**
 * Joins a client's connection to a node that the client cannot reach itself. That node sees an
 * ordinary session, so grants, leases and credit work unchanged. Each end closes with the other.
 */
public final class Tunnel implements Connection.Listener {
  /** A client that has stopped reading may be sent this much more before it is disconnected. */
  private static final int MAX_EXCESS_BYTES = 8 << 20;

  private final Connection client;
  private final Connection target;
  private final UnaryOperator<Result> censor;
  private boolean welcomed;
  private boolean carriesCalls;
  private long excessBytes;

  /** The censor leaves only as much of a result as the principal may see. */
  public Tunnel(
      NodeContext node,
      Connection client,
      String principal,
      UnaryOperator<Result> censor,
      Address address) {
    this.censor = censor;
    this.client = client;
    this.target = node.peers().connect(address, this);
    target.send(PeerMessage.CODEC.encode(new PeerMessage.Tunnelled(principal)));
    node.counters().hit("relay.tunnel_opened");
  }

  /** This node must have checked the client's rights, since the target trusts it. */
  public void forward(Request request) {
    carriesCalls |= request instanceof Request.Call;
    if (request instanceof Request.Tunnel) {
      throw new MalformedException("a tunnel carries no tunnels");
    } else if (target.isWritable()) {
      target.send(Request.CODEC.encode(request));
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
    // If the target refuses this node, that says nothing of the client's rights.
    welcomed = welcomed || isWelcome(frame);
    if (!welcomed || excessBytes > MAX_EXCESS_BYTES) {
      close();
    } else if (carriesCalls
        && Reply.CODEC.decode(frame) instanceof Reply.Answer(var id, var result)) {
      client.send(Reply.CODEC.encode(new Reply.Answer(id, censor.apply(result))));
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

  @Override
  public void onClosed(Connection closed) {
    close();
  }
}
