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
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Which sends the faults excuse from promises 5 and 6. */
final class Excuses {
  /** What promise 5 allows a failover. */
  static final long FAILOVER = 5 * SECOND;

  /** For sends that were in flight as a fault began, and for the age of the last look. */
  static final long LEAD = SECOND;

  private record Spell(int log, long from, long until) {}

  private final Facts facts;
  private final List<Spell> outages = new ArrayList<>();
  private final List<Spell> failovers = new ArrayList<>();
  private final Map<Long, Long> sealedAt = new HashMap<>();

  Excuses(Facts facts) {
    this.facts = facts;
    for (Sealed sealed : facts.history().all(Sealed.class)) {
      sealed.seal().parents().forEach(parent -> sealedAt.put(parent, sealed.seen()));
    }
    List<Led> looks = facts.history().all(Led.class);
    for (Fault fault : facts.history().all(Fault.class)) {
      long from = fault.from() - LEAD;
      Map<Integer, Led> before = new HashMap<>();
      Set<Integer> led = new HashSet<>();
      for (Led look : looks) {
        if (look.seen() <= fault.from()) {
          before.merge(look.log(), look, (a, b) -> a.seen() > b.seen() ? a : b);
        }
        if (fault.nodes().contains(look.leader())
            && from <= look.seen()
            && look.seen() <= fault.until()) {
          led.add(look.log());
        }
      }
      led.forEach(log -> failovers.add(new Spell(log, from, fault.from() + LEAD + FAILOVER)));
      before.values().stream()
          .filter(look -> hasLostItsMajority(look, fault))
          .forEach(look -> outages.add(new Spell(look.log(), from, fault.until() + FAILOVER)));
    }
  }

  private static boolean hasLostItsMajority(Led log, Fault fault) {
    return 2 * log.voters().stream().filter(fault.nodes()::contains).count() >= log.voters().size();
  }

  /** Nothing is promised about time while its log, or a parent's, has no majority. */
  boolean isInOutage(Sent sent) {
    return isIn(outages, sent);
  }

  /** Whether a node had just failed that led its lane, or a parent that it may have waited on. */
  boolean isInFailover(Sent sent) {
    return isIn(failovers, sent);
  }

  private boolean isIn(List<Spell> spells, Sent sent) {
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
