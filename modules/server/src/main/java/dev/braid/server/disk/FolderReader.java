package dev.braid.server.disk;

import dev.braid.protocol.port.Files;
import dev.braid.server.disk.OpenFiles.Handle;
import dev.braid.server.memory.Kernel;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;

/**
 * The files as one task sees them. When its small reads come close together, as a slice's do, one
 * system call serves many of them.
 */
final class FolderReader implements Files, AutoCloseable {
  private static final int WINDOW_BYTES = 64 << 10;

  /** Copying this much costs about as much as a system call. */
  private static final int NEAR_BYTES = 8 << 10;

  /** The JDK reads through a buffer that each thread keeps, as large as its largest read. */
  private static final int BYTES_PER_CALL = 1 << 20;

  private static final ThreadLocal<ByteBuffer> WINDOWS =
      ThreadLocal.withInitial(() -> ByteBuffer.allocateDirect(WINDOW_BYTES));

  private final Path folder;
  private final FileDisk disk;
  private final DeviceReader device;
  private final ByteBuffer window = WINDOWS.get().limit(0);
  private long windowAt;
  private long lastEnd;
  private String name;
  private Handle handle;

  FolderReader(Path folder, FileDisk disk) {
    this.folder = folder;
    this.disk = disk;
    this.device = new DeviceReader(folder, this);
  }

  @Override
  public List<String> list() {
    try {
      return Folders.names(folder);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public long size(String file) {
    try {
      return open(file).channel.size();
    } catch (NoSuchFileException missing) {
      return -1;
    } catch (IOException unopenable) {
      return UNOPENABLE;
    }
  }

  @Override
  public boolean read(String file, long at, byte[] into, int from, int length) {
    try {
      open(file);
      boolean near = at >= lastEnd && at + length - lastEnd <= NEAR_BYTES;
      lastEnd = at + length;
      if (near && !isInWindow(at, length)) {
        moveWindow(at);
      }
      if (isInWindow(at, length)) {
        window.get((int) (at - windowAt), into, from, length);
        return true;
      }
      return at >= 0 && readFully(at, into, from, length);
    } catch (IOException unreadable) {
      return false;
    }
  }

  @Override
  public void expectJumps(String file) {
    try {
      open(file).stopReadingAhead();
    } catch (IOException unreadable) {
      // The read will say so.
    }
  }

  @Override
  public Files uncached() {
    return device;
  }

  @Override
  public void settle(String file) {
    try {
      close();
      disk.openFiles.evict(folder.resolve(file)); // What was kept open may have lost its name.
      if (size(file) == UNOPENABLE) {
        return;
      }
      open(file).channel.force(false);
      Folders.sync(folder);
      Kernel.evict(folder.resolve(file), 0, Long.MAX_VALUE);
      window.limit(0);
    } catch (NoSuchFileException missing) {
      // There is nothing to lose.
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void close() {
    try (device) {
      if (handle != null) {
        handle.close();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } finally {
      handle = null;
      name = null;
    }
  }

  private Handle open(String file) throws IOException {
    if (!file.equals(name)) {
      close();
      window.limit(0);
      lastEnd = Long.MAX_VALUE;
      handle = disk.openFiles.open(folder.resolve(file), false);
      name = file;
    }
    return handle;
  }

  private boolean isInWindow(long at, int length) {
    return at >= windowAt && at + length <= windowAt + window.limit();
  }

  private void moveWindow(long at) {
    windowAt = at;
    try {
      handle.channel.read(window.clear(), at);
      window.flip();
    } catch (IOException perhapsFurtherOn) {
      window.limit(0);
    }
  }

  private boolean readFully(long at, byte[] into, int from, int length) throws IOException {
    for (int done = 0; done < length; ) {
      int wanted = Math.min(length - done, BYTES_PER_CALL);
      int count = handle.channel.read(ByteBuffer.wrap(into, from + done, wanted), at + done);
      if (count < 0) {
        return false;
      }
      done += count;
    }
    return true;
  }
}
