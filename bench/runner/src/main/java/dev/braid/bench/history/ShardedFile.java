package dev.braid.bench.history;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.stream.Stream;

/**
 * A file of blocks, each {@code shard:int32 length:int32 records}. All that concerns a sub-key
 * falls in one shard, so that shards can be checked apart.
 */
final class ShardedFile implements AutoCloseable {
  private final Block[] blocks =
      Stream.generate(Block::new).limit(History.SHARDS).toArray(Block[]::new);
  private final UncachedFile out;

  ShardedFile(Path file) throws IOException {
    out = new UncachedFile(file);
  }

  void add(Send send) {
    blockOf(send.order()).add(send);
  }

  void add(Sighting sighting) {
    blockOf(sighting.order()).add(sighting);
  }

  private Block blockOf(long order) {
    int shard = (int) (((order * 0x9E3779B97F4A7C15L) >>> 32) % History.SHARDS);
    if (blocks[shard].isFull()) {
      write(shard);
    }
    return blocks[shard];
  }

  private void write(int shard) {
    ByteBuffer records = blocks[shard].finish();
    try {
      out.append(ByteBuffer.allocate(8).putInt(shard).putInt(records.remaining()).flip());
      out.append(records);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    blocks[shard].clear();
  }

  @Override
  public void close() throws IOException {
    try (out) {
      for (int shard = 0; shard < History.SHARDS; shard++) {
        write(shard);
      }
    }
  }
}
