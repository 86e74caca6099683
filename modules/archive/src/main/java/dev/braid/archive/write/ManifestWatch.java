package dev.braid.archive.write;

import dev.braid.archive.format.Archive;
import dev.braid.archive.format.DataObject;
import dev.braid.archive.format.Manifest;
import dev.braid.archive.store.Store;
import dev.braid.archive.store.StoreException;
import dev.braid.history.Offsets;
import java.time.Duration;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.locks.LockSupport;

/**
 * Follows the manifests in a copier's own store, to learn when they have its objects. Only then may
 * it report progress. See journal/progress-follows-the-manifest.md.
 */
final class ManifestWatch {
  private static final Duration POLL = Duration.ofMillis(40);

  /** Long enough for a keeper whose store hangs to give way to another. */
  private static final Duration PATIENCE = Store.TIMEOUT.plusSeconds(15);

  private final Archive archive;
  private final Queue<String> awaited = new ConcurrentLinkedQueue<>();
  private final Map<String, DataObject> unlisted = new ConcurrentHashMap<>();
  private volatile Manifest last;

  ManifestWatch(Archive archive, Manifest newest) {
    this.archive = archive;
    this.last = newest;
  }

  /** The next attempt finds out whether the archive can go on from what the store has now. */
  static void requireStillIn(Archive archive, Manifest manifest) {
    if (!archive.stillHas(manifest)) {
      throw new StoreException(
          archive
              + " no longer has manifest "
              + manifest.number()
              + ": it has gone back, or is another",
          null);
    }
  }

  long newest() {
    return last.number();
  }

  /** Before the object's receipt is sent. */
  void expect(DataObject object) {
    unlisted.put(object.name(), object);
    awaited.add(object.name());
  }

  /** Returns once a manifest has the next of the expected objects. */
  void awaitNext() {
    String name = awaited.remove();
    long began = System.nanoTime();
    while (unlisted.containsKey(name)) {
      if (System.nanoTime() - began > PATIENCE.toNanos()
          || Thread.currentThread().isInterrupted()) {
        throw new StoreException(
            "no keeper has put " + name + " in a manifest of " + archive, null);
      } else if (!advance()) {
        LockSupport.parkNanos(POLL.toNanos());
      }
    }
  }

  /** So that a copier which has been idle has few manifests to read. */
  void catchUp() {
    while (advance()) {}
  }

  private synchronized boolean advance() {
    if (!archive.hasManifest(last.number() + 1)) {
      return false;
    }
    Manifest next = archive.manifest(last.number() + 1);
    requireStillIn(archive, last);
    Offsets archived = Offsets.of(next.archived());
    for (DataObject listed : next.objects()) {
      DataObject own = unlisted.get(listed.name());
      if (own != null && archived.ahead(own.spans()).isEmpty()) {
        archive.sync(next);
        unlisted.remove(own.name());
      }
    }
    last = next;
    return true;
  }
}
