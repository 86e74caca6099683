package dev.braid.broker.storage;

import java.util.Optional;

/** How a read of a replica's segments ended. */
public sealed interface ReadResult<T> {
  record Found<T>(T value) implements ReadResult<T> {}

  /** Its file was compacted or dropped meanwhile, or the replica was shut. Nothing is wrong. */
  record Retry<T>() implements ReadResult<T> {}

  /** A file that is in use is not as it was written. The replica has been told, and repairs it. */
  record Damaged<T>() implements ReadResult<T> {}

  /** For a caller that reads again later, whichever way it failed. */
  default Optional<T> found() {
    return this instanceof Found<T>(T value) ? Optional.of(value) : Optional.empty();
  }
}
