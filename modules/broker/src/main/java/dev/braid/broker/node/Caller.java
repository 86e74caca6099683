package dev.braid.broker.node;

import dev.braid.broker.access.Authorizer;
import dev.braid.protocol.port.Connection;
import dev.braid.protocol.wire.Problem;
import dev.braid.protocol.wire.Reply;
import dev.braid.protocol.wire.Result;
import java.util.function.Supplier;

/**
 * Whoever waits for the answer to one call. Room for a large answer is checked when it is made, and
 * not only when it is asked for: thousands of calls may wait for one reply from a peer or a disk.
 */
record Caller(Connection connection, Authorizer authorizer, long call, int format) {
  private static final Result NO_ROOM =
      Result.Failed.of(Problem.Code.UNAVAILABLE, "earlier replies are still unread");

  void answer(Result result) {
    boolean fits =
        !(result instanceof Result.Messages || result instanceof Result.Partitions)
            || connection.isWritable();
    connection.send(
        Reply.CODEC.encode(
            new Reply.Answer(call, fits ? authorizer.censor(result) : NO_ROOM), format));
  }

  /** For an answer that is dear to make, and that changes nothing. */
  void answerInTurn(Supplier<Result> result) {
    inTurn(() -> answer(result.get()));
  }

  /** The same, for work that answers by itself. */
  void inTurn(Runnable work) {
    connection.runInTurn(
        () -> {
          if (connection.isWritable()) {
            work.run();
          } else {
            answer(NO_ROOM);
          }
        });
  }
}
