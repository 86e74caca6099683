package dev.braid.broker.relay;

import dev.braid.broker.cluster.PeerMessage.Relayed.FromClient;
import dev.braid.protocol.codec.MalformedException;
import dev.braid.protocol.model.Position;
import dev.braid.protocol.model.Records;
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
 */
final class RelayQueue {
  /** Less than this leaves within a tick, and is not worth reading. */
  private static final int BACKLOG_WEIGHT = 16 << 10;

  /** A key floods once it is this many requests ahead of all others together. */
  private static final int FLOOD_LEAD = 8;

  private static final int GREATEST_LEAD = 64;

  /** Deferred requests have one turn in so many, however many others wait. */
  private static final int TURNS = 4;

  private static final long NO_KEY = -1;

  /** Not a record, since two may be alike. */
  private static final class Waiting {
    final FromClient request;
    final long since;

    Waiting(FromClient request, long since) {
      this.request = request;
      this.since = since;
    }
  }

  private final ArrayDeque<Waiting> prompt = new ArrayDeque<>();

  /** Each came after all that its client has in {@link #prompt}. */
  private final SequencedSet<Waiting> deferred = new LinkedHashSet<>();

  private final Map<Long, ArrayDeque<Waiting>> deferredByClient = new HashMap<>();
  private long weight;
  private long overtakers;

  /** A majority vote, after Boyer and Moore. */
  private long leadingKey = NO_KEY;

  private int lead;

  void add(FromClient request, long now) {
    Waiting waiting = new Waiting(request, now);
    if (weight >= BACKLOG_WEIGHT && vote(onlyKeyOf(request))) {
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
    return key == leadingKey && key != NO_KEY && lead >= FLOOD_LEAD;
  }

  private static long onlyKeyOf(FromClient request) {
    long key = NO_KEY;
    try {
      if (Request.CODEC.decode(request.frame(), request.format()) instanceof Request.Appends it) {
        for (AppendsReader in = it.reader(); in.next(); ) {
          long position = Records.position(in.bytes(), in.recordAt(), in.recordLength());
          if (key != NO_KEY && key != Position.keyStart(position)) {
            return NO_KEY;
          }
          key = Position.keyStart(position);
        }
      }
      return key;
    } catch (MalformedException e) {
      return NO_KEY; // The node that it is for will say so.
    }
  }

  /** Takes the client's oldest. */
  private void promote(long client) {
    ArrayDeque<Waiting> its = deferredByClient.get(client);
    deferred.remove(its.element());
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
