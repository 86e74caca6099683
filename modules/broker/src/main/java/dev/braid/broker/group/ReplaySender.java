package dev.braid.broker.group;

import static dev.braid.protocol.Invariant.check;

import dev.braid.api.Delivery;
import dev.braid.broker.cluster.ReplyTarget;
import dev.braid.broker.lane.Command;
import dev.braid.broker.lane.Parking;
import dev.braid.broker.lane.Slice;
import dev.braid.broker.lead.LeaderContext;
import dev.braid.protocol.model.Page;
import dev.braid.protocol.model.ParkedSubKey;
import dev.braid.protocol.port.Clock;
import dev.braid.protocol.wire.Reply;
import java.util.List;
import java.util.Optional;

/**
 * Sends a released sub-key's dead letters, one page at a time.
 *
 * <p>To its worker it is an ordinary slice, whose offsets are the dead letters' numbers. Its offset
 * in the lane does not move, so the sub-key's live messages wait.
 */
final class ReplaySender extends SliceSender {
  private static final long RESEND_NANOS = Clock.SECOND;

  private final LeaderContext leader;
  private final long parkedId;
  private final DeadLetterReader reader;
  private long replayed;
  private long received;

  /** The page that the worker is at; or null. */
  private Page page;

  private ReplyTarget sentTo;
  private long sentAt;

  ReplaySender(
      LeaderContext leader,
      Subscription subscription,
      Slice slice,
      boolean inherited,
      ParkedSubKey parked,
      DeadLetterTopics topics) {
    super(leader, subscription, slice, 0, inherited);
    check(slice.range().width() == 1, "a replay has a slice of its own");
    this.leader = leader;
    this.parkedId = parked.id();
    this.reader = new DeadLetterReader(leader, subscription, topics);
    this.replayed = parked.replayed();
  }

  ParkedSubKey parked() {
    return subscription().cursor().parking().find(parkedId).orElseThrow();
  }

  @Override
  boolean isReplay() {
    return true;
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
    return assignment(Delivery.REPLAYED, List.of());
  }

  @Override
  void onProgress(long nowHandled, long nowConsumed, long nowReceived) {
    if (Math.max(nowHandled, nowReceived) <= parked().letters()) {
      received = Math.max(received, nowReceived);
      if (nowHandled > replayed) {
        replayed = nowHandled;
        subscription().proposeParking(new Parking.Replayed(parkedId, replayed), () -> {});
      }
    }
  }

  @Override
  Command skipping(Command.Reslice reslice) {
    return subscription().withParking(reslice, new Parking.Replayed(parkedId, replayed + 1));
  }

  /** The change that ends the replay, once it is complete or cannot go on. */
  Optional<Parking.Change> outcome() {
    if (!isActive() || !subscription().maySend()) {
      return Optional.empty();
    } else if (isComplete(parked())) {
      return Optional.of(new Parking.Unpark(parkedId));
    } else if (reader.hasGivenUp()) {
      String error = "dead letter " + replayed + " is no longer in the dead-letter topic";
      return Optional.of(new Parking.Park(parked().subKey(), window().handled(), error));
    }
    return Optional.empty();
  }

  /** Whether every message of the sub-key below the slice's offset has been replayed. */
  private boolean isComplete(ParkedSubKey parked) {
    return replayed == parked.letters() && parked.offset() == window().handled();
  }

  @Override
  void pump() {
    if (!isActive() || !subscription().maySend() || outcome().isPresent()) {
      return;
    }
    page = page != null && replayed < page.to() ? page : null;
    if (page == null && replayed < parked().letters()) {
      reader.seek(parked(), replayed, this::onFound);
    } else if (page != null && announce() && isDueToSend()) {
      sentTo = member().connection();
      sentAt = leader.nanos();
      sentTo.send(new Reply.Deliver(grant(), page, true));
    }
  }

  private void onFound(Page found) {
    page = found;
    sentTo = null;
    pump();
  }

  private boolean isDueToSend() {
    return sentTo != member().connection()
        || (received < page.to() && leader.nanos() - sentAt > RESEND_NANOS);
  }
}
