package dev.braid.broker.group;

import dev.braid.broker.cluster.PeerMessage;
import dev.braid.broker.lead.LeaderContext;
import dev.braid.protocol.model.Ids;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.ParkedSubKey;
import dev.braid.protocol.model.Range;
import dev.braid.protocol.port.Clock;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Parents first. A lane is not sent to a group until the group has finished each of its parents. A
 * parent is not finished until it was itself released, so that covers every ancestor.
 *
 * <p>The child's leader asks, and the parent's answers at the moment of the commit. The question is
 * repeated only in case it was lost, or a leader changed; so neither log need remember it.
 */
final class ParentGate {
  private static final long ASK_NANOS = 100 * Clock.MILLISECOND;
  private static final long ASK_FOR_STOPPED_GROUP_NANOS = Clock.SECOND;

  /** Finds a lane's delivery to a group; or null. */
  interface Lookup {
    LaneDelivery of(long lane, int group);
  }

  private final LeaderContext leader;
  private final Lookup deliveries;

  /** By parent and then by group: unanswered questions, and the node that asked each. */
  private final Map<Long, Map<Integer, Map<PeerMessage.Await, Integer>>> questions =
      new HashMap<>();

  ParentGate(LeaderContext leader, Lookup deliveries) {
    this.leader = leader;
    this.deliveries = deliveries;
  }

  void ask(LaneDelivery child) {
    if (!child.isDueToAskParents(
        child.members().isLive() ? ASK_NANOS : ASK_FOR_STOPPED_GROUP_NANOS)) {
      return;
    }
    Subscription subscription = child.subscription();
    LaneInfo lane = child.lane().info();
    Range range = subscription.group().settings().strict() ? Range.ALL : lane.range();
    for (long parent : subscription.unfinishedParents()) {
      leader
          .node()
          .peers()
          .sendToLeader(
              new PeerMessage.Await(Ids.logOf(parent), parent, child.group(), range, lane.id()));
    }
  }

  void onAwait(int from, PeerMessage.Await question) {
    if (!tryToAnswer(question, from)) {
      questions
          .computeIfAbsent(question.parent(), _ -> new TreeMap<>())
          .computeIfAbsent(question.group(), _ -> new LinkedHashMap<>())
          .put(question, from);
    }
  }

  /** Answers each question about this parent that now can be. */
  void answer(long parent) {
    for (int group : List.copyOf(questions.getOrDefault(parent, Map.of()).keySet())) {
      answer(parent, group);
    }
  }

  /** The same, for one group, at a cost that does not grow with the number of groups. */
  void answer(long parent, int group) {
    Map<Integer, Map<PeerMessage.Await, Integer>> byGroup = questions.get(parent);
    Map<PeerMessage.Await, Integer> about = byGroup == null ? null : byGroup.get(group);
    if (about != null) {
      about.entrySet().removeIf(asked -> tryToAnswer(asked.getKey(), asked.getValue()));
      byGroup.remove(group, Map.of());
      questions.remove(parent, Map.of());
    }
  }

  /** Returns whether the question may be forgotten. */
  private boolean tryToAnswer(PeerMessage.Await question, int from) {
    LaneDelivery parent = deliveries.of(question.parent(), question.group());
    boolean finished =
        parent == null
            ? leader.lanes().isGone(question.parent()) && !isGroupDeleted(question.group())
            : parent.subscription().hasFinished(question.range());
    if (finished) {
      long child = question.child();
      List<ParkedSubKey> parked =
          parent == null ? List.of() : parent.subscription().cursor().parking().subKeys();
      var answer =
          new PeerMessage.Finished(
              Ids.logOf(child), question.parent(), question.group(), child, parked);
      leader.node().peers().send(from, answer);
    }
    // With no delivery, the log has yet to adopt the group, or has dropped it.
    return finished || parent == null;
  }

  /**
   * A lane is retired only once every group has finished it. But it also goes with its topic, and
   * does not wait for a group that was deleted; and the child's log may not yet know of either.
   */
  private boolean isGroupDeleted(int group) {
    return leader.lanes().catalog().hasDropped(group);
  }

  /**
   * What the parent's log has committed stays true, so delivery need not wait for this log to
   * record it; unless sub-keys are parked, which workers must be told with their grants.
   */
  void onFinished(PeerMessage.Finished finished) {
    LaneDelivery child = deliveries.of(finished.child(), finished.group());
    if (child != null
        && child.subscription().onParentFinished(finished.parent(), finished.parked())) {
      leader.mark("group.released");
      leader.proposals().add(child.subscription().release());
      child.pump();
      answer(finished.child(), finished.group());
    }
  }

  /** Tells a parent that it may be retired, once its child no longer needs to ask it. */
  void onAwaitInherited(int from, PeerMessage.AwaitInherited question) {
    LaneDelivery child = deliveries.of(question.child(), question.group());
    if (child == null
        ? leader.lanes().isGone(question.child())
        : child.subscription().cursor().released()) {
      long parent = question.parent();
      var answer =
          new PeerMessage.Inherited(Ids.logOf(parent), question.child(), question.group(), parent);
      leader.node().peers().send(from, answer);
    }
  }
}
