package dev.braid.broker.group;

import dev.braid.broker.cluster.Client;
import dev.braid.broker.lane.Command;
import dev.braid.broker.lane.PageRequest;
import dev.braid.broker.lane.Pages;
import dev.braid.broker.lane.Parking;
import dev.braid.broker.lane.Slice;
import dev.braid.broker.lead.Term;
import dev.braid.protocol.model.Delivery;
import dev.braid.protocol.model.Page;
import dev.braid.protocol.model.ParkedSubKey;
import dev.braid.protocol.port.Clock;
import dev.braid.protocol.wire.Reply;
import java.util.List;
import java.util.Optional;

/**
 * The flow of a slice that replays a released sub-key's dead letters, one page at a time.
 *
 * <p>To its worker it is an ordinary slice, whose offsets are the dead letters' numbers. Its offset
 * in the lane passes no message of its range, so the sub-key's live messages wait.
 */
final class ReplayFlow extends Flow {
  private static final long RESEND_NANOS = Clock.SECOND;

  private static final long SCAN_NANOS = Clock.SECOND;

  private final Term term;
  private final long parkedId;
  private final DeadLetterReader reader;
  private long replayed;
  private long received;

  /** The page that the worker is at; or null. */
  private Page page;

  private Client sentTo;
  private long sentAt;
  private long scanAt;

  ReplayFlow(
      Term term,
      Feed feed,
      Slice slice,
      boolean inherited,
      ParkedSubKey parked,
      DeadLetterTopics topics) {
    super(term, feed, slice, 0, inherited);
    this.term = term;
    this.parkedId = parked.id();
    this.reader = new DeadLetterReader(term, feed, topics);
    this.replayed = parked.replayed();
  }

  ParkedSubKey parked() {
    return feed.cursor().parking().find(parkedId).orElseThrow();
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
        feed.group.id(),
        Delivery.REPLAYED,
        range,
        replayed,
        feed.failures.attemptsOf(this),
        feed.failures.aloneBelow(this),
        List.of());
  }

  @Override
  void onProgress(long nowHandled, long nowConsumed, long nowReceived) {
    if (Math.max(nowHandled, nowReceived) <= parked().letters()) {
      received = Math.max(received, nowReceived);
      if (nowHandled > replayed) {
        replayed = nowHandled;
        feed.deadLetters.propose(new Parking.Replayed(parkedId, replayed), () -> {});
      }
    }
  }

  @Override
  Command skipping(Command.Reslice reslice) {
    return feed.deadLetters.with(reslice, new Parking.Replayed(parkedId, replayed + 1));
  }

  @Override
  void pump() {
    if (!isActive() || !feed.mayReplay()) {
      return;
    }
    ParkedSubKey parked = parked();
    if (replayed < parked.letters() && feed.isReleased()) {
      passEmptyOffsets();
    }
    page = page != null && replayed < page.to() ? page : null;
    if (isComplete(parked)) {
      term.mark("group.unparked");
      feed.regrant(
          this, reslice -> feed.deadLetters.with(reslice, new Parking.Unpark(parkedId)), () -> {});
    } else if (reader.hasGivenUp()) {
      String error = "dead letter " + replayed + " is no longer in the dead-letter topic";
      feed.regrant(
          this,
          reslice ->
              feed.deadLetters.with(reslice, new Parking.Park(parked.subKey(), handled(), error)),
          () -> {});
    } else if (page == null && replayed < parked.letters()) {
      reader.seek(parked, replayed, this::onFound);
    } else if (page != null && announce() && isDueToSend() && !feed.failures.isHeldBack(this)) {
      sentTo = member().client();
      sentAt = term.nanos();
      sentTo.send(new Reply.Deliver(grant, page, true));
    }
  }

  /** Or the group would seem to be owed all of the lane since, and be stopped for its lag. */
  private void passEmptyOffsets() {
    long end = feed.lane.end();
    if (term.nanos() >= scanAt && handled < end && hasLagLimit()) {
      scanAt = Long.MAX_VALUE;
      feed.reader()
          .read(
              feed.lane,
              PageRequest.onePage(feed.lane.id(), range, handled, end, feed.sinceMillis),
              pages -> onScanned(pages.map(Pages::first), end));
    }
  }

  private boolean hasLagLimit() {
    return term.lanes()
        .catalog()
        .group(feed.group.id())
        .filter(it -> it.hold().isLimited())
        .isPresent();
  }

  private void onScanned(Optional<Page> found, long end) {
    scanAt = term.nanos() + SCAN_NANOS;
    if (found.isEmpty() || term.isOver() || !isActive()) {
      return;
    }
    List<DeadLetterRecord.Item> live = DeadLetterRecord.itemsOf(found.get());
    handled = live.isEmpty() ? found.get().to() : live.getFirst().offset();
    if (live.isEmpty() && handled < end) {
      scanAt = term.nanos();
    }
  }

  /** Whether every message of the sub-key below the slice's offset has been replayed. */
  private boolean isComplete(ParkedSubKey parked) {
    return replayed == parked.letters() && parked.offset() == handled();
  }

  private void onFound(Page found) {
    page = found;
    sentTo = null;
    pump();
  }

  private boolean isDueToSend() {
    return sentTo != member().client()
        || (received < page.to() && term.nanos() - sentAt > RESEND_NANOS);
  }
}
