package dev.braid.audit.check;

import static dev.braid.audit.history.History.SECOND;

import dev.braid.audit.history.Event.Copy;
import dev.braid.audit.history.Event.Fault;
import dev.braid.audit.history.Event.Led;
import dev.braid.audit.history.Event.Sealed;
import dev.braid.audit.history.Event.Sent;
import dev.braid.protocol.model.Ids;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.Position;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Which sends the faults excuse from promises 5 and 6. */
final class Excuses {
  /** What promise 5 allows a failover. */
  static final long FAILOVER = 5 * SECOND;

  /** For sends that were in flight as a fault began, and for the age of the last look. */
  static final long LEAD = SECOND;

  /** How long after a majority's return the times are judged again. No document gives one. */
  static final long RECOVERY = 10 * SECOND;

  private record Spell(int log, long from, long until) {}

  private final Facts facts;
  private final List<Fault> outages = new ArrayList<>();
  private final List<Spell> spells = new ArrayList<>();
  private final Map<Long, Long> sealedAt = new HashMap<>();

  Excuses(Facts facts) {
    this.facts = facts;
    for (Sealed sealed : facts.history().all(Sealed.class)) {
      sealed.seal().parents().forEach(parent -> sealedAt.put(parent, sealed.seen()));
    }
    List<Led> looks = facts.history().all(Led.class);
    for (Fault fault : facts.history().all(Fault.class)) {
      if (fault.nodes().size() > 1) {
        outages.add(fault);
        continue;
      }
      Map<Integer, Long> lastLed = new HashMap<>();
      looks.stream()
          .filter(led -> fault.nodes().contains(led.leader()))
          .filter(led -> fault.from() - LEAD <= led.seen() && led.seen() <= fault.until())
          .forEach(led -> lastLed.merge(led.log(), led.seen(), Math::max));
      lastLed.forEach(
          (log, seen) -> spells.add(new Spell(log, fault.from() - LEAD, seen + FAILOVER)));
    }
  }

  /** Nothing is promised about time while more than one node has failed. */
  boolean isOutage(long time) {
    return outages.stream()
        .anyMatch(it -> it.from() - LEAD <= time && time <= it.until() + RECOVERY);
  }

  /** Whether a failed node led its lane, or a parent that the lane may have been waiting on. */
  boolean isAffected(Sent sent) {
    return spells.stream()
        .filter(spell -> spell.from() <= sent.called() && sent.called() <= spell.until())
        .anyMatch(spell -> touches(spell, laneOf(sent)));
  }

  /** Where it was stored, or else the lane that owned its position as it failed. */
  private long laneOf(Sent sent) {
    Copy copy = facts.stored().get(sent.serial());
    if (copy != null) {
      return copy.lane();
    }
    long position = Position.of(sent.key(), sent.subKey());
    return facts.lanes().values().stream()
        .filter(lane -> lane.range().contains(position))
        .filter(lane -> sealedAt.getOrDefault(lane.id(), Long.MAX_VALUE) > sent.answered())
        .min(Comparator.comparingInt(LaneInfo::epoch))
        .map(LaneInfo::id)
        .orElse(0L);
  }

  private boolean touches(Spell spell, long lane) {
    return Ids.logOf(lane) == spell.log()
        || facts.parentsOf(lane).stream()
            .anyMatch(
                parent ->
                    sealedAt.getOrDefault(parent, 0L) >= spell.from() && touches(spell, parent));
  }
}
