package dev.braid.log;

import dev.braid.protocol.port.Disk;
import dev.braid.protocol.port.Files;
import dev.braid.protocol.port.Folder;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * A disk whose free space leaves out the writes that have yet to be synced. A slow disk may have
 * megabytes of them queued, for several logs, each of which would spend the same space again.
 */
public final class CountingDisk implements Disk {
  private final Disk disk;
  private final AtomicLong unsyncedBytes;

  public CountingDisk(Disk disk) {
    this(disk, new AtomicLong());
  }

  private CountingDisk(Disk disk, AtomicLong unsyncedBytes) {
    this.disk = disk;
    this.unsyncedBytes = unsyncedBytes;
  }

  /** For another loop, which reaches the same disk through that port. They share one count. */
  public CountingDisk beside(Disk other) {
    return new CountingDisk(other, unsyncedBytes);
  }

  @Override
  public List<String> folders() {
    return disk.folders();
  }

  @Override
  public Folder open(String folder) {
    return new CountingFolder(disk.open(folder));
  }

  @Override
  public long freeBytes() {
    return Math.max(0, disk.freeBytes() - unsyncedBytes.get());
  }

  private final class CountingFolder implements Folder {
    private final Folder folder;
    private long written;
    private long asked;
    private long synced;

    CountingFolder(Folder folder) {
      this.folder = folder;
    }

    @Override
    public void write(String file, long at, byte[] bytes) {
      written += bytes.length;
      unsyncedBytes.addAndGet(bytes.length);
      folder.write(file, at, bytes);
    }

    @Override
    public void sync(Runnable done) {
      long upTo = written;
      asked = upTo;
      folder.sync(
          () -> {
            forget(upTo);
            done.run();
          });
    }

    private void forget(long upTo) {
      if (upTo > synced) {
        unsyncedBytes.addAndGet(synced - upTo);
        synced = upTo;
      }
    }

    @Override
    public void close(boolean remove) {
      forget(written);
      folder.close(remove);
    }

    @Override
    public void truncate(String file, long size) {
      folder.truncate(file, size);
    }

    @Override
    public void rename(String from, String to) {
      folder.rename(from, to);
    }

    /** A draft that is given up is deleted, and nobody else may ever ask for a sync. */
    @Override
    public void delete(String file) {
      folder.delete(file);
      if (written > asked) {
        sync(() -> {});
      }
    }

    @Override
    public void evict(String file, long from, long to) {
      folder.evict(file, from, to);
    }

    @Override
    public <T> void read(Function<Files, T> task, Consumer<T> done) {
      folder.read(task, done);
    }
  }
}
