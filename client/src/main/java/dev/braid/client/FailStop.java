package dev.braid.client;

import dev.braid.protocol.model.Address;
import dev.braid.protocol.port.Connection;
import dev.braid.protocol.port.Host;
import dev.braid.protocol.port.Loop;
import dev.braid.protocol.port.Network;
import java.util.concurrent.locks.LockSupport;

/**
 * One client's view of a loop and a network that it shares with others. Once any of its tasks has
 * thrown, as any may when the heap is full, its state is unknown, and no more of them run.
 */
final class FailStop implements Loop, Network {
  private static final int ATTEMPTS = 600;

  private final Host shared;
  private final Runnable onFailure;
  private volatile Throwable failure;

  FailStop(Host shared, Runnable onFailure) {
    this.shared = shared;
    this.onFailure = onFailure;
  }

  Host host() {
    return new Host(this, this, shared.random());
  }

  /** The first; or null. */
  Throwable failure() {
    return failure;
  }

  /** From any thread. It allocates nothing until it has recorded the failure. */
  void fail(Throwable cause) {
    if (failure == null) {
      failure = cause;
      onFailure.run();
    }
  }

  /** For what must be done after a failure, when the heap may still be full for a while. */
  static void persist(Runnable task) {
    for (int attempt = 0; attempt < ATTEMPTS; attempt++) {
      try {
        task.run();
        return;
      } catch (OutOfMemoryError stillFull) {
        LockSupport.parkNanos(100 * MILLISECOND);
      }
    }
  }

  /** At once, on the loop. */
  void run(Runnable task) {
    try {
      if (failure == null) {
        task.run();
      }
    } catch (Throwable thrown) {
      fail(thrown);
    }
  }

  @Override
  public void execute(Runnable task) {
    shared.loop().execute(() -> run(task));
  }

  @Override
  public void schedule(long delayNanos, Runnable task) {
    shared.loop().schedule(delayNanos, () -> run(task));
  }

  @Override
  public Connection connect(Address address, Connection.Listener listener) {
    return shared
        .network()
        .connect(
            address,
            new Connection.Listener() {
              @Override
              public void onFrame(Connection connection, byte[] frame) {
                run(() -> listener.onFrame(connection, frame));
              }

              @Override
              public void onReceiving(Connection connection) {
                run(() -> listener.onReceiving(connection));
              }

              @Override
              public void onClosed(Connection connection) {
                run(() -> listener.onClosed(connection));
              }
            });
  }

  @Override
  public long nanos() {
    return shared.loop().nanos();
  }

  @Override
  public long wallMillis() {
    return shared.loop().wallMillis();
  }

  @Override
  public boolean isCurrentThread() {
    return shared.loop().isCurrentThread();
  }
}
