package dev.braid.net;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;

/**
 * The threads to which a node's loop gives batches of system calls, with their TLS. Waking one
 * costs as much as a few calls, so a loop with time to spare keeps all but the largest batches. See
 * journal/several-loops.md.
 */
final class IoThreads {
  /** One socket's read or write. */
  interface Job {
    /** On any thread, with that thread's buffers. */
    void run(SocketStream.Buffers buffers);

    /** On the loop, afterwards. */
    void finish();
  }

  /** Either takes about ten times as long to write as a thread does to wake. */
  private static final int FEW_SOCKETS = 32;

  private static final long FEW_BYTES = 256 << 10;

  /** A loaded loop keeps this many times less for itself. */
  private static final int LOADED_DIVISOR = 4;

  /** A batch is cut here, or once its bytes are not few, so that the threads share a large turn. */
  private static final int BATCH_SOCKETS = 4 * FEW_SOCKETS;

  private final ExecutorService threads;
  private final ThreadLocal<SocketStream.Buffers> buffers;
  private final Consumer<Throwable> onFailure;
  private final Queue<List<Job>> done = new ConcurrentLinkedQueue<>();
  private final Runnable finishDone = this::finishDone;
  private int unfinishedBatches;

  IoThreads(int count, Consumer<Throwable> onFailure) {
    this.onFailure = onFailure;
    // Made now: when a thread is first needed, unread replies may have taken all direct memory.
    Queue<SocketStream.Buffers> unused = new ConcurrentLinkedQueue<>();
    while (unused.size() < count) {
      unused.add(new SocketStream.Buffers());
    }
    this.buffers = ThreadLocal.withInitial(unused::remove);
    this.threads = Executors.newFixedThreadPool(count, new DefaultThreadFactory("braid-io", true));
  }

  /** Empties the queue, and writes to each of its connections, on the loop or on a thread. */
  void write(Queue<NettyConnection> waiting, NettyLoop loop) {
    int divisor = loop.isLoaded() ? LOADED_DIVISOR : 1;
    boolean areMany = waiting.size() > FEW_SOCKETS / divisor;
    while (!waiting.isEmpty()) {
      List<Job> batch = new ArrayList<>(Math.min(waiting.size(), BATCH_SOCKETS));
      long bytes = 0;
      while (!waiting.isEmpty() && batch.size() < BATCH_SOCKETS && bytes <= FEW_BYTES) {
        Write write = waiting.remove().beginWrite();
        if (write != null) {
          batch.add(write);
          bytes += write.bytes();
        }
      }
      if (areMany || bytes > FEW_BYTES / divisor) {
        submit(batch, loop);
      } else {
        runHere(batch, loop);
      }
    }
  }

  void submit(List<Job> batch, NettyLoop loop) {
    if (threads.isShutdown()) {
      runHere(batch, loop);
    } else {
      unfinishedBatches++;
      threads.execute(new Batch(batch, loop));
    }
  }

  private static void runHere(List<Job> batch, NettyLoop loop) {
    for (Job job : batch) {
      job.run(loop.sockets.buffers);
      job.finish();
    }
  }

  /** Whether a thread still has a batch, after those that are done have been finished. */
  boolean finishDone() {
    for (List<Job> batch; (batch = done.poll()) != null; unfinishedBatches--) {
      for (Job job : batch) {
        job.finish();
      }
    }
    return unfinishedBatches > 0;
  }

  void stop() {
    threads.shutdown();
  }

  private final class Batch implements Runnable {
    private final List<Job> jobs;
    private final NettyLoop loop;

    Batch(List<Job> jobs, NettyLoop loop) {
      this.jobs = jobs;
      this.loop = loop;
    }

    @Override
    public void run() {
      try {
        SocketStream.Buffers own = buffers.get();
        for (Job job : jobs) {
          job.run(own);
        }
      } catch (Throwable failure) {
        onFailure.accept(failure);
      }
      done.add(jobs);
      loop.later(finishDone);
    }
  }
}
