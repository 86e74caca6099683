package dev.braid.archive.mirror;

import dev.braid.client.Admin;
import dev.braid.client.BraidException;
import dev.braid.history.Span;
import dev.braid.protocol.model.Page;
import dev.braid.protocol.model.Records;
import dev.braid.protocol.wire.Problem;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;

/**
 * Finds a group's exact place between two samples, by reading the messages at both sites.
 *
 * @param beforeRead may throw, to end the search
 */
record OwedSearch(Admin source, Admin standby, Runnable beforeRead) {
  /** The most offsets that one search reads at each site. */
  private static final long MOST_OFFSETS = 1_000_000;

  /** The first read is short, since its first message may be all that is wanted. */
  private static final long FIRST_OFFSETS = 64;

  /** An offset of the standby's lane, below which none of the doubt's messages is owed. */
  long firstOwed(Placement.Doubt doubt) {
    Span within = doubt.standby();
    if (doubt.owed().isEmpty()
        || doubt.owed().stream().mapToLong(it -> it.to() - it.from()).sum() > MOST_OFFSETS) {
      return within.from();
    }
    // It is usually in its place already, which the first message at each site shows.
    LongPredicate isFirstOwed = owedOf(doubt, false);
    AtomicBoolean inPlace = new AtomicBoolean();
    long next =
        firstIn(
            standby,
            within,
            digest -> {
              inPlace.set(isFirstOwed.test(digest));
              return true;
            });
    return inPlace.get() ? next : firstIn(standby, within, owedOf(doubt, true));
  }

  /** Whether each message of a span of the source is in one of these spans of the standby. */
  boolean findsAll(Span wanted, List<Span> kept) {
    LongStream.Builder digests = LongStream.builder();
    anyIn(
        source,
        wanted,
        digest -> {
          digests.add(digest);
          return false;
        });
    long[] sorted = digests.build().sorted().distinct().toArray();
    BitSet missing = new BitSet();
    missing.set(0, sorted.length);
    LongPredicate isLast =
        digest -> {
          int at = Arrays.binarySearch(sorted, digest);
          if (at >= 0) {
            missing.clear(at);
          }
          return missing.isEmpty();
        };
    return missing.isEmpty()
        || kept.stream()
            .filter(it -> it.range().overlaps(wanted.range()))
            .map(
                it -> new Span(it.lane(), it.range().intersect(wanted.range()), it.from(), it.to()))
            .anyMatch(it -> anyIn(standby, it, isLast));
  }

  private boolean anyIn(Admin site, Span span, LongPredicate test) {
    for (long from = span.from(); from < span.to(); from += MOST_OFFSETS) {
      long to = Math.min(span.to(), from + MOST_OFFSETS);
      if (firstIn(site, new Span(span.lane(), span.range(), from, to), test) < to) {
        return true;
      }
    }
    return false;
  }

  /** Knows all the owed messages, or only the first of each span. */
  private LongPredicate owedOf(Placement.Doubt doubt, boolean all) {
    LongStream.Builder digests = LongStream.builder();
    for (Span span : doubt.owed()) {
      firstIn(
          source,
          span,
          digest -> {
            digests.add(digest);
            return !all;
          });
    }
    long[] owed = digests.build().sorted().toArray();
    return digest -> Arrays.binarySearch(owed, digest) >= 0;
  }

  /** The offset of the first message whose digest passes the test, or else of the first unread. */
  private long firstIn(Admin site, Span span, LongPredicate test) {
    long to = Math.min(span.to(), span.from() + MOST_OFFSETS);
    for (long from = span.from(); from < to; ) {
      beforeRead.run();
      Page page =
          site.searchLane(
              span.lane(),
              span.range(),
              from,
              from == span.from() ? Math.min(to, from + FIRST_OFFSETS) : to);
      if (page.to() <= from) {
        throw new BraidException(
            new Problem(Problem.Code.UNAVAILABLE, "a deposed leader answered for " + span));
      }
      for (Page.Reader reader = new Page.Reader(page); reader.hasNext(); ) {
        Page.Item item = reader.nextItem();
        if (test.test(digestOf(item.record()))) {
          return item.offset();
        }
      }
      from = page.to();
    }
    return to;
  }

  /** If two records share one, a group only gets some messages again. */
  private static long digestOf(byte[] record) {
    return ((long) Records.checksum(record, 0) << Integer.SIZE)
        + Records.producer(record, 0)
        + Records.counter(record, 0, record.length);
  }
}
