package dev.braid.broker.storage;

import dev.braid.broker.lane.UnreadableException;
import dev.braid.log.replica.Replica;
import dev.braid.protocol.port.Files;
import java.util.function.Consumer;
import java.util.function.Function;

/** Runs reads of segments off the loop, and reports to the replica any damage that they meet. */
final class SegmentReads {
  private record Outcome<T>(T result, UnreadableException failure) {}

  private SegmentReads() {}

  /** The task returns a value, or throws {@link UnreadableException}. */
  static <T> void run(Replica replica, Function<Files, T> task, Consumer<ReadResult<T>> done) {
    replica.read(
        files -> {
          try {
            return new Outcome<>(task.apply(files), null);
          } catch (UnreadableException failure) {
            return new Outcome<T>(null, failure);
          }
        },
        outcome -> done.accept(judge(replica, outcome)));
  }

  private static <T> ReadResult<T> judge(Replica replica, Outcome<T> outcome) {
    UnreadableException failure = outcome.failure;
    if (failure == null) {
      return new ReadResult.Found<>(outcome.result);
    } else if (!replica.isOpen() || !replica.archive().uses(failure.segment, failure.file)) {
      return new ReadResult.Retry<>();
    }
    replica.reportDamage(failure.segment, failure.file);
    return new ReadResult.Damaged<>();
  }
}
