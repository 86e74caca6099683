package dev.braid.broker.group;

import dev.braid.broker.group.DeadLetterRecord.Item;
import dev.braid.broker.lane.LetterIds;
import dev.braid.broker.lane.Parking;
import dev.braid.broker.lead.LeaderContext;
import dev.braid.broker.storage.PageRequest;
import dev.braid.protocol.model.HistoryStamp;
import dev.braid.protocol.model.HistoryStamps;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.Page;
import dev.braid.protocol.model.ParkedSubKey;
import dev.braid.protocol.model.Range;
import dev.braid.protocol.model.TopicInfo;
import dev.braid.protocol.port.Clock;
import dev.braid.protocol.wire.Result;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * Copies one parked sub-key's messages from its lane to the dead-letter topic, a page at a time:
 * read, append, commit.
 *
 * <p>It stays behind the committed offset of the slice that covers the sub-key. So every leader
 * gives a message the same number, and none copies a message that a worker will be given.
 */
final class DeadLetterWriter {
  private static final int MAX_LETTERS_PER_APPEND = 256;

  /** The pause between passes over an open lane, and after a failure. */
  private static final long PAUSE_NANOS = Clock.SECOND;

  private final LeaderContext context;
  private final GroupLane groupLane;
  private final DeadLetterTopics topics;
  private final long position;
  private boolean busy;
  private long nextPassAt;
  private long retryAt;

  DeadLetterWriter(
      LeaderContext context, GroupLane groupLane, DeadLetterTopics topics, long position) {
    this.position = position;
    this.context = context;
    this.groupLane = groupLane;
    this.topics = topics;
    this.nextPassAt = context.nanos();
    this.retryAt = context.nanos();
  }

  void pump(ParkedSubKey parked) {
    boolean awaited = groupLane.lane.isSealed() || parked.state() != ParkedSubKey.State.PARKED;
    if (busy || context.nanos() < retryAt || (!awaited && context.nanos() < nextPassAt)) {
      return;
    }
    long limit = groupLane.cursor().offsetAt(position);
    if (parked.offset() < limit) {
      busy = true;
      List<HistoryStamp> history = groupLane.lane.history();
      long stamp =
          LetterIds.stampOf(groupLane.lane.id(), HistoryStamps.at(history, parked.offset()));
      if (groupLane.cursor().parking().idsOf(parked.subKey()).getLast() != parked.id()) {
        nextPassAt = context.nanos() + PAUSE_NANOS;
        commit(new Parking.Stored(parked.id(), parked.offset(), limit, parked.letters(), stamp));
        return;
      }
      groupLane.reader.read(
          groupLane.lane,
          PageRequest.onePage(
              groupLane.lane.id(),
              Range.only(position),
              parked.offset(),
              Math.min(limit, HistoryStamps.endOfRowAt(history, parked.offset())),
              groupLane.sinceMillis),
          pages ->
              pages
                  .found()
                  .ifPresentOrElse(
                      it -> append(parked, it.first(), limit, stamp), this::retryLater));
    }
  }

  private void append(ParkedSubKey parked, Page page, long limit, long stamp) {
    if (context.isOver()) {
      return;
    }
    List<Item> items =
        DeadLetterRecord.itemsOf(page).stream()
            .filter(item -> item.subKey().equals(parked.subKey()))
            .toList();
    int count = Math.min(items.size(), MAX_LETTERS_PER_APPEND);
    long to = count < items.size() ? items.get(count).offset() : page.to();
    var stored =
        new Parking.Stored(parked.id(), parked.offset(), to, parked.letters() + count, stamp);
    nextPassAt = context.nanos() + (to == limit ? PAUSE_NANOS : 0);
    if (count == 0) {
      commit(stored);
      return;
    }
    List<LaneInfo> lanes = groupLane.deadLetterLanesOf(parked);
    Optional<TopicInfo> source = context.metadata().topic(groupLane.group.topic());
    if (lanes.isEmpty() || source.isEmpty()) {
      retryLater(); // This node's metadata is behind.
      return;
    }
    var origin =
        new DeadLetterRecord.Origin(
            source.get().name(), groupLane.group.name(), groupLane.lane.id(), parked.error());
    List<byte[]> records =
        IntStream.range(0, count)
            .mapToObj(
                i ->
                    DeadLetterRecord.wrap(
                        items.get(i),
                        DeadLetterRecord.idOf(parked, parked.letters() + i, stamp),
                        origin))
            .toList();
    topics.append(lanes.getLast(), records, result -> onAppended(stored, result));
  }

  private void onAppended(Parking.Stored stored, Result result) {
    if (isAcknowledged(result)) {
      context.mark("group.dead_letters_stored");
      commit(stored);
    } else {
      retryLater();
    }
  }

  private static boolean isAcknowledged(Result result) {
    return result instanceof Result.Done;
  }

  private void commit(Parking.Stored stored) {
    groupLane.propose(stored, () -> busy = false);
  }

  private void retryLater() {
    busy = false;
    retryAt = context.nanos() + PAUSE_NANOS;
  }
}
