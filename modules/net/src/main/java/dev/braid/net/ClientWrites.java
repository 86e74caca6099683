package dev.braid.net;

import dev.braid.protocol.port.BufferLimits;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;

/**
 * Writes what a turn of a node's loop has sent to clients. The loop makes a few writes itself.
 * Many, which would take up to half of its time in a sale, it gives in batches to other threads.
 */
final class ClientWrites {
  /** Either takes about ten times as long to write as a thread does to wake. */
  private static final int FEW_SOCKETS = 32;

  private static final long FEW_BYTES = 256 << 10;

  /** A batch is cut here, so that the threads share a large turn. */
  private static final int BATCH_SOCKETS = 4 * FEW_SOCKETS;

  /** With this much on the heap to write, no client's connection is writable. */
  private static final long NODE_UNWRITTEN_BYTES = 32 << 20;

  /** A connection is here, or in a batch, at most once. */
  final Queue<NettyConnection> waiting = new ArrayDeque<>();

  private final BufferLimits limits;
  private final ExecutorService threads;
  private final ThreadLocal<SocketStream.Buffers> buffers;
  private final Consumer<Throwable> onFailure;
  private final Queue<List<Write>> written = new ConcurrentLinkedQueue<>();
  private final Runnable finishWritten = this::finishWritten;
  private int unfinishedBatches;
  private long unwrittenBytes;

  ClientWrites(int threadCount, BufferLimits limits, Consumer<Throwable> onFailure) {
    this.limits = limits;
    this.onFailure = onFailure;
    // Made now: when a thread is first needed, unread replies may have taken all direct memory.
    Queue<SocketStream.Buffers> unused = new ConcurrentLinkedQueue<>();
    while (unused.size() < threadCount) {
      unused.add(new SocketStream.Buffers());
    }
    this.buffers = ThreadLocal.withInitial(unused::remove);
    this.threads =
        Executors.newFixedThreadPool(threadCount, new DefaultThreadFactory("braid-io", true));
  }

  /** Counts replies that wait on the heap; negative as they leave it. */
  void charge(long bytes) {
    unwrittenBytes += bytes;
  }

  /** Once replies are off the heap, {@link SlowClients} bounds them. */
  boolean hasRoom() {
    return unwrittenBytes < limits.of(NODE_UNWRITTEN_BYTES);
  }

  void write(NettyLoop loop) {
    boolean areMany = waiting.size() > FEW_SOCKETS;
    while (!waiting.isEmpty()) {
      List<Write> batch = new ArrayList<>(Math.min(waiting.size(), BATCH_SOCKETS));
      long bytes = 0;
      while (!waiting.isEmpty() && batch.size() < BATCH_SOCKETS) {
        Write write = waiting.remove().beginWrite();
        if (write != null) {
          batch.add(write);
          bytes += write.bytes();
        }
      }
      if ((areMany || bytes > FEW_BYTES) && !threads.isShutdown()) {
        unfinishedBatches++;
        threads.execute(new Batch(batch, loop));
      } else {
        for (Write write : batch) {
          write.run(loop.sockets.buffers);
          write.finish();
        }
      }
    }
  }

  /** Whether a thread still has a batch, after those that are written have been finished. */
  boolean finishWritten() {
    for (List<Write> batch; (batch = written.poll()) != null; unfinishedBatches--) {
      for (Write write : batch) {
        write.finish();
      }
    }
    return unfinishedBatches > 0;
  }

  void stop() {
    threads.shutdown();
  }

  private final class Batch implements Runnable {
    private final List<Write> writes;
    private final NettyLoop loop;

    Batch(List<Write> writes, NettyLoop loop) {
      this.writes = writes;
      this.loop = loop;
    }

    @Override
    public void run() {
      try {
        for (Write write : writes) {
          write.run(buffers.get());
        }
      } catch (Throwable failure) {
        onFailure.accept(failure);
      }
      written.add(writes);
      loop.later(finishWritten);
    }
  }
}
