package dev.braid.client;

import dev.braid.protocol.model.Message;
import java.util.concurrent.CompletionStage;

/** What {@link Telemetry} keeps of one send, or one handler call, until it ends. */
interface Observation {
  interface Step<T, E extends Exception> {
    T run() throws E;
  }

  /** Called once, on any thread. The failure is null if there was none. */
  void end(Throwable failure);

  /** The message to send in place of this one. */
  default Message stamp(Message message) {
    return message;
  }

  default <T, E extends Exception> T around(Step<T, E> step) throws E {
    return step.run();
  }

  /**
   * Ends when the step's stage does, or at once if that is null. It returns the same stage, since a
   * dependent one would wrap failures, and complete out of turn.
   */
  default <T extends CompletionStage<?>, E extends Exception> T watch(Step<T, E> step) throws E {
    T stage;
    try {
      stage = around(step);
    } catch (Throwable failure) {
      end(failure);
      throw failure;
    }
    if (stage == null) {
      end(null);
    } else {
      stage.handle(
          (result, failure) -> {
            end(failure);
            return null;
          });
    }
    return stage;
  }

  record Both(Observation first, Observation second) implements Observation {
    @Override
    public void end(Throwable failure) {
      first.end(failure);
      second.end(failure);
    }

    @Override
    public Message stamp(Message message) {
      return second.stamp(first.stamp(message));
    }

    @Override
    public <T, E extends Exception> T around(Step<T, E> step) throws E {
      return first.around(() -> second.around(step));
    }
  }
}
