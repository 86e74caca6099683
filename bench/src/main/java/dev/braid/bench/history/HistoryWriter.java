package dev.braid.bench.history;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * One process's part of a history: a file of blocks, each {@code shard:int32 length:int32 records}.
 * All that concerns a sub-key falls in one shard, so that shards can be checked apart. Any thread
 * may record, and none waits for the disk.
 */
public final class HistoryWriter implements AutoCloseable {
  /** Past this many unwritten blocks, recording waits. */
  private static final int QUEUED_BLOCKS = 8_192;

  /** Syncing in small steps spares the brokers' disk a great flush in mid-run. */
  private static final int UNSYNCED_BYTES = 2 << 20;

  private static final ByteBuffer[] END = {};

  private final Shard[] shards =
      IntStream.range(0, History.SHARDS).mapToObj(Shard::new).toArray(Shard[]::new);
  private final BlockingQueue<ByteBuffer[]> queue = new ArrayBlockingQueue<>(QUEUED_BLOCKS);
  private final CompletableFuture<Void> written;

  public HistoryWriter(Path folder, String name) {
    Path file = folder.resolve(name + History.SUFFIX);
    written =
        CompletableFuture.runAsync(
            () -> write(file), task -> Thread.ofPlatform().name("history").daemon().start(task));
  }

  public void record(Send send) {
    shardOf(send.order()).add(send);
  }

  public void record(Sighting sighting) {
    shardOf(sighting.order()).add(sighting);
  }

  private Shard shardOf(long order) {
    return shards[(int) (((order * 0x9E3779B97F4A7C15L) >>> 32) % shards.length)];
  }

  @Override
  public void close() {
    for (Shard shard : shards) {
      shard.flush();
    }
    enqueue(END);
    written.join();
  }

  private void enqueue(ByteBuffer[] parts) {
    while (!queue.offer(parts) && !written.isDone()) {
      Time.sleep(Time.MILLISECOND);
    }
  }

  private void write(Path file) {
    try (FileChannel out =
        FileChannel.open(file, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE)) {
      long unsynced = 0;
      for (ByteBuffer[] parts = queue.take(); parts.length > 0; parts = queue.take()) {
        while (parts[1].hasRemaining()) {
          unsynced += out.write(parts);
        }
        if (unsynced > UNSYNCED_BYTES) {
          out.force(false);
          unsynced = 0;
        }
      }
    } catch (IOException | InterruptedException e) {
      throw new IllegalStateException("cannot write " + file, e);
    }
  }

  private final class Shard {
    private final int index;
    private Block block = new Block();

    Shard(int index) {
      this.index = index;
    }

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
      ByteBuffer records = block.finish();
      block = new Block();
      enqueue(
          new ByteBuffer[] {
            ByteBuffer.allocate(8).putInt(index).putInt(records.remaining()).flip(), records
          });
    }
  }
}
