package dev.braid.sim.world;

import static dev.braid.protocol.Invariant.check;

import dev.braid.protocol.codec.Checksum;
import dev.braid.protocol.port.Clock;
import dev.braid.protocol.port.Files;
import dev.braid.protocol.port.Folder;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;

/** One process's queue of changes to a folder. What is still queued when it ends never happens. */
final class SimFolder implements Folder, Files {
  private static final long RETRY_NANOS = 50 * Clock.MILLISECOND;

  /** One step of the queue. The attempt returns false if it must be made again. */
  private record Change(boolean slow, BooleanSupplier attempt) {}

  private final World world;
  private final SimDisk disk;
  private final SimProcess process;
  private final String name;
  private final Dice dice;
  private final Queue<Change> queue = new ArrayDeque<>();
  private final Set<SimFile> written = new LinkedHashSet<>();
  private final List<Runnable> waiting = new ArrayList<>();
  private boolean working;
  private boolean closed;

  SimFolder(World world, SimDisk disk, SimProcess process, String name, Dice dice) {
    this.world = world;
    this.disk = disk;
    this.process = process;
    this.name = name;
    this.dice = dice;
  }

  @Override
  public void write(String file, long at, byte[] bytes) {
    int checksum = Checksum.of(bytes, 0, bytes.length);
    world.record(checksum + at);
    enqueue(
        false,
        () -> {
          check(checksum == Checksum.of(bytes, 0, bytes.length), "queued bytes were changed");
          SimFile target = disk.files(name).computeIfAbsent(file, missing -> new SimFile());
          if (!disk.allot(Math.max(0, at + bytes.length - target.size()))) {
            return false;
          }
          target.write(Math.toIntExact(at), bytes);
          written.add(target);
          return true;
        });
  }

  @Override
  public void truncate(String file, long size) {
    barrier(
        file,
        files -> {
          SimFile target = files.get(file);
          int kept = (int) Math.min(size, target.size());
          disk.allot(kept - target.size());
          disk.sync(List.of(target));
          target.truncate(kept);
        });
  }

  @Override
  public void rename(String from, String to) {
    barrier(
        from,
        files -> {
          SimFile moved = files.remove(from);
          SimFile replaced = files.put(to, moved);
          disk.allot(replaced == null ? 0 : -replaced.size());
        });
  }

  @Override
  public void delete(String file) {
    barrier(file, files -> disk.allot(-files.remove(file).size()));
  }

  private void barrier(String file, Consumer<Map<String, SimFile>> change) {
    enqueue(true, this::flush);
    enqueue(
        false,
        () -> {
          if (disk.filesIfAny(name).containsKey(file)) {
            change.accept(disk.files(name));
          }
          return true;
        });
  }

  /** Syncs that are asked for while the queue is busy share one flush, as on a real disk. */
  @Override
  public void sync(Runnable done) {
    check(!closed, "the folder is closed");
    waiting.add(done);
    workLater();
  }

  private void enqueueSync() {
    List<Runnable> covered = List.copyOf(waiting);
    waiting.clear();
    queue.add(
        new Change(
            true,
            () -> {
              if (flush()) {
                covered.forEach(process::execute);
              }
              return true;
            }));
  }

  private boolean flush() {
    boolean synced = written.isEmpty() || disk.sync(written);
    written.clear();
    return synced;
  }

  @Override
  public void close(boolean remove) {
    if (!waiting.isEmpty()) {
      enqueueSync();
    }
    if (remove) {
      enqueue(
          true,
          () -> {
            Map<String, SimFile> files = disk.filesIfAny(name);
            if (files.size() > 1) { // File by file, so that a crash can leave any part.
              disk.allot(-files.remove(dice.pick(list())).size());
              return false;
            }
            disk.remove(name);
            return true;
          });
    }
    closed = true;
  }

  private void enqueue(boolean slow, BooleanSupplier attempt) {
    check(!closed, "the folder is closed");
    queue.add(new Change(slow, attempt));
    workLater();
  }

  private void workLater() {
    if (working || !process.isAlive()) {
      return;
    } else if (queue.isEmpty() && !waiting.isEmpty()) {
      enqueueSync();
    }
    if (!queue.isEmpty()) {
      working = true;
      boolean slow = queue.element().slow && !written.isEmpty();
      world.after(disk.drawSyncNanos(dice, slow ? 1 : 16), this::work);
    }
  }

  private void work() {
    if (!process.isAlive()) {
      return;
    } else if (!waiting.isEmpty() && queue.stream().noneMatch(Change::slow)) {
      enqueueSync();
    }
    Change next = queue.element();
    boolean frozen = process.isPaused() || disk.isStalled();
    if (frozen || !next.attempt.getAsBoolean()) {
      boolean soon = next.slow && !frozen;
      world.after(soon ? disk.syncNanos() / 16 : RETRY_NANOS, this::work);
      return;
    }
    queue.remove();
    working = false;
    workLater();
  }

  @Override
  public <T> void read(Function<Files, T> task, Consumer<T> done) {
    Runnable reading =
        () -> {
          T result = task.apply(this);
          world.after(disk.beginRead(dice), () -> process.deliver(() -> done.accept(result)));
        };
    world.after(dice.around(disk.syncNanos() / 8), () -> process.deliver(reading));
  }

  @Override
  public List<String> list() {
    return List.copyOf(disk.filesIfAny(name).keySet());
  }

  @Override
  public long size(String file) {
    SimFile found = disk.filesIfAny(name).get(file);
    return found == null ? -1 : found.size();
  }

  @Override
  public boolean read(String file, long at, byte[] into, int from, int length) {
    SimFile found = disk.filesIfAny(name).get(file);
    disk.countRead(length);
    return found != null && found.read(at, into, from, length);
  }

  @Override
  public void settle(String file) {
    SimFile found = disk.filesIfAny(name).get(file);
    if (found != null && process.isAlive() && disk.sync(List.of(found))) {
      found.dropCache();
    }
  }
}
