package dev.braid.server.disk;

import static java.nio.file.Files.getFileStore;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import com.sun.nio.file.ExtendedOpenOption;
import dev.braid.protocol.port.Files;
import dev.braid.server.memory.Kernel;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;

/**
 * The files as one task finds them on the device. A kept handle would still read a file that has
 * been deleted, and the page cache would hide a block that has gone bad.
 */
final class DeviceReader implements Files, AutoCloseable {
  private static final int LARGEST_BLOCK_BYTES = 64 << 10;
  private static final int BYTES_PER_CALL = 256 << 10;

  /** The page cache drops only whole folios, which may be so large. */
  private static final int FOLIO_BYTES = 2 << 20;

  private static final ThreadLocal<ByteBuffer> BUFFERS =
      ThreadLocal.withInitial(
          () ->
              ByteBuffer.allocateDirect(BYTES_PER_CALL + LARGEST_BLOCK_BYTES)
                  .alignedSlice(LARGEST_BLOCK_BYTES));

  private final Path folder;
  private final Files cached;
  private String name;
  private FileChannel channel;

  /** What the open file's direct reads are aligned to; or 1, if it has none. */
  private int blockBytes;

  DeviceReader(Path folder, Files cached) {
    this.folder = folder;
    this.cached = cached;
  }

  @Override
  public List<String> list() {
    return cached.list();
  }

  @Override
  public void settle(String file) {
    cached.settle(file);
  }

  @Override
  public long size(String file) {
    try {
      return open(file).size();
    } catch (NoSuchFileException missing) {
      return -1;
    } catch (IOException unopenable) {
      return UNOPENABLE;
    }
  }

  @Override
  public boolean read(String file, long at, byte[] into, int from, int length) {
    ByteBuffer blocks = BUFFERS.get();
    try {
      FileChannel source = open(file);
      if (blockBytes == 1) {
        long end = Math.ceilDiv(at + length, FOLIO_BYTES) * FOLIO_BYTES;
        Kernel.evict(folder.resolve(file), at - at % FOLIO_BYTES, end);
      }
      for (int done = 0; done < length; ) {
        int skipped = (int) ((at + done) % blockBytes);
        int wanted = Math.min(length - done, BYTES_PER_CALL - skipped);
        blocks.clear().limit(Math.ceilDiv(skipped + wanted, blockBytes) * blockBytes);
        int count = Math.min(wanted, source.read(blocks, at + done - skipped) - skipped);
        if (count <= 0) {
          return false;
        }
        blocks.get(skipped, into, from + done, count);
        done += count;
      }
      return true;
    } catch (IOException unreadable) {
      return false;
    }
  }

  private FileChannel open(String file) throws IOException {
    if (!file.equals(name)) {
      close();
      Path path = folder.resolve(file);
      channel = Shortage.waitOut(path, () -> openUncached(path));
      name = file;
    }
    return channel;
  }

  /** For writing too, as a restart would open it. */
  private FileChannel openUncached(Path file) throws IOException {
    try {
      long block = Kernel.readsDirectly(file) ? getFileStore(file).getBlockSize() : 1;
      if (block > 1 && LARGEST_BLOCK_BYTES % block == 0) {
        blockBytes = (int) block;
        return FileChannel.open(file, READ, WRITE, ExtendedOpenOption.DIRECT);
      }
    } catch (IOException | UnsupportedOperationException refused) {
      // The JDK must find the mount, which says nothing of the file.
    }
    blockBytes = 1;
    FileChannel buffered = FileChannel.open(file, READ, WRITE);
    Kernel.stopReadingAhead(buffered);
    return buffered;
  }

  @Override
  public void close() throws IOException {
    name = null;
    if (channel != null) {
      channel.close();
    }
  }
}
