package dev.braid.net;

import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;

/**
 * Rereads files every second, on a thread of its own. It polls, since a change to a linked or a
 * remote file raises no event.
 */
public final class FileWatch implements AutoCloseable {
  private final Runnable reread;
  private final Consumer<String> complain;
  private final Thread thread;
  private volatile boolean closed;
  private volatile String complaint;
  private boolean failedLast;

  private FileWatch(String name, Runnable reread, Consumer<String> complain) {
    this.reread = reread;
    this.complain = complain;
    this.thread = new Thread(this::run, name);
  }

  /**
   * Starts one. It complains once of each exception's message, and only at the second failure in a
   * row, since files that belong together may be replaced in turn.
   */
  public static FileWatch start(String name, Runnable reread, Consumer<String> complain) {
    FileWatch watch = new FileWatch(name, reread, complain);
    watch.thread.setDaemon(true);
    watch.thread.start();
    return watch;
  }

  private void run() {
    Runnable once = this::rereadLater;
    while (!closed) {
      ClientThreads.persist(once);
    }
  }

  private void rereadLater() {
    LockSupport.parkNanos(TimeUnit.SECONDS.toNanos(1));
    try {
      if (!closed) {
        reread.run();
      }
      complaint = null;
      failedLast = false;
    } catch (RuntimeException e) {
      String why = String.valueOf(e.getMessage());
      if (failedLast && !why.equals(complaint)) {
        complaint = why;
        complain.accept(why);
      }
      failedLast = true;
    }
  }

  /** What is wrong with the files as they are now. */
  public Optional<String> complaint() {
    return Optional.ofNullable(complaint);
  }

  @Override
  public void close() {
    closed = true;
    LockSupport.unpark(thread);
  }
}
