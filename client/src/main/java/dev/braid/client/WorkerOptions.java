package dev.braid.client;

import dev.braid.protocol.model.GroupSettings;
import java.time.Duration;

/**
 * How a worker behaves.
 *
 * @param name for people, in {@code group describe}
 * @param group how to create the group, if it does not exist
 * @param handlerTimeout how long one call may take before the worker's slices go to others
 * @param bufferBytes about how much it holds ahead of its handler
 */
public record WorkerOptions(
    String name, GroupSettings group, Duration handlerTimeout, int bufferBytes) {
  public static final WorkerOptions DEFAULT =
      new WorkerOptions("", GroupSettings.DEFAULT, Duration.ofSeconds(30), 8 << 20);

  public WorkerOptions {
    if (handlerTimeout.isNegative() || handlerTimeout.isZero() || bufferBytes <= 0) {
      throw new IllegalArgumentException("a worker needs a positive handler timeout and buffer");
    }
  }

  public WorkerOptions withName(String value) {
    return new WorkerOptions(value, group, handlerTimeout, bufferBytes);
  }

  public WorkerOptions withGroup(GroupSettings value) {
    return new WorkerOptions(name, value, handlerTimeout, bufferBytes);
  }

  public WorkerOptions withHandlerTimeout(Duration value) {
    return new WorkerOptions(name, group, value, bufferBytes);
  }

  public WorkerOptions withBufferBytes(int value) {
    return new WorkerOptions(name, group, handlerTimeout, value);
  }
}
