package dev.braid.bench.history;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * One process's part of a history. Any thread may record. It only appends to a block that it seldom
 * shares, and a thread of the history's own sorts the records into a {@link ShardedFile}.
 */
public final class HistoryWriter implements AutoCloseable {
  /** Past this many unwritten blocks, recording waits. */
  private static final int QUEUED_BLOCKS = 8_192;

  private static final long GATHERING = 50 * Time.MILLISECOND;

  private static final int STRIPES = 64;
  private static final ByteBuffer END = ByteBuffer.allocate(0);

  private final Stripe[] stripes =
      Stream.generate(Stripe::new).limit(STRIPES).toArray(Stripe[]::new);
  private final BlockingQueue<ByteBuffer> queue = new ArrayBlockingQueue<>(QUEUED_BLOCKS);
  private final CompletableFuture<Void> written;

  public HistoryWriter(Path folder, String name) {
    Path file = folder.resolve(name + History.SUFFIX);
    written =
        CompletableFuture.runAsync(
            () -> write(file), task -> Thread.ofPlatform().name("history").daemon().start(task));
  }

  /** One that keeps nothing, for rehearsals. */
  public HistoryWriter() {
    written = CompletableFuture.completedFuture(null);
  }

  public void record(Send send) {
    stripe().add(send);
  }

  public void record(Sighting sighting) {
    stripe().add(sighting);
  }

  private Stripe stripe() {
    return stripes[(int) (Thread.currentThread().threadId() % STRIPES)];
  }

  @Override
  public void close() {
    for (Stripe stripe : stripes) {
      stripe.flush();
    }
    enqueue(END);
    written.join();
  }

  private void enqueue(ByteBuffer records) {
    while (!queue.offer(records) && !written.isDone()) {
      Time.sleep(Time.MILLISECOND);
    }
  }

  private void write(Path file) {
    try (ShardedFile out = new ShardedFile(file)) {
      for (ByteBuffer records = nextBlock(); records.capacity() > 0; records = nextBlock()) {
        new Block(records).read(out::add, out::add);
      }
    } catch (IOException | InterruptedException e) {
      throw new IllegalStateException("cannot write " + file, e);
    }
  }

  /** It lets some gather: one block alone would find all the shards' out of the cache. */
  private ByteBuffer nextBlock() throws InterruptedException {
    if (queue.isEmpty()) {
      Time.sleep(GATHERING);
    }
    return queue.take();
  }

  private final class Stripe {
    private Block block = new Block();

    synchronized void add(Send send) {
      withRoom().add(send);
    }

    synchronized void add(Sighting sighting) {
      withRoom().add(sighting);
    }

    private Block withRoom() {
      if (block.isFull()) {
        flush();
      }
      return block;
    }

    synchronized void flush() {
      enqueue(block.finish());
      block = new Block();
    }
  }
}
