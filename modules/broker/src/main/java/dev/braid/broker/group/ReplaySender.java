package dev.braid.broker.group;

import dev.braid.broker.cluster.Client;
import dev.braid.broker.lane.Command;
import dev.braid.broker.lane.Parking;
import dev.braid.broker.lane.Slice;
import dev.braid.broker.lead.LeaderContext;
import dev.braid.protocol.model.Delivery;
import dev.braid.protocol.model.Page;
import dev.braid.protocol.model.ParkedSubKey;
import dev.braid.protocol.port.Clock;
import dev.braid.protocol.wire.Reply;
import java.util.List;
import java.util.Optional;

/**
 * The sender of a slice that replays a released sub-key's dead letters, one page at a time.
 *
 * <p>To its worker it is an ordinary slice, whose offsets are the dead letters' numbers. Its offset
 * in the lane passes no message of its range, so the sub-key's live messages wait.
 */
final class ReplaySender extends SliceSender {
  private static final long RESEND_NANOS = Clock.SECOND;

  /** Longer than an append to the dead-letter topic may take. */
  private static final long COPY_PATIENCE_NANOS = 3 * Clock.SECOND;

  private final LeaderContext context;
  private final long parkedId;
  private final DeadLetterReader reader;
  private final EmptyOffsets empty;
  private long replayed;
  private long received;

  /** The page that the worker is at; or null. */
  private Page page;

  /** Where the part of it ends that was last sent. */
  private long sentBelow;

  private Client sentTo;
  private long sentAt;
  private long hadLettersAt;

  ReplaySender(
      LeaderContext context,
      GroupLane groupLane,
      SliceOwner delivery,
      Slice slice,
      boolean inherited,
      ParkedSubKey parked,
      DeadLetterTopics topics) {
    super(context, groupLane, delivery, slice, 0, inherited);
    this.context = context;
    this.parkedId = parked.id();
    this.reader = new DeadLetterReader(context, groupLane, topics);
    this.replayed = parked.replayed();
    this.hadLettersAt = context.nanos();
    this.empty = new EmptyOffsets(context, groupLane, range, handled);
  }

  ParkedSubKey parked() {
    return groupLane.cursor().parking().find(parkedId).orElseThrow();
  }

  @Override
  long nextOffset() {
    return replayed;
  }

  @Override
  long workNanos() {
    return 0;
  }

  @Override
  Reply.Assign assignment() {
    received = replayed;
    return new Reply.Assign(
        grant,
        groupLane.group.id(),
        Delivery.REPLAYED,
        range,
        replayed,
        delivery.attemptsOf(this),
        delivery.aloneBelow(this),
        List.of());
  }

  @Override
  void onProgress(long nowHandled, long nowConsumed, long nowReceived) {
    if (Math.max(nowHandled, nowReceived) <= parked().letters()) {
      received = Math.max(received, nowReceived);
      if (nowHandled > replayed) {
        replayed = nowHandled;
        groupLane.propose(new Parking.Replayed(parkedId, replayed), () -> {});
      }
    }
  }

  @Override
  Command skipping(Command.Reslice reslice) {
    return groupLane.with(reslice, new Parking.Replayed(parkedId, replayed + 1));
  }

  @Override
  void pump() {
    if (!isActive() || !delivery.mayReplay()) {
      return;
    }
    ParkedSubKey parked = parked();
    if (replayed < parked.letters() && delivery.isReleased()) {
      empty.scan();
      handled = empty.end();
    }
    page = page != null && replayed < page.to() ? page : null;
    hadLettersAt = replayed < parked.letters() ? context.nanos() : hadLettersAt;
    if (isComplete(parked) || waitsInVain()) {
      unpark();
    } else if (reader.hasGivenUp()) {
      String error = "dead letter " + replayed + " is no longer in the dead-letter topic";
      delivery.regrant(
          this,
          reslice -> groupLane.with(reslice, new Parking.Park(parked.subKey(), handled(), error)),
          () -> {});
    } else if (page == null && replayed < parked.letters()) {
      reader.seek(parked, replayed, this::onFound);
    } else if (page != null && announce() && !delivery.isHeldBack(this)) {
      Optional<Page> next =
          groupLane.lostWorkers.isSuspect(place())
              ? steps.next(page, place(), member())
              : Optional.of(page);
      next.filter(this::isDueToSend).ifPresent(this::send);
    }
  }

  private void send(Page next) {
    sentBelow = next.to();
    lease.onSent(sentBelow);
    sentTo = member().client();
    sentAt = context.nanos();
    sentTo.send(new Reply.Deliver(grant, next, true));
  }

  /**
   * Whether its next dead letter has yet to be stored in the dead-letter topic, or read from it.
   */
  boolean awaitsLetters() {
    return isActive() && page == null && delivery.attemptsOf(this) == 0;
  }

  /** Whether every message of the sub-key below the slice's offset has been replayed. */
  private boolean isComplete(ParkedSubKey parked) {
    return hasReplayedAll(parked) && parked.offset() == handled();
  }

  private boolean hasReplayedAll(ParkedSubKey parked) {
    return replayed >= parked.letters();
  }

  /** The dead-letter topic may be full. Another parked sub-key must not get ahead of its slice. */
  private boolean waitsInVain() {
    return context.nanos() - hadLettersAt > COPY_PATIENCE_NANOS
        && groupLane.parkedIn(range).size() == 1;
  }

  /** The slice goes back for any messages that were not copied, since the lane still has those. */
  private void unpark() {
    context.mark("group.unparked");
    // First, or the lane could pass the next row on to a child, still parked.
    groupLane.cursor().parking().idsOf(parked().subKey()).stream()
        .filter(id -> id != parkedId)
        .findFirst()
        .ifPresent(next -> groupLane.release(next, 0, () -> {}));
    delivery.regrant(
        this,
        planned -> {
          // While the slice was recalled, more may have been copied, and then trimmed.
          if (!hasReplayedAll(parked())) {
            return planned;
          }
          long copiedTo = parked().offset();
          List<Slice> slices =
              planned.slices().stream()
                  .map(it -> new Slice(it.grant(), it.range(), copiedTo, it.worker()))
                  .toList();
          var reslice =
              new Command.Reslice(planned.lane(), planned.group(), planned.grants(), slices);
          return groupLane.with(reslice, new Parking.Unpark(parkedId));
        },
        () -> {});
  }

  private void onFound(Page found) {
    page = found;
    sentTo = null;
    pump();
  }

  private boolean isDueToSend(Page next) {
    return sentTo != member().client()
        || sentBelow < next.to()
        || (received < next.to() && context.nanos() - sentAt > RESEND_NANOS);
  }
}
