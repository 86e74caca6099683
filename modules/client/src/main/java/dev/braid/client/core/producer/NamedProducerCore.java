package dev.braid.client.core.producer;

import static dev.braid.protocol.Invariant.check;

import dev.braid.client.core.Link;
import dev.braid.protocol.model.Range;
import dev.braid.protocol.wire.AcksReader;
import dev.braid.protocol.wire.NumberOutcome;
import dev.braid.protocol.wire.Numbering;
import dev.braid.protocol.wire.Problem;
import dev.braid.protocol.wire.Refusal;
import dev.braid.protocol.wire.Reply;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * A producer whose ID and message numbers are given by the caller, so that it can be replaced, or
 * run twice, and store nothing twice. A {@link ProducerCore} does the routing and the retries.
 *
 * <p>Each append tells its log which lower numbers are stored, and the log then takes any of those
 * for a duplicate. Four rules keep that true:
 *
 * <ul>
 *   <li>All the unacknowledged sends in a lane's range are in that lane's outbox, in order.
 *   <li>An acknowledgement settles only the send that it names.
 *   <li>The first failure stops the producer, so no send is ever stored past a failed one. An
 *       unproved send is no failure: its number had been passed already.
 *   <li>A send that is set aside holds the floor down, and no later one goes to its range.
 * </ul>
 */
public final class NamedProducerCore {
  private final ProducerCore core;
  private final long memoryMillis;

  /** In order of their numbers. */
  private final IntrusiveList<NumberedSend> unanswered = new IntrusiveList<>();

  /** Those that are set aside, by their starts. */
  private final NavigableMap<Long, Range> rangesAside = new TreeMap<>();

  private int owner;
  private long lowestAside = Long.MAX_VALUE;
  private Consumer<String> onStopped = reason -> {};
  private long lastNumber = Numbering.NONE;
  private String stoppedBecause;
  private long quotaRefusals;

  /**
   * @param core a new one, which the caller starts, and gives no sends
   * @param memoryMillis for how long after a send a replay of it is recognised, up to {@link
   *     Numbering#MAX_MEMORY_MILLIS}
   */
  public NamedProducerCore(ProducerCore core, int owner, long memoryMillis) {
    this.core = core;
    this.owner = owner;
    this.memoryMillis = memoryMillis;
    core.numberBy(this);
  }

  /** Before the first send, if the name turns out to be another principal's. */
  public void setOwner(int value) {
    owner = value;
  }

  /**
   * Numbers must rise. Any lower number that this producer is not given must be stored already, or
   * be given up for good.
   */
  public void send(NumberedSend send) {
    check(numberOf(send) > lastNumber, "a named producer's numbers rise");
    lastNumber = numberOf(send);
    if (stoppedBecause != null) {
      send.onFailed(false, stoppedBecause);
    } else if (touchesRangeAside(send)) {
      putAside(send);
    } else {
      send.producer = this;
      unanswered.add(send);
      core.send(send);
    }
  }

  /**
   * Frees the memory of lanes that take nothing, for a caller who can get their sends again. Each
   * lane with unanswered sends keeps its first. The rest are set aside, as are its later ones.
   *
   * <p>When such a lane saves that send or ends, the producer stops, and calls back. Another must
   * then be given all that is unanswered.
   */
  public void setAside(Consumer<String> onStopped) {
    this.onStopped = onStopped;
    for (Outbox outbox : core.outboxes.toList()) {
      List<Send> sends = new ArrayList<>();
      drain(outbox.lane, sends);
      for (Send send : sends) {
        Range range = core.map.rangeAt(send.position);
        rangesAside.put(range.start(), range);
      }
      sends.stream().skip(1).forEach(send -> putAside((NumberedSend) send));
      core.send(sends.get(0));
    }
  }

  private void putAside(NumberedSend send) {
    lowestAside = Math.min(lowestAside, send.number());
    unanswered.remove(send);
    send.onSetAside();
  }

  private boolean touchesRangeAside(Send send) {
    if (rangesAside.isEmpty()) {
      return false;
    }
    Range range = core.map.rangeAt(send.position);
    Map.Entry<Long, Range> nearest = rangesAside.lowerEntry(range.end());
    return nearest != null && nearest.getValue().overlaps(range);
  }

  private void stopIfAside(Send send) {
    if (touchesRangeAside(send)) {
      stop(
          "a lane that took nothing may now take the records that were set aside: send them again");
    }
  }

  /** How often a node has told it to wait for its principal's quota. */
  public long quotaRefusals() {
    return quotaRefusals;
  }

  /** Fails whatever is unanswered, and every later send. */
  public void stop(String reason) {
    stop(null, reason);
  }

  /** The conflicting send is null unless that is the reason. */
  private void stop(Send conflicting, String reason) {
    if (stoppedBecause == null) {
      stoppedBecause = reason;
      core.stop(reason);
      List<NumberedSend> failed = unanswered.toList();
      unanswered.clear();
      failed.forEach(send -> send.onFailed(send == conflicting, reason));
      onStopped.accept(reason);
    }
  }

  void onSaved(NumberedSend send) {
    check(send.outcome != null, "a numbered send is settled only by its own answer");
    if (send.outcome == NumberOutcome.UNPROVED && !send.takesUnproved()) {
      stop(send.whyUnproved());
    } else if (unanswered.remove(send)) {
      send.onSaved(send.outcome);
      stopIfAside(send);
    }
  }

  /** Of a send that is leaving, behind another that is in flight to its lane, or null. */
  Numbering number(Send send, Send ahead) {
    long floor = Math.min(lowestAside, numberOf(unanswered.first()));
    long after = ahead == null ? Numbering.NONE : numberOf(ahead);
    return new Numbering(owner, floor, after, core.map.rangeAt(send.position), memoryMillis);
  }

  /** Deals with a reply that only a named producer gets, and says whether it was one. */
  boolean takes(Link link, Reply reply) {
    if (reply instanceof Reply.Refused refused) {
      quotaRefusals += refused.refusal() instanceof Refusal.OverQuota ? 1 : 0;
      Outbox outbox = core.outboxes.get(refused.lane());
      Send send = outbox == null ? null : outbox.find(refused.sequence());
      if (send != null && refused.refusal() instanceof Refusal.WrongRange wrong) {
        regroup(core.map.assign(wrong.range(), outbox.lane));
        return true;
      } else if (send != null && refused.refusal() instanceof Refusal.Conflict conflict) {
        stop(send, conflict.reason());
        return true;
      } else if (isUnproved(refused.refusal())) {
        // Answers come in order. One that skips a send is dropped, and both are sent again.
        if (send != null && send == outbox.first()) {
          ((NumberedSend) send).outcome = NumberOutcome.UNPROVED;
          core.onSaved(link, outbox, send.sequence + 1);
        }
        return true;
      }
    }
    return false;
  }

  private static boolean isUnproved(Refusal refusal) {
    return refusal instanceof Refusal.Rejected it && it.problem().code() == Problem.Code.EXPIRED;
  }

  /** Answers come in order. One that skips a send is dropped, and both are sent again. */
  void onAcks(Link link, AcksReader row) {
    for (boolean hasRow = row.next(); hasRow; ) {
      Outbox outbox = core.outboxes.get(row.lane());
      if (outbox == null || !answers(row, outbox, outbox.first())) {
        hasRow = row.next();
        continue;
      }
      core.noteLeadersLoad(outbox, row);
      long next = row.sequence();
      for (Send send = outbox.first(); hasRow && answers(row, outbox, send); send = send.behind) {
        ((NumberedSend) send).outcome = row.outcome();
        next++;
        hasRow = row.next();
      }
      core.onSaved(link, outbox, next);
    }
  }

  private static boolean answers(AcksReader row, Outbox outbox, Send send) {
    return send != null && row.lane() == outbox.lane && row.sequence() == send.sequence;
  }

  /**
   * After a change to the map, empties the outboxes of these lanes and those that their sends now
   * belong in, and sends it all again. So a merged lane gets its parents' sends in their order.
   */
  void regroup(List<Long> lanes) {
    List<Send> sends = new ArrayList<>();
    lanes.forEach(lane -> drain(lane, sends));
    for (int i = 0; i < sends.size(); i++) {
      drain(core.map.laneOf(sends.get(i).position), sends);
    }
    sends.sort(Comparator.comparingLong(NamedProducerCore::numberOf));
    sends.forEach(this::stopIfAside);
    sends.forEach(core::send);
  }

  private void drain(long lane, List<Send> into) {
    Outbox outbox = core.outboxes.get(lane);
    if (outbox != null) {
      core.outboxes.remove(outbox);
      into.addAll(outbox.drain());
    }
  }

  private static long numberOf(Send send) {
    return ((NumberedSend) send).number();
  }
}
