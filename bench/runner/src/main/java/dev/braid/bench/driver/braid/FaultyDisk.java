package dev.braid.bench.driver.braid;

import dev.braid.bench.history.Time;
import dev.braid.protocol.port.Disk;
import dev.braid.protocol.port.Files;
import dev.braid.protocol.port.Folder;
import dev.braid.protocol.port.Loop;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.Function;

/** A real disk that can be made slow or full, by holding up its folders' queues. */
final class FaultyDisk implements Disk {
  private static final long SLOW_SYNC = 200 * Time.MILLISECOND;
  private static final long FULL_RETRY = 20 * Time.MILLISECOND;

  private final Disk real;
  private final Loop loop;
  private final Impairments impairments;

  FaultyDisk(Disk real, Loop loop, Impairments impairments) {
    this.real = real;
    this.loop = loop;
    this.impairments = impairments;
  }

  @Override
  public List<String> folders() {
    return real.folders();
  }

  @Override
  public Folder open(String folder) {
    return new HeldFolder(real.open(folder));
  }

  @Override
  public long freeBytes() {
    return impairments.hasFullDisk() ? 0 : real.freeBytes();
  }

  private final class HeldFolder implements Folder {
    private final Folder folder;

    /**
     * Changes that wait behind a stalled one. The node bounds them, as it would for a real stall.
     */
    private final Queue<Runnable> held = new ArrayDeque<>();

    HeldFolder(Folder folder) {
      this.folder = folder;
    }

    @Override
    public void write(String file, long at, byte[] bytes) {
      submit(() -> folder.write(file, at, bytes), impairments.hasFullDisk() ? FULL_RETRY : 0);
    }

    @Override
    public void truncate(String file, long size) {
      submitSyncing(() -> folder.truncate(file, size));
    }

    @Override
    public void rename(String from, String to) {
      submitSyncing(() -> folder.rename(from, to));
    }

    @Override
    public void delete(String file) {
      submitSyncing(() -> folder.delete(file));
    }

    @Override
    public void evict(String file, long from, long to) {
      folder.evict(file, from, to);
    }

    @Override
    public void sync(Runnable done) {
      submitSyncing(() -> folder.sync(done));
    }

    @Override
    public <T> void read(Function<Files, T> task, Consumer<T> done) {
      folder.read(task, done);
    }

    @Override
    public void close(boolean remove) {
      submit(() -> folder.close(remove), 0);
    }

    private void submitSyncing(Runnable change) {
      submit(change, impairments.hasSlowDisk() ? SLOW_SYNC : 0);
    }

    private void submit(Runnable change, long stall) {
      if (held.isEmpty() && stall == 0) {
        change.run();
        return;
      } else if (held.isEmpty()) {
        loop.schedule(stall, this::release);
      }
      held.add(change);
    }

    /** All that gathered behind a slow sync goes in the next one, as on a real disk. */
    private void release() {
      if (impairments.hasFullDisk()) {
        loop.schedule(FULL_RETRY, this::release);
        return;
      }
      while (!held.isEmpty()) {
        held.remove().run();
      }
    }
  }
}
