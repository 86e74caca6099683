package dev.braid.broker.relay;

import dev.braid.broker.cluster.PeerMessage.Relayed.FromClient;
import dev.braid.protocol.codec.MalformedException;
import dev.braid.protocol.model.Position;
import dev.braid.protocol.model.Records;
import dev.braid.protocol.port.Clock;
import dev.braid.protocol.wire.AppendsReader;
import dev.braid.protocol.wire.Request;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;

/**
 * The requests that wait for room in a {@link RelayWindow}. When one key makes most of a backlog,
 * other keys overtake it: in a split, its crowd only waits to be refused. One client's requests
 * keep their order. See journal/split-news.md.
 *
 * <p>When the queue is long it turns the youngest sends away first. If it refused whichever came
 * next, some would lose again and again. See journal/fair-senders.md.
 */
final class RelayQueue {
  /** Less than this leaves within a tick, and is not worth reading. */
  private static final int BACKLOG_WEIGHT = 16 << 10;

  /** A key floods once it is this many requests ahead of all others together. */
  private static final int FLOOD_LEAD = 8;

  private static final int GREATEST_LEAD = 64;

  /** Deferred requests have one turn in so many, however many others wait. */
  private static final int TURNS = 4;

  /** A new send is refused once others of its kind have waited this long. */
  private static final long SHORTEST_WAIT_NANOS = Clock.SECOND;

  /** An older one is allowed more, by one part in this of its age. */
  private static final int AGE_SHARE = 6;

  /** Much longer, and its producer would send it again. */
  private static final long LONGEST_WAIT_NANOS = 1_500 * Clock.MILLISECOND;

  private static final long NO_KEY = -1;

  /**
   * @param key that of all its appends; or {@link #NO_KEY}
   * @param ageNanos how long the oldest of them had waited in its producer
   */
  private record Contents(long key, long ageNanos) {}

  /** Not a record, since two may be alike. */
  private static final class Waiting {
    final FromClient request;
    final long since;

    /** When it joined {@link #prompt}. */
    long promptSince;

    Waiting(FromClient request, long since) {
      this.request = request;
      this.since = since;
      this.promptSince = since;
    }
  }

  private final ArrayDeque<Waiting> prompt = new ArrayDeque<>();

  /** Each came after all that its client has in {@link #prompt}. */
  private final SequencedSet<Waiting> deferred = new LinkedHashSet<>();

  private final Map<Long, ArrayDeque<Waiting>> deferredByClient = new HashMap<>();
  private long weight;
  private long overtakers;
  private long addedAt;

  /** A majority vote, after Boyer and Moore. */
  private long leadingKey = NO_KEY;

  private int lead;

  /** A flood's wait counts only against the flood. */
  boolean admits(FromClient request, long now) {
    if (waitedNanos(now) < SHORTEST_WAIT_NANOS) {
      return true;
    }
    Contents contents = read(request);
    long waited = floods(contents.key) ? waitedNanos(now) : now - prompt.element().promptSince;
    return waited
        < Math.min(SHORTEST_WAIT_NANOS + contents.ageNanos / AGE_SHARE, LONGEST_WAIT_NANOS);
  }

  void add(FromClient request, long now) {
    addedAt = now;
    Waiting waiting = new Waiting(request, now);
    if (weight >= BACKLOG_WEIGHT && vote(read(request).key)) {
      deferred.add(waiting);
      deferredByClient.computeIfAbsent(request.client(), _ -> new ArrayDeque<>(1)).add(waiting);
    } else {
      if (!deferred.isEmpty() && ++overtakers % (TURNS - 1) == 0) {
        promote(deferred.getFirst().request.client());
      }
      while (!deferred.isEmpty() && deferredByClient.containsKey(request.client())) {
        promote(request.client());
      }
      prompt.add(waiting);
    }
    weight += RelayReceiver.weigh(request);
  }

  /** Returns whether that key floods. */
  private boolean vote(long key) {
    leadingKey = lead == 0 ? key : leadingKey;
    lead = Math.min(GREATEST_LEAD, lead + (key == leadingKey ? 1 : -1));
    return floods(key);
  }

  private boolean floods(long key) {
    return key == leadingKey && key != NO_KEY && lead >= FLOOD_LEAD;
  }

  private static Contents read(FromClient request) {
    long key = NO_KEY;
    boolean isMixed = false;
    long ageMillis = 0;
    try {
      if (Request.CODEC.decode(request.frame(), request.format()) instanceof Request.Appends it) {
        for (AppendsReader in = it.reader(); in.next(); ) {
          long position = Records.position(in.bytes(), in.recordAt(), in.recordLength());
          isMixed |= key != NO_KEY && key != Position.keyStart(position);
          ageMillis = Math.max(ageMillis, in.waitedMillis());
          key = Position.keyStart(position);
        }
      }
      return new Contents(isMixed ? NO_KEY : key, ageMillis * Clock.MILLISECOND);
    } catch (MalformedException e) {
      return new Contents(NO_KEY, 0); // The node that it is for will say so.
    }
  }

  /** Takes the client's oldest. */
  private void promote(long client) {
    ArrayDeque<Waiting> its = deferredByClient.get(client);
    deferred.remove(its.element());
    its.element().promptSince = addedAt;
    prompt.add(its.remove());
    if (its.isEmpty()) {
      deferredByClient.remove(client);
    }
  }

  /** The request that {@link #remove} will give. */
  FromClient next() {
    return prompt.element().request;
  }

  FromClient remove() {
    FromClient request = prompt.remove().request;
    weight -= RelayReceiver.weigh(request);
    if (prompt.isEmpty() && !deferred.isEmpty()) {
      promote(deferred.getFirst().request.client());
    }
    return request;
  }

  boolean isEmpty() {
    return prompt.isEmpty();
  }

  long weight() {
    return weight;
  }

  /** For how long the first of either kind has waited; 0 if there is none. */
  long waitedNanos(long now) {
    long since = prompt.isEmpty() ? now : prompt.element().since;
    return now - (deferred.isEmpty() ? since : Math.min(since, deferred.getFirst().since));
  }
}
