package dev.braid.broker.group;

import dev.braid.broker.group.DeadLetterRecord.Item;
import dev.braid.broker.lead.LeaderContext;
import dev.braid.protocol.codec.MalformedException;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.Page;
import dev.braid.protocol.model.ParkedSubKey;
import dev.braid.protocol.model.Range;
import dev.braid.protocol.port.Clock;
import dev.braid.protocol.wire.Operation;
import dev.braid.protocol.wire.Result;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * Finds one parked sub-key's dead letters by their numbers, scanning the dead-letter topic's lanes
 * from the oldest. It passes over second copies, and never over a gap. After a rollback it may go
 * on with the {@link Originals}.
 */
final class DeadLetterReader {
  private static final long PAUSE_NANOS = Clock.SECOND;

  /** A scan may miss a lane that the metadata has yet to hear of, so one scan proves nothing. */
  private static final int SCANS_BEFORE_GIVING_UP = 30;

  private final LeaderContext context;
  private final GroupLane groupLane;
  private final DeadLetterTopics topics;
  private final Originals originals;

  // What is left of this scan.
  private final ArrayDeque<LaneInfo> lanes = new ArrayDeque<>();
  private long offset;

  private int fruitlessScans;
  private boolean busy;
  private long retryAt;

  DeadLetterReader(LeaderContext context, GroupLane groupLane, DeadLetterTopics topics) {
    this.context = context;
    this.groupLane = groupLane;
    this.topics = topics;
    this.originals = new Originals(groupLane);
    this.retryAt = context.nanos();
  }

  /** Whether the next dead letter seems to have been deleted by its topic's retention. */
  boolean hasGivenUp() {
    return fruitlessScans >= SCANS_BEFORE_GIVING_UP;
  }

  /**
   * Searches on, unless it is doing so already. Calls back if it finds a page that starts at a
   * number.
   */
  void seek(ParkedSubKey parked, long number, Consumer<Page> found) {
    if (busy || context.nanos() < retryAt) {
      return;
    } else if (originals.standInFor(parked, number)) {
      readOriginals(parked, number, found);
      return;
    } else if (lanes.isEmpty()) {
      lanes.addAll(groupLane.deadLetterLanesOf(parked));
      offset = 0;
    }
    if (!lanes.isEmpty()) {
      busy = true;
      topics.read(
          new Operation.ReadLane(lanes.peek().id(), Range.only(parked.subKey().position()), offset),
          result -> onRead(parked, number, result, found));
    }
  }

  /** One page for each call, since a read from memory calls back at once. */
  private void readOriginals(ParkedSubKey parked, long number, Consumer<Page> found) {
    busy = true;
    originals.read(
        parked,
        number,
        read -> {
          busy = false;
          if (read.isEmpty() || context.isOver()) {
            retryAt = context.nanos() + PAUSE_NANOS;
          } else if (!read.get().isEmpty()) {
            fruitlessScans = 0;
            found.accept(DeadLetterRecord.pageOf(read.get()));
          }
        });
  }

  private void onRead(ParkedSubKey parked, long number, Result result, Consumer<Page> found) {
    busy = false;
    if (!(result instanceof Result.Messages(Page page))) {
      lanes.clear();
      retryAt = context.nanos() + PAUSE_NANOS;
      return;
    }
    List<Item> letters = new ArrayList<>();
    offset = page.to();
    List<Item> items = DeadLetterRecord.itemsOf(page);
    originals.onScanned(parked, page, items);
    for (Item item : items) {
      long next = number + letters.size();
      if (next == parked.letters()) {
        offset = item.offset(); // The next may be stored, but has yet to be counted.
        break;
      } else if (DeadLetterRecord.isLetter(item, parked, next)
          && !originals.disowns(parked, item)) {
        unwrap(item).ifPresent(letters::add);
      }
    }
    if (!letters.isEmpty()) {
      fruitlessScans = 0;
      found.accept(DeadLetterRecord.pageOf(letters));
      return;
    } else if (page.from() == page.to()) {
      nextLane();
    }
    seek(parked, number, found);
  }

  /** Where clients need no credentials, one could send anything under a dead letter's ID. */
  private static Optional<Item> unwrap(Item letter) {
    try {
      return Optional.of(DeadLetterRecord.unwrap(letter));
    } catch (MalformedException | IllegalArgumentException forged) {
      return Optional.empty();
    }
  }

  private void nextLane() {
    lanes.remove();
    offset = 0;
    if (lanes.isEmpty()) {
      fruitlessScans++;
      retryAt = context.nanos() + PAUSE_NANOS;
    }
  }
}
