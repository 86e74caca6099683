package dev.braid.broker.group;

import dev.braid.broker.group.DeadLetterRecord.Item;
import dev.braid.broker.group.DeadLetterRecord.Place;
import dev.braid.broker.lane.Lane;
import dev.braid.broker.lane.LaneIndex;
import dev.braid.broker.storage.PageRequest;
import dev.braid.protocol.model.HistoryStamp;
import dev.braid.protocol.model.HistoryStamps;
import dev.braid.protocol.model.Page;
import dev.braid.protocol.model.ParkedSubKey;
import dev.braid.protocol.model.Range;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * One parked sub-key's messages in their own lane. A replay reads these in place of dead letters
 * that a rollback has spoilt.
 *
 * <p>If the lane's log goes back in format 4, it gives numbers again, and the dead-letter topic may
 * keep only the lost history's letters under them. If the topic's log goes back, its numbers have a
 * gap. This class reads nothing until a scan of the topic has shown one or the other.
 */
final class Originals {
  private static final long NONE = -1;

  private final GroupLane groupLane;
  private final Lane lane;

  /** The messages of all the numbers below this one have been seen. */
  private long next;

  /** The offset after the last of those, if that is in this lane. */
  private long offset = NONE;

  /** The dead-letter lane that had it, while the scan has missed nothing there since. */
  private long lettersLane = NONE;

  private long scannedTo;
  private boolean spoilt;

  Originals(GroupLane groupLane) {
    this.groupLane = groupLane;
    this.lane = groupLane.lane;
  }

  /** Follows a scan of the dead-letter topic. */
  void onScanned(ParkedSubKey parked, Page page, List<Item> letters) {
    lettersLane = page.from() <= scannedTo ? lettersLane : NONE;
    scannedTo = page.to();
    for (Item letter : letters) {
      long number = letter.id().counter();
      if (number >= next
          && number < parked.letters()
          && DeadLetterRecord.isLetter(letter, parked, number)) {
        DeadLetterRecord.placeOf(letter).ifPresent(it -> onLetter(parked, page, number, it));
      }
    }
  }

  private void onLetter(ParkedSubKey parked, Page page, long number, Place place) {
    if (number > next) {
      spoilt |= page.lane() == lettersLane;
    } else if (isLost(parked, number, place)) {
      spoilt = true;
    } else {
      next++;
      offset = place.lane() == lane.id() ? place.offset() + 1 : NONE;
      lettersLane = page.lane();
    }
  }

  /** Whether the index in memory shows that a letter with a counted number is a lost history's. */
  boolean disowns(ParkedSubKey parked, Item letter) {
    return DeadLetterRecord.placeOf(letter)
        .filter(it -> isLost(parked, letter.id().counter(), it))
        .isPresent();
  }

  private boolean isLost(ParkedSubKey parked, long number, Place place) {
    LaneIndex index = lane.index();
    if (HistoryStamps.at(parked.history(), number) != HistoryStamp.UNKNOWN
        || place.lane() != lane.id()
        || place.offset() < index.start()) {
      return false;
    } else if (place.offset() >= Math.min(parked.offset(), index.end())) {
      return true;
    } else if (index.recentRun(place.offset()) != null) {
      return index.millisAt(place.offset()) != place.logTimeMillis();
    }
    return index
        .knownRun(place.offset())
        .filter(run -> place.logTimeMillis() < run.firstMillis())
        .isPresent();
  }

  /** Whether the message with this number should be read from the lane, and can be. */
  boolean standInFor(ParkedSubKey parked, long number) {
    return spoilt && number >= next && offset >= lane.index().start() && offset < parked.offset();
  }

  /**
   * Reads one page on. It gives the messages from a number on, with their numbers as their offsets;
   * or empty, if the read fails.
   */
  void read(ParkedSubKey parked, long number, Consumer<Optional<List<Item>>> done) {
    Range range = Range.only(parked.subKey().position());
    groupLane.reader.read(
        lane,
        PageRequest.onePage(lane.id(), range, offset, parked.offset(), groupLane.sinceMillis),
        pages -> done.accept(pages.found().map(it -> numberFrom(number, parked, it.first()))));
  }

  private List<Item> numberFrom(long number, ParkedSubKey parked, Page page) {
    List<Item> numbered = new ArrayList<>();
    for (Item item : DeadLetterRecord.itemsOf(page)) {
      if (item.subKey().equals(parked.subKey())) {
        numbered.add(new Item(next++, item.logTimeMillis(), item.record()));
      }
    }
    offset = page.to();
    numbered.removeIf(item -> item.offset() < number);
    return numbered;
  }
}
