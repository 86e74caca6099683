package dev.braid.broker.recovery;

import dev.braid.broker.cluster.LoopContext;
import dev.braid.broker.cluster.PeerMessage;
import dev.braid.protocol.port.Clock;
import dev.braid.protocol.wire.Problem;
import dev.braid.protocol.wire.Result;
import java.util.function.Consumer;
import java.util.function.LongFunction;

/** Asks logs' leaders one question at a time, and repeats it until it has a lasting answer. */
final class LogCalls {
  static final long RETRY_NANOS = Clock.SECOND;

  /** Between two pages, so that the log's producers keep most of it. */
  static final long PAUSE_NANOS = 10 * Clock.MILLISECOND;

  private final LoopContext node;
  private final Consumer<PeerMessage.ToLeader> sender;
  private long call;
  private Consumer<Result> onAnswer;
  private boolean closed;

  LogCalls(LoopContext node, Consumer<PeerMessage.ToLeader> sender) {
    this.node = node;
    this.sender = sender;
  }

  void ask(LongFunction<PeerMessage.ToLeader> question, Consumer<Result> then) {
    call = node.host().random().nextLong(1, Long.MAX_VALUE);
    onAnswer = then;
    repeat(call, question.apply(call));
  }

  private void repeat(long id, PeerMessage.ToLeader question) {
    if (call == id && !closed) {
      sender.accept(question);
      node.loop().schedule(RETRY_NANOS, () -> repeat(id, question));
    }
  }

  /** Says whether that was the answer that it waited for. */
  boolean onAnswer(PeerMessage.CopierAnswer answer) {
    boolean retry =
        answer.result() instanceof Result.Failed it && it.problem().code() != Problem.Code.INVALID;
    boolean awaited = answer.call() == call && !retry && !closed;
    if (awaited) {
      call = 0;
      onAnswer.accept(answer.result());
    }
    return awaited;
  }

  void close() {
    closed = true;
  }
}
