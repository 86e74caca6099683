package dev.braid.gateway.kafka;

import dev.braid.gateway.MemoryAccount;
import dev.braid.gateway.RecordFinder.Doubt;
import dev.braid.protocol.model.MessageId;
import dev.braid.protocol.port.Clock;
import dev.braid.protocol.port.Loop;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * One principal's searches for retried records, on all of a node's threads. Any thread may use it.
 *
 * <p>A client whose timeout is shorter than a search hangs up, and retries on a new connection. So
 * a search outlives its connection, a retry joins it, and a record that is found is remembered. One
 * that is not found is forgotten at once, since the next search may find it.
 */
final class SharedSearches {
  /** From a search's start. It is twice the default request timeout of Kafka's Java client. */
  static final long KEEP_NANOS = 60 * Clock.SECOND;

  private static final long SWEEP_NANOS = Clock.SECOND;

  /** For a search with its key, and for a waiter apart from its record. */
  private static final int ENTRY_BYTES = 384;

  /** Searches are kept in one part in so many of the principal's memory. The rest is for writes. */
  private static final int MEMORY_PARTS = 4;

  private record Key(String topic, MessageId id, long position) {}

  private record Waiter(Doubt doubt, Loop loop) {
    long bytes() {
      return (long) ENTRY_BYTES + doubt.recordBytes();
    }

    void answer(boolean isFound) {
      loop.execute(isFound ? doubt::onFound : doubt::onNotFound);
    }
  }

  private final MemoryAccount memory;
  private final Map<Key, Search> searches = new HashMap<>();
  private boolean isSweepDue;

  SharedSearches(MemoryAccount memory) {
    this.memory = memory;
  }

  /**
   * If there is no room to keep another search, this one ends with its connection.
   *
   * @param doubt is answered on the loop, but any thread may ask whether it is abandoned
   * @param loop the calling thread's
   * @param finder starts a search on that loop
   */
  synchronized void find(String topic, Doubt doubt, Loop loop, Consumer<Doubt> finder) {
    Key key = new Key(topic, doubt.id(), doubt.position());
    Search search = searches.get(key);
    if (search != null) {
      search.join(new Waiter(doubt, loop));
    } else if ((searches.size() + 1L) * ENTRY_BYTES > memory.limitBytes() / MEMORY_PARTS) {
      finder.accept(doubt);
    } else {
      search = new Search(key, loop.nanos());
      searches.put(key, search);
      memory.charge(ENTRY_BYTES);
      search.join(new Waiter(doubt, loop));
      finder.accept(search);
      sweepLater(loop);
    }
  }

  private void sweepLater(Loop loop) {
    if (!isSweepDue && !searches.isEmpty()) {
      isSweepDue = true;
      loop.schedule(SWEEP_NANOS, () -> sweep(loop));
    }
  }

  private synchronized void sweep(Loop loop) {
    long now = loop.nanos();
    searches.values().stream()
        .filter(it -> now - it.startedAt >= KEEP_NANOS)
        .toList()
        .forEach(Search::forget);
    searches.values().forEach(Search::dropAbandonedWaiters);
    isSweepDue = false;
    sweepLater(loop);
  }

  private final class Search implements Doubt {
    private final Key key;
    private final long startedAt;
    private final List<Waiter> waiters = new ArrayList<>(1);
    private boolean isFound;
    private volatile boolean isForgotten;

    Search(Key key, long startedAt) {
      this.key = key;
      this.startedAt = startedAt;
    }

    void join(Waiter waiter) {
      if (isFound) {
        waiter.answer(true);
      } else {
        waiters.add(waiter);
        memory.charge(waiter.bytes());
      }
    }

    void dropAbandonedWaiters() {
      if (!waiters.isEmpty()) {
        long before = waitingBytes();
        waiters.removeIf(it -> it.doubt().isAbandoned());
        memory.release(before - waitingBytes());
      }
    }

    private long waitingBytes() {
      return waiters.stream().mapToLong(Waiter::bytes).sum();
    }

    private void answerWaiters() {
      memory.release(waitingBytes());
      waiters.forEach(it -> it.answer(isFound));
      waiters.clear();
    }

    void forget() {
      if (searches.remove(key, this)) {
        isForgotten = true;
        memory.release(ENTRY_BYTES);
        answerWaiters();
      }
    }

    @Override
    public MessageId id() {
      return key.id();
    }

    @Override
    public long position() {
      return key.position();
    }

    /** Only its waiters hold the record. */
    @Override
    public int recordBytes() {
      return 0;
    }

    @Override
    public boolean isAbandoned() {
      return isForgotten;
    }

    @Override
    public void onFound() {
      synchronized (SharedSearches.this) {
        isFound = true;
        answerWaiters();
      }
    }

    @Override
    public void onNotFound() {
      synchronized (SharedSearches.this) {
        forget();
      }
    }
  }
}
