package dev.braid.archive.write;

import dev.braid.protocol.model.Page;
import dev.braid.protocol.model.Range;
import dev.braid.protocol.model.SlicePages;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.SequencedMap;

/**
 * The last message of each of a copier's slices. A copier that runs through a rollback may go on
 * from its own offsets, in another history, and this finds the places where it can have done so.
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

  private record Tail(long to, Fingerprint last, long logTimeMillis) {}

  /** The longest unused is first. */
  private final SequencedMap<Slice, Tail> tails = new LinkedHashMap<>();

  synchronized List<Fingerprint> all() {
    return tails.values().stream().map(Tail::last).toList();
  }

  /** It must be given every batch, in order. */
  public synchronized List<Run> follow(List<SlicePages> batch) {
    return batch.stream().flatMap(it -> follow(it).stream()).toList();
  }

  private Optional<Run> follow(SlicePages part) {
    Slice slice = new Slice(part.lane(), part.range());
    Tail tail = tails.get(slice);
    boolean follows = tail != null && tail.to == part.from();
    List<Page.Item> items = new ArrayList<>();
    part.forEach(items::add);
    if (items.isEmpty()) {
      if (follows) {
        remember(slice, new Tail(part.to(), tail.last, tail.logTimeMillis));
      }
      return Optional.empty();
    }
    List<Fingerprint> beforePauses = new ArrayList<>();
    if (tail != null && (!follows || isPause(tail.logTimeMillis, items.getFirst()))) {
      beforePauses.add(tail.last);
    }
    for (int i = 1; i < items.size(); i++) {
      Page.Item before = items.get(i - 1);
      Page.Item next = items.get(i);
      if (isPause(before.logTimeMillis(), next)
          && part.pages().stream() // One page is of one history.
              .anyMatch(it -> before.offset() < it.to() && it.to() <= next.offset())) {
        beforePauses.add(Fingerprint.of(before));
      }
    }
    Fingerprint last = Fingerprint.of(items.getLast());
    remember(slice, new Tail(part.to(), last, items.getLast().logTimeMillis()));
    return Optional.of(new Run(part, !follows || !beforePauses.isEmpty(), beforePauses, last));
  }

  private void remember(Slice slice, Tail tail) {
    tails.putLast(slice, tail);
    if (tails.size() > MOST_SLICES) {
      tails.pollFirstEntry();
    }
  }

  private static boolean isPause(long sinceMillis, Page.Item next) {
    long millis = next.logTimeMillis() - sinceMillis;
    return millis < 0 || millis >= RESTART_MILLIS;
  }
}
