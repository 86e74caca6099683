package dev.braid.broker.retention;

import dev.braid.broker.cluster.Lineage;
import dev.braid.broker.cluster.PeerMessage;
import dev.braid.broker.lane.Lane;
import dev.braid.broker.lead.LeaderContext;
import dev.braid.protocol.model.Ids;
import dev.braid.protocol.model.LaneInfo;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Makes retention drop a parent's messages before its child's. Otherwise a new group would read the
 * parent's, and then meet a gap where the child's had been.
 *
 * <p>A lane with something to drop first asks its parents. They drop all that has been read, and
 * answer once nothing is left of them or of their ancestors.
 */
public final class Expiry {
  private final LeaderContext context;

  /** Lanes of this log that a child has asked to expire, and by which version of the catalog. */
  private final Map<Long, Long> doomed = new HashMap<>();

  /** Parents, in any log, that have answered. */
  private final Set<Long> expired = new HashSet<>();

  /** Those that will never be retired, and have nothing left. */
  private final Set<Long> kept = new HashSet<>();

  Expiry(LeaderContext context) {
    this.context = context;
  }

  /** A request is void once its topic has changed, since retention may have been raised. */
  boolean isDoomed(Lane lane) {
    Long asked = doomed.get(lane.id());
    return asked != null && holdsUpTo(lane, asked, context.lanes().catalog().version());
  }

  /** Whether what was decided for a lane by one catalog is known to be right by a later one. */
  boolean holdsUpTo(Lane lane, long decided, long later) {
    return later <= decided
        || (context.metadata().topicVersion(lane.info().topic()) <= decided
            && later <= context.metadata().catalogVersion());
  }

  /** Asks each parent that has yet to expire, and says whether there was none. */
  boolean clearParents(Lane lane) {
    List<Long> parents = unexpiredParents(lane);
    for (long parent : parents) {
      context.mark("lane.waited_for_parent_to_expire");
      context
          .node()
          .peers()
          .sendToLeader(
              new PeerMessage.Expire(
                  Ids.logOf(parent), parent, context.log(), context.lanes().catalog().version()));
    }
    return parents.isEmpty();
  }

  /** The metadata learns of a parent before its child, so one that it lacks has been retired. */
  private List<Long> unexpiredParents(Lane lane) {
    Lineage lineage = context.metadata().lineage();
    return lane.info().parents().stream()
        .filter(parent -> !expired.contains(parent) && !lineage.isReused(parent, lane.info()))
        .filter(parent -> lineage.hasLane(parent) || !lineage.hasLane(lane.id()))
        .toList();
  }

  public void onExpire(int from, PeerMessage.Expire question) {
    Lane lane = context.lanes().get(question.lane());
    boolean over =
        lane == null
            ? context.lanes().isGone(question.lane())
            : lane.isSpent() && unexpiredParents(lane).isEmpty();
    if (over) {
      context
          .node()
          .peers()
          .send(from, new PeerMessage.Expired(question.fromLog(), question.lane(), false));
    }
    if (lane != null) {
      doomed.merge(lane.id(), question.catalogVersion(), Math::max);
    }
  }

  public void onExpired(PeerMessage.Expired answer) {
    expired.add(answer.lane());
    if (answer.kept()) {
      kept.add(answer.lane());
    }
  }

  /** Tells the children of lanes that would otherwise be retired now. */
  void keep(Set<Long> spent) {
    if (spent.isEmpty()) {
      return;
    }
    for (LaneInfo child : context.metadata().lineage().lanes()) {
      child.parents().stream()
          .filter(spent::contains)
          .map(it -> new PeerMessage.Expired(child.log(), it, true))
          .forEach(context.node().peers()::sendToLeader);
    }
  }

  boolean isKept(long parent) {
    return kept.contains(parent);
  }

  /** Forgets the lanes that are gone. */
  void prune() {
    doomed.keySet().removeIf(lane -> context.lanes().get(lane) == null);
    kept.removeIf(lane -> !context.metadata().lineage().hasLane(lane));
    expired.removeIf(lane -> !context.metadata().lineage().hasLane(lane));
  }
}
