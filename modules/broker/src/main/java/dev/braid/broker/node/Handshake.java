package dev.braid.broker.node;

import dev.braid.broker.cluster.Fence;
import dev.braid.broker.cluster.FrameCounts;
import dev.braid.broker.cluster.NodeContext;
import dev.braid.protocol.codec.ByteReader;
import dev.braid.protocol.codec.ClusterFormat;
import dev.braid.protocol.codec.Format;
import dev.braid.protocol.codec.MalformedException;
import dev.braid.protocol.codec.Tag;
import dev.braid.protocol.model.Ids;
import dev.braid.protocol.port.Clock;
import dev.braid.protocol.wire.Problem;
import dev.braid.protocol.wire.Reply;
import dev.braid.protocol.wire.Request;
import java.util.Optional;

/** Judges a connection's first frame: its version, then its credentials, then its cluster. */
final class Handshake implements Session.Stage {
  private static final int OLDEST_VERSION = Format.FIRST_ROLLING + Format.VERSION_OFFSET;

  /** How long a hello that has no seat waits for a request, which shows whose it is. */
  private static final long FIRST_REQUEST_NANOS = 50 * Clock.MILLISECOND;

  private final Session session;
  private final NodeContext node;

  // Null unless it is such a hello's, and is waiting.
  private Request.Hello unseated;
  private Problem noSeat;

  Handshake(Session session) {
    this.session = session;
    this.node = session.node;
  }

  /** The version is read by itself, since an earlier version's hello may have other fields. */
  @Override
  public void onFrame(byte[] frame) {
    if (unseated != null) {
      takeSpareSeatIf(Session.isOperators(Request.CODEC.decode(frame)));
      session.onFrame(frame);
      return;
    }
    ByteReader in = new ByteReader(frame);
    if (in.int8() != Request.Hello.class.getAnnotation(Tag.class).value()) {
      throw new MalformedException("a connection must begin with a hello");
    }
    long version = in.varint();
    if (version < OLDEST_VERSION) {
      session.end(
          Problem.Code.UNSUPPORTED_VERSION,
          "this node speaks the protocol from version " + OLDEST_VERSION + " on, not " + version);
      return;
    }
    Request.Hello hello = (Request.Hello) Request.CODEC.decode(frame);
    FrameCounts.hello(node.marks(), hello);
    Optional<Problem> unwelcome =
        session.authorizer.greet(hello, session.connection.certifiedName());
    if (unwelcome.isEmpty()) {
      welcome(hello);
    } else if (session.authorizer.mayTakeSpareSeat()) {
      unseated = hello;
      noSeat = unwelcome.get();
      // A command of a later format awaits the welcome, and so does all that comes by TLS.
      node.loop().schedule(FIRST_REQUEST_NANOS, () -> takeSpareSeatIf(true));
    } else {
      session.end(unwelcome.get().code(), unwelcome.get().message());
    }
  }

  private void takeSpareSeatIf(boolean mayBeAnOperator) {
    Request.Hello hello = unseated;
    unseated = null;
    if (hello == null || !session.isOpen()) {
      return;
    } else if (mayBeAnOperator && session.authorizer.takeSpareSeat()) {
      session.onSpareSeat(noSeat);
      welcome(hello);
    } else {
      session.end(noSeat.code(), noSeat.message());
    }
  }

  private void welcome(Request.Hello hello) {
    Fence fence = node.peers().fence();
    long theirClusterId = hello.clusterId();
    // A client is checked only here, so it cannot wait for this node to learn its own cluster.
    boolean tooEarly = hello.node() == Ids.NO_NODE && theirClusterId != 0 && fence.clusterId() == 0;
    if (tooEarly || fence.isForeign(theirClusterId)) {
      session.refuseCluster(theirClusterId);
      return;
    }
    int newest = hello.version() - Format.VERSION_OFFSET;
    if (hello.node() != Ids.NO_NODE && newest < node.format().get()) {
      session.end(
          Problem.Code.UNSUPPORTED_VERSION,
          ClusterFormat.needsUpgrade(node.format().get(), newest));
      return;
    }
    session.onGreeted(hello, Math.min(newest, node.format().get()));
  }

  @Override
  public void send(Reply reply) {
    FrameCounts.toClient(node.marks(), reply.getClass());
    session.connection.send(Reply.CODEC.encode(reply, Format.FIRST_ROLLING));
  }
}
