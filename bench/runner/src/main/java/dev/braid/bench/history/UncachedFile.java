package dev.braid.bench.history;

import static java.nio.file.StandardOpenOption.WRITE;

import com.sun.nio.file.ExtendedOpenOption;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * A new file, written past the page cache where the system allows. The brokers may share its disk,
 * and neither a sync nor a great flush of ours should come between them and it.
 */
final class UncachedFile implements AutoCloseable {
  /** A multiple of any disk's block. */
  private static final int CHUNK = 256 << 10;

  private final ByteBuffer chunk =
      ByteBuffer.allocateDirect(2 * CHUNK).alignedSlice(CHUNK).slice(0, CHUNK);
  private final FileChannel out;
  private long size;

  UncachedFile(Path file) throws IOException {
    out = open(Files.createFile(file));
  }

  private static FileChannel open(Path file) throws IOException {
    try {
      return FileChannel.open(file, WRITE, ExtendedOpenOption.DIRECT);
    } catch (IOException | UnsupportedOperationException notOnThisFileSystem) {
      return FileChannel.open(file, WRITE);
    }
  }

  void append(ByteBuffer bytes) throws IOException {
    size += bytes.remaining();
    while (bytes.hasRemaining()) {
      int length = Math.min(bytes.remaining(), chunk.remaining());
      chunk.put(bytes.slice(bytes.position(), length));
      bytes.position(bytes.position() + length);
      if (!chunk.hasRemaining()) {
        writeChunk();
      }
    }
  }

  private void writeChunk() throws IOException {
    for (chunk.clear(); chunk.hasRemaining(); ) {
      out.write(chunk);
    }
    chunk.clear();
  }

  @Override
  public void close() throws IOException {
    try (out) {
      writeChunk();
      out.truncate(size);
    }
  }
}
