package dev.braid.server.disk;

import dev.braid.protocol.port.Files;
import dev.braid.protocol.port.Folder;
import dev.braid.server.memory.Kernel;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Consumer;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A queue of changes with a thread of its own. All that gathers during one sync is written together
 * and shares the next.
 */
final class FolderQueue implements Folder {
  private static final Logger LOG = LoggerFactory.getLogger(FolderQueue.class);
  private static final Duration END_WAIT = Duration.ofSeconds(10);
  private static final Duration SLOW_SYNC = Duration.ofMillis(40);
  private static final Duration WARN_EVERY = Duration.ofSeconds(5);

  private sealed interface Change {}

  private record Write(String file, long at, byte[] bytes) implements Change {}

  private record Truncate(String file, long size) implements Change {}

  private record Rename(String from, String to) implements Change {}

  private record Delete(String file) implements Change {}

  private record Sync(Runnable done) implements Change {}

  private record End(boolean remove) implements Change {}

  private final FileDisk disk;
  private final FolderLife life;
  private final Executor loop;
  private final Thread thread;

  /** Unbounded here, since the loop must not block. Each log limits how much it has unsynced. */
  private final BlockingQueue<Change> changes = new LinkedBlockingQueue<>();

  private long warnedAt = System.nanoTime() - WARN_EVERY.toNanos();

  FolderQueue(FileDisk disk, FolderLife life, Executor loop) {
    this.loop = loop;
    this.disk = disk;
    this.life = life;
    String name = "braid-write-" + life.path.getFileName();
    this.thread = Thread.ofPlatform().name(name).daemon().unstarted(this::run);
  }

  void start() {
    thread.start();
  }

  boolean awaitEnd() {
    try {
      return thread.join(END_WAIT);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      return false;
    }
  }

  @Override
  public void write(String file, long at, byte[] bytes) {
    changes.add(new Write(file, at, bytes));
  }

  @Override
  public void truncate(String file, long size) {
    changes.add(new Truncate(file, size));
  }

  @Override
  public void rename(String from, String to) {
    changes.add(new Rename(from, to));
  }

  @Override
  public void delete(String file) {
    changes.add(new Delete(file));
  }

  /** Not in the queue, where a sync would wait for it. */
  @Override
  public void evict(String file, long from, long to) {
    disk.offLoop(() -> Kernel.evict(life.path.resolve(file), from, to));
  }

  @Override
  public void sync(Runnable done) {
    changes.add(new Sync(done));
  }

  @Override
  public void close(boolean remove) {
    if (remove) {
      life.doom();
    }
    changes.add(new End(remove));
  }

  @Override
  public <T> void read(Function<Files, T> task, Consumer<T> done) {
    disk.offLoop(
        () -> {
          life.awaitName();
          try (FolderReader files = new FolderReader(life.path, disk)) {
            T result = task.apply(files);
            onLoop(() -> done.accept(result));
          }
        });
  }

  private void onLoop(Runnable task) {
    if (!disk.isClosed()) {
      loop.execute(task);
    }
  }

  private void run() {
    try (FolderWriter writer = new FolderWriter(life.path, disk.openFiles)) {
      life.create();
      End end = null;
      while (end == null) {
        List<Change> batch = new ArrayList<>();
        batch.add(changes.take());
        changes.drainTo(batch);
        end = carryOut(batch, writer);
      }
      if (end.remove()) {
        life.remove(disk.openFiles, disk::isClosed);
      }
    } catch (NoSuchFileException missing) {
      if (!life.isDoomed()) { // Or else another queue has removed the folder, as it was told.
        disk.fail(missing);
      }
    } catch (Throwable failure) {
      disk.fail(failure);
    } finally {
      disk.ended(this);
    }
  }

  /** Returns the end of the queue, if the batch holds it. */
  private End carryOut(List<Change> batch, FolderWriter writer) throws IOException {
    long syncs = batch.stream().filter(Sync.class::isInstance).count();
    List<Runnable> waiting = new ArrayList<>();
    for (Change change : batch) {
      if (life.isGone()) {
        return new End(false);
      }
      if (!(change instanceof Write || change instanceof Sync)) {
        commit(writer, waiting);
      }
      switch (change) {
        case Write(String file, long at, byte[] bytes) -> {
          writer.write(file, at, bytes);
          disk.writtenBytes.add(bytes.length);
        }
        case Truncate(String file, long size) -> writer.truncate(file, size);
        case Rename(String from, String to) -> writer.rename(from, to);
        case Delete(String file) -> writer.delete(file);

        case Sync(Runnable done) -> {
          waiting.add(done);
          if (--syncs == 0) {
            commit(writer, waiting);
          }
        }
        case End end -> {
          return end;
        }
      }
    }
    writer.flush();
    return null;
  }

  private void commit(FolderWriter writer, List<Runnable> waiting) throws IOException {
    writer.flush(); // Untimed, since it may wait for space, which has a warning of its own.
    long began = System.nanoTime();
    writer.sync();
    waiting.forEach(this::onLoop);
    waiting.clear();
    warnIfSlow(began, System.nanoTime());
  }

  /** A percentile hides the one sync that explains a bad second. */
  private void warnIfSlow(long began, long ended) {
    if (ended - began > SLOW_SYNC.toNanos() && ended - warnedAt > WARN_EVERY.toNanos()) {
      warnedAt = ended;
      LOG.warn(
          "a sync of {} took {} ms",
          life.path.getFileName(),
          Duration.ofNanos(ended - began).toMillis());
    }
  }
}
