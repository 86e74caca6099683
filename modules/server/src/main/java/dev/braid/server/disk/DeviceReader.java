package dev.braid.server.disk;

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
  private static final int BLOCK_BYTES = 4 << 10;
  private static final int BYTES_PER_CALL = 256 << 10;

  private static final ThreadLocal<ByteBuffer> BUFFERS =
      ThreadLocal.withInitial(
          () -> ByteBuffer.allocateDirect(BYTES_PER_CALL + BLOCK_BYTES).alignedSlice(BLOCK_BYTES));

  private final Path folder;
  private final Files cached;
  private String name;
  private FileChannel channel;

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
      for (int done = 0; done < length; ) {
        int skipped = (int) ((at + done) % BLOCK_BYTES);
        int wanted = Math.min(length - done, BYTES_PER_CALL - skipped);
        blocks.clear().limit(Math.ceilDiv(skipped + wanted, BLOCK_BYTES) * BLOCK_BYTES);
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

  /** For writing too, as a restart would open it. Some file systems take no such direct reads. */
  private static FileChannel openUncached(Path file) throws IOException {
    FileChannel direct = null;
    try {
      direct = FileChannel.open(file, READ, WRITE, ExtendedOpenOption.DIRECT);
      direct.read(BUFFERS.get().clear().limit(BLOCK_BYTES), 0);
      return direct;
    } catch (IOException | UnsupportedOperationException refused) {
      if (direct != null) {
        direct.close();
      }
      Kernel.evict(file, 0, Long.MAX_VALUE);
      return FileChannel.open(file, READ, WRITE);
    }
  }

  @Override
  public void close() throws IOException {
    name = null;
    if (channel != null) {
      channel.close();
    }
  }
}
