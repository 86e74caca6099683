package dev.braid.broker.node;

import dev.braid.broker.cluster.NodeContext;
import dev.braid.broker.lane.PageRequest;
import dev.braid.protocol.Limits;
import dev.braid.protocol.port.MemoryAccount;
import dev.braid.protocol.wire.Operation;
import dev.braid.protocol.wire.Reply;
import dev.braid.protocol.wire.Request;
import dev.braid.protocol.wire.Result;
import java.util.function.Supplier;

/**
 * A call that has yet to be answered. Its principal is charged in advance for what its result may
 * hold, and the answer is built and encoded in that principal's share of the loop, even if the
 * result comes from a disk or a peer.
 */
final class PendingCall {
  private static final int CALL_BYTES = 4 << 10;

  /** A view of the cluster shares its lanes with the metadata, and holds a reference to each. */
  private static final int VIEW_BYTES_PER_LANE = 8;

  private final NodeContext node;
  private final Session session;
  private final long id;
  private final int bytes;

  PendingCall(NodeContext node, Session session, Request.Call call) {
    this.node = node;
    this.session = session;
    this.id = call.id();
    this.bytes = CALL_BYTES + resultBytes(call.operation());
    session.chargeCall(bytes);
  }

  private int resultBytes(Operation operation) {
    return switch (operation) {
      case Operation.ReadLane _ -> PageRequest.PAGE_BYTES + Limits.RECORD_BYTES;
      case Operation.DescribeCluster _ ->
          VIEW_BYTES_PER_LANE * node.metadata().lineage().lanes().size();
      default -> 0;
    };
  }

  MemoryAccount memory() {
    return session.memory();
  }

  void answer(Result result) {
    answerWith(() -> result);
  }

  /** For a result that is costly to build. */
  void answerWith(Supplier<Result> result) {
    session.chargeCall(-bytes);
    node.loop().executeFor(memory(), bytes, () -> send(result));
  }

  private void send(Supplier<Result> result) {
    if (session.isOpen()) {
      session.send(new Reply.Answer(id, session.authorizer.censor(result.get())));
    }
  }
}
