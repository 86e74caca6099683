package dev.braid.client.core.producer;

import static dev.braid.protocol.Invariant.check;

import dev.braid.api.SendException.Outcome;
import dev.braid.client.core.Bootstrap;
import dev.braid.protocol.port.Host;
import dev.braid.protocol.wire.Numbering;
import dev.braid.protocol.wire.Problem;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;

/**
 * A producer whose ID and message numbers are given by the caller, so that it can be replaced, or
 * run twice, and store nothing twice. A {@link ProducerCore} does the routing and the retries.
 *
 * <p>Each append tells its log which lower numbers are stored, and the log then takes any of those
 * for a duplicate. Two rules keep that true:
 *
 * <ul>
 *   <li>All the unacknowledged sends in a lane's range are in that lane's outbox, in order.
 *   <li>The first failure stops the producer, so no send is ever stored past a failed one.
 * </ul>
 */
public final class NamedProducerCore {
  private final ProducerCore core;
  private final long memoryMillis;

  /** In order of their numbers. */
  private final Set<NumberedSend> unanswered = new LinkedHashSet<>();

  private long lastNumber = Numbering.NONE;
  private String stoppedBecause;

  /**
   * @param memoryMillis for how long after a send a replay of it is recognised, up to {@link
   *     Numbering#MAX_MEMORY_MILLIS}
   */
  public NamedProducerCore(
      Host host, Bootstrap bootstrap, String topic, int directConnections, long memoryMillis) {
    this.core = new ProducerCore(host, bootstrap, topic, directConnections, this);
    this.memoryMillis = memoryMillis;
  }

  /** Fetches the topic's map, and calls back with the problem, if any. Sends need not wait. */
  public void start(MapFetcher maps, long timeoutNanos, Consumer<Optional<Problem>> done) {
    core.start(maps, timeoutNanos, done);
  }

  /**
   * Numbers must rise. Any lower number that this producer is not given must be stored already, or
   * be given up for good.
   */
  public void send(NumberedSend send) {
    check(send.id.counter() > lastNumber, "a named producer's numbers rise");
    lastNumber = send.id.counter();
    if (stoppedBecause != null) {
      send.fail(Outcome.UNKNOWN, stoppedBecause);
    } else {
      send.producer = this;
      unanswered.add(send);
      core.send(send);
    }
  }

  /**
   * Fails whatever is unanswered, and every later send. Another copy may have stored any of them.
   */
  public void stop(String reason) {
    stop(null, reason);
  }

  /** The refusal that stopped it, if one did, such as a denial. A replay would meet it again. */
  public Optional<Problem> rejection() {
    return Optional.ofNullable(core.rejection);
  }

  /** The conflicting send is null unless that is the reason. */
  void stop(Send conflicting, String reason) {
    if (stoppedBecause != null) {
      return;
    }
    stoppedBecause = reason;
    if (!core.isStopped()) {
      core.stop(reason);
    }
    List<NumberedSend> failed = List.copyOf(unanswered);
    unanswered.clear();
    for (NumberedSend send : failed) {
      send.fail(send == conflicting ? Outcome.CONFLICT : Outcome.UNKNOWN, reason);
    }
  }

  void onSaved(NumberedSend send) {
    check(send.acknowledgement != null, "a numbered send is settled only by its own answer");
    unanswered.remove(send);
    send.onSaved(send.acknowledgement);
  }

  /** The send is about to join the end of the outbox. */
  void onEnqueue(Send send, Outbox outbox) {
    NumberedSend numbered = (NumberedSend) send;
    numbered.after = outbox.last() == null ? Numbering.NONE : numberOf(outbox.last());
    check(numbered.after < numberOf(send), "an outbox is in order of its numbers");
  }

  Numbering numberingOf(Send send, Outbox outbox, LaneMap map) {
    return new Numbering(
        numberOf(unanswered.iterator().next()),
        send == outbox.first() ? Numbering.NONE : ((NumberedSend) send).after,
        map.rangeAt(send.position),
        memoryMillis);
  }

  /**
   * After a change to the map, removes the outboxes of these lanes and those that their sends now
   * belong in, and returns all their sends in order. So a merged lane gets its parents' sends
   * interleaved as they were numbered.
   */
  static List<Send> drain(Collection<Long> lanes, Map<Long, Outbox> outboxes, LaneMap map) {
    List<Send> sends = new ArrayList<>();
    lanes.forEach(lane -> drain(outboxes.remove(lane), sends));
    for (int i = 0; i < sends.size(); i++) {
      drain(outboxes.remove(map.laneOf(sends.get(i).position)), sends);
    }
    sends.sort(Comparator.comparingLong(NamedProducerCore::numberOf));
    return sends;
  }

  private static void drain(Outbox outbox, List<Send> into) {
    if (outbox != null) {
      into.addAll(outbox.drain());
    }
  }

  private static long numberOf(Send send) {
    return ((NumberedSend) send).id.counter();
  }
}
