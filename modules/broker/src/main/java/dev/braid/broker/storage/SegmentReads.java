package dev.braid.broker.storage;

import dev.braid.broker.lane.UnreadableException;
import dev.braid.log.replica.Replica;
import dev.braid.protocol.port.Files;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;

/** Runs reads of segments off the loop, and reports to the replica any damage that they meet. */
final class SegmentReads {
  private record Outcome<T>(T result, UnreadableException failure) {}

  private SegmentReads() {}

  /** Calls back with nothing if the task throws {@link UnreadableException}. */
  static <T> void run(Replica replica, Function<Files, T> task, Consumer<Optional<T>> done) {
    replica.read(
        files -> {
          try {
            return new Outcome<>(task.apply(files), null);
          } catch (UnreadableException failure) {
            return new Outcome<T>(null, failure);
          }
        },
        outcome -> {
          if (outcome.failure != null) {
            replica.reportDamage(outcome.failure.segment, outcome.failure.file);
          }
          done.accept(Optional.ofNullable(outcome.result));
        });
  }
}
