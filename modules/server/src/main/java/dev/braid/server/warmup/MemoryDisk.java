package dev.braid.server.warmup;

import dev.braid.protocol.port.Clock;
import dev.braid.protocol.port.Disk;
import dev.braid.protocol.port.Files;
import dev.braid.protocol.port.Folder;
import dev.braid.protocol.port.Loop;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;

/** A disk in the heap, for a few small files. It never fails. */
final class MemoryDisk implements Disk {
  private static final long DELAY_NANOS = Clock.MILLISECOND / 2;

  private final Loop loop;
  private final Map<String, MemoryFolder> folders = new TreeMap<>();

  MemoryDisk(Loop loop) {
    this.loop = loop;
  }

  @Override
  public List<String> folders() {
    return List.copyOf(folders.keySet());
  }

  @Override
  public Folder open(String name) {
    return folders.computeIfAbsent(name, MemoryFolder::new);
  }

  @Override
  public long freeBytes() {
    return 1L << 40;
  }

  private final class MemoryFolder implements Folder, Files {
    final String name;
    final Map<String, byte[]> files = new TreeMap<>();

    MemoryFolder(String name) {
      this.name = name;
    }

    @Override
    public void write(String file, long at, byte[] bytes) {
      byte[] old = files.getOrDefault(file, new byte[0]);
      byte[] next = Arrays.copyOf(old, Math.max(old.length, (int) at + bytes.length));
      System.arraycopy(bytes, 0, next, (int) at, bytes.length);
      files.put(file, next);
    }

    @Override
    public void truncate(String file, long size) {
      files.computeIfPresent(
          file, (_, old) -> Arrays.copyOf(old, Math.min(old.length, (int) size)));
    }

    @Override
    public void rename(String from, String to) {
      if (files.containsKey(from)) {
        files.put(to, files.remove(from));
      }
    }

    @Override
    public void delete(String file) {
      files.remove(file);
    }

    @Override
    public void sync(Runnable done) {
      loop.schedule(DELAY_NANOS, done);
    }

    @Override
    public <T> void read(Function<Files, T> task, Consumer<T> done) {
      loop.schedule(DELAY_NANOS, () -> done.accept(task.apply(this)));
    }

    @Override
    public void close(boolean remove) {
      if (remove) {
        folders.remove(name);
      }
    }

    @Override
    public List<String> list() {
      return List.copyOf(files.keySet());
    }

    @Override
    public long size(String file) {
      return files.containsKey(file) ? files.get(file).length : -1;
    }

    @Override
    public boolean read(String file, long at, byte[] into, int from, int length) {
      if (at + length > size(file)) {
        return false;
      }
      System.arraycopy(files.get(file), (int) at, into, from, length);
      return true;
    }

    @Override
    public void settle(String file) {}
  }
}
