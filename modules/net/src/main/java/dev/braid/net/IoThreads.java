package dev.braid.net;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.PriorityBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * The threads to which a node's loop gives batches of writes, with their TLS. Waking one costs as
 * much as a few calls, so a loop with time to spare keeps all but the largest batches. See
 * journal/several-loops.md.
 */
final class IoThreads {
  /** Either takes about ten times as long to write as a thread does to wake. */
  private static final int FEW_SOCKETS = 32;

  private static final long FEW_BYTES = 256 << 10;

  /** A loaded loop keeps this many times less for itself. */
  private static final int LOADED_DIVISOR = 4;

  /**
   * A batch is cut here, or once its bytes are not few, so that the threads share a large turn.
   * Smaller ones woke them all for each entry, and they then waited for cores.
   */
  private static final int BATCH_SOCKETS = 160;

  /** More batches than the answers to an entry fill. So none waits for ever. */
  private static final int MOST_OVERTAKEN = 32;

  private final ExecutorService threads;
  private final ThreadLocal<SocketStream.Buffers> buffers;
  private final Consumer<Throwable> onFailure;
  private final Queue<List<Write>> done = new ConcurrentLinkedQueue<>();
  private final Runnable finishDone = this::finishDone;
  private int unfinishedBatches;
  private long batches;

  IoThreads(int count, Consumer<Throwable> onFailure) {
    this.onFailure = onFailure;
    // Made now: when a thread is first needed, unread replies may have taken all direct memory.
    Queue<SocketStream.Buffers> unused = new ConcurrentLinkedQueue<>();
    while (unused.size() < count) {
      unused.add(new SocketStream.Buffers());
    }
    this.buffers = ThreadLocal.withInitial(unused::remove);
    this.threads =
        new ThreadPoolExecutor(
            count,
            count,
            0,
            TimeUnit.SECONDS,
            new PriorityBlockingQueue<>(),
            new DefaultThreadFactory("braid-io", true));
  }

  /** Empties the queue, and writes to each of its connections, on the loop or on a thread. */
  void writeToClients(Queue<NettyConnection> waiting, NettyLoop loop) {
    write(waiting, loop, loop.isLoaded() ? LOADED_DIVISOR : 1, false);
  }

  /** The same. Commits wait for these, so only a loaded loop gives any away, and then few. */
  void writeToPeers(Queue<NettyConnection> waiting, NettyLoop loop) {
    if (loop.isLoaded() && waiting.size() > FEW_SOCKETS) {
      write(waiting, loop, 1, true);
    }
    while (!waiting.isEmpty()) {
      Write write = waiting.remove().beginWrite();
      if (write != null && loop.isLoaded() && write.bytes() > FEW_BYTES) {
        submit(List.of(write), loop, true);
      } else if (write != null) {
        runHere(List.of(write), loop);
      }
    }
  }

  private void write(Queue<NettyConnection> waiting, NettyLoop loop, int divisor, boolean urgent) {
    boolean areMany = waiting.size() > FEW_SOCKETS / divisor;
    while (!waiting.isEmpty()) {
      List<Write> batch = new ArrayList<>(Math.min(waiting.size(), BATCH_SOCKETS));
      long bytes = 0;
      while (!waiting.isEmpty() && batch.size() < BATCH_SOCKETS && bytes <= FEW_BYTES) {
        Write write = waiting.remove().beginWrite();
        if (write != null) {
          batch.add(write);
          bytes += write.bytes();
        }
      }
      if (areMany || bytes > FEW_BYTES / divisor) {
        submit(batch, loop, urgent);
      } else {
        runHere(batch, loop);
      }
    }
  }

  /** An urgent batch overtakes others that are waiting. */
  private void submit(List<Write> batch, NettyLoop loop, boolean urgent) {
    if (threads.isShutdown()) {
      runHere(batch, loop);
    } else {
      unfinishedBatches++;
      threads.execute(new Batch(batch, loop, batches++ - (urgent ? MOST_OVERTAKEN : 0)));
    }
  }

  private static void runHere(List<Write> batch, NettyLoop loop) {
    for (Write write : batch) {
      write.run(loop.sockets.buffers);
      write.finish();
    }
  }

  /** Whether a thread still has a batch, after those that are done have been finished. */
  boolean finishDone() {
    for (List<Write> batch; (batch = done.poll()) != null; unfinishedBatches--) {
      for (Write write : batch) {
        write.finish();
      }
    }
    return unfinishedBatches > 0;
  }

  void stop() {
    threads.shutdown();
  }

  private final class Batch implements Runnable, Comparable<Batch> {
    private final List<Write> writes;
    private final NettyLoop loop;
    private final long place;

    Batch(List<Write> writes, NettyLoop loop, long place) {
      this.writes = writes;
      this.loop = loop;
      this.place = place;
    }

    @Override
    public int compareTo(Batch other) {
      return Long.compare(place, other.place);
    }

    @Override
    public void run() {
      try {
        SocketStream.Buffers own = buffers.get();
        for (Write write : writes) {
          write.run(own);
        }
      } catch (Throwable failure) {
        onFailure.accept(failure);
      }
      done.add(writes);
      loop.later(finishDone);
    }
  }
}
