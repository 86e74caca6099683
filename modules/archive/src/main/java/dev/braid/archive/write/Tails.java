package dev.braid.archive.write;

import dev.braid.protocol.model.HistoryStamp;
import dev.braid.protocol.model.HistoryStamps;
import dev.braid.protocol.model.Page;
import dev.braid.protocol.model.Range;
import dev.braid.protocol.model.SlicePages;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.SequencedMap;

/**
 * The last message of each of a copier's slices. In format 4, a copier that runs through a rollback
 * may go on from its own offsets, in another history, and this finds the places where it can have
 * done so.
 */
public final class Tails {
  /** No node restarts, and no log elects it, between two messages that are stamped so close. */
  private static final long RESTART_MILLIS = 500;

  private static final int MOST_SLICES = 20_000;

  /**
   * One part of a batch that has messages.
   *
   * @param resumed whether its slice is new, or has been sent from another offset, or has paused
   * @param beforePauses messages that the source lacks, if it went back meanwhile
   */
  public record Run(
      SlicePages part, boolean resumed, List<Fingerprint> beforePauses, Fingerprint last) {}

  private record Slice(long lane, Range range) {}

  private record Tail(long to, Fingerprint last, long logTimeMillis, boolean stamped) {}

  /** The longest unused is first. */
  private final SequencedMap<Slice, Tail> tails = new LinkedHashMap<>();

  synchronized List<Fingerprint> unstamped() {
    return tails.values().stream().filter(it -> !it.stamped).map(Tail::last).toList();
  }

  /** It must be given every batch, in order. */
  public synchronized List<Run> follow(List<SlicePages> batch) {
    return batch.stream().flatMap(it -> follow(it).stream()).toList();
  }

  private Optional<Run> follow(SlicePages part) {
    Slice slice = new Slice(part.lane(), part.range());
    Tail tail = tails.get(slice);
    boolean follows = tail != null && tail.to == part.from();
    // A worker joins no page of another history to a stamped one, so its pauses prove nothing.
    boolean stamped = part.pages().stream().allMatch(Tails::isStamped);
    boolean joined = follows && stamped && tail.stamped;
    List<Page.View> items = new ArrayList<>();
    part.forEachInPlace(items::add);
    if (items.isEmpty()) {
      if (follows) {
        remember(slice, new Tail(part.to(), tail.last, tail.logTimeMillis, joined));
      }
      return Optional.empty();
    }
    List<Fingerprint> beforePauses = new ArrayList<>();
    if (tail != null && !joined && (!follows || isPause(tail.logTimeMillis, items.getFirst()))) {
      beforePauses.add(tail.last);
    }
    for (int i = 1; !stamped && i < items.size(); i++) {
      Page.View before = items.get(i - 1);
      Page.View next = items.get(i);
      if (isPause(before.logTimeMillis(), next)
          && part.pages().stream() // One page is of one history.
              .anyMatch(it -> before.offset() < it.to() && it.to() <= next.offset())) {
        beforePauses.add(Fingerprint.of(before.copy()));
      }
    }
    Fingerprint last = Fingerprint.of(items.getLast().copy());
    remember(slice, new Tail(part.to(), last, items.getLast().logTimeMillis(), stamped));
    return Optional.of(new Run(part, !follows || !beforePauses.isEmpty(), beforePauses, last));
  }

  private void remember(Slice slice, Tail tail) {
    tails.putLast(slice, tail);
    if (tails.size() > MOST_SLICES) {
      tails.pollFirstEntry();
    }
  }

  private static boolean isStamped(Page page) {
    return HistoryStamps.at(page.history(), Math.max(0, page.from() - 1)) != HistoryStamp.UNKNOWN;
  }

  private static boolean isPause(long sinceMillis, Page.View next) {
    long millis = next.logTimeMillis() - sinceMillis;
    return millis < 0 || millis >= RESTART_MILLIS;
  }
}
