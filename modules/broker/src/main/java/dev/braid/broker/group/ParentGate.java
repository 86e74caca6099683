package dev.braid.broker.group;

import dev.braid.broker.cluster.Lineage;
import dev.braid.broker.cluster.PeerMessage;
import dev.braid.broker.lane.Catalog;
import dev.braid.broker.lane.Command;
import dev.braid.broker.lane.Cursor;
import dev.braid.broker.lane.Hold;
import dev.braid.broker.lane.Parking;
import dev.braid.broker.lead.LeaderContext;
import dev.braid.protocol.model.Ids;
import dev.braid.protocol.model.ParkedSubKey;
import dev.braid.protocol.model.Range;
import dev.braid.protocol.port.Clock;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Parents first. A lane's delivery waits until its group has finished each parent; and a parent is
 * not finished until it was itself released, so that covers every ancestor.
 *
 * <p>The child's leader asks, and the parent's answers at the moment of the commit. The question is
 * repeated only in case it was lost, or a leader changed; so neither log need remember it.
 *
 * <p>A group may choose to pass a parent in which only stuck sub-keys are left. The child then
 * commits a {@link Hold} for each unfinished range, reads the rest, and goes on asking about those.
 * In a strict group it does so even for ranges outside its own: see {@link PassedParents}.
 */
final class ParentGate {
  private static final Logger LOG = LoggerFactory.getLogger(ParentGate.class);
  private static final long ASK_NANOS = 100 * Clock.MILLISECOND;
  static final long ASK_SELDOM_NANOS = Clock.SECOND;

  /** Finds a lane's delivery for a group; or null. */
  interface Lookup {
    LaneDelivery of(long lane, int group);
  }

  private final LeaderContext context;
  private final Lookup deliveries;

  /** By parent: unanswered questions, and the node that asked each. */
  private final Map<Long, Map<PeerMessage.Await, Integer>> questions = new HashMap<>();

  ParentGate(LeaderContext context, Lookup deliveries) {
    this.context = context;
    this.deliveries = deliveries;
  }

  void ask(LaneDelivery child) {
    if ((child.isReleased() && !child.hasHolds()) || context.nanos() < child.askParentsAt) {
      return;
    }
    boolean urgent =
        child.members().isLive() && (!child.isReleased() || child.passedParents.isAnyWatched());
    child.askParentsAt = context.nanos() + (urgent ? ASK_NANOS : ASK_SELDOM_NANOS);
    child.passedParents.held().forEach((parent, held) -> ask(child, parent, held));
    if (child.isReleased()) {
      return;
    }
    child
        .inheritance
        .proposeEarly(child.lane.info(), child.group.id(), child.waitingFor)
        .ifPresent(release -> commitPart(child, release));
    for (long parent : child.inheritance.worthAsking(child.waitingFor, child.cursor().parking())) {
      ask(child, parent, List.of());
    }
  }

  private void ask(LaneDelivery child, long parent, List<Range> held) {
    Range range = child.group.awaitedBy(child.lane.info());
    context
        .node()
        .peers()
        .sendToLeader(
            new PeerMessage.Await(
                Ids.logOf(parent), parent, child.group.id(), range, child.lane.id(), held));
  }

  /** At each tick. A lane is passed once all that is left of it is stuck or held. */
  void passIfStuck(LaneDelivery parent) {
    if (!parent.groupLane.mayPass() || parent.cursor().passed() || !parent.cursor().released()) {
      return;
    }
    boolean onlyStuck =
        parent.senders().stream()
            .allMatch(
                it ->
                    it instanceof HeldSender
                        || parent.failures.isStuckAlone(it)
                        || parent.hasFinished(it.range));
    if (onlyStuck && !parent.hasFinished(Range.ALL) && !parent.passProposed) {
      parent.passProposed = true;
      context.mark("group.passed");
      parent.groupLane.audit("the children go on without the sub-keys that are stuck");
      context.proposals().hurry(new Command.Pass(parent.lane.id(), parent.group.id()), _ -> {});
    }
  }

  void onAwait(int from, PeerMessage.Await question) {
    if (!settle(question, from)) {
      questions.computeIfAbsent(question.parent(), _ -> new LinkedHashMap<>()).put(question, from);
    }
  }

  /** Answers each question about this parent that now can be. */
  void answer(long parent) {
    Map<PeerMessage.Await, Integer> about = questions.get(parent);
    if (about != null) {
      about.entrySet().removeIf(asked -> settle(asked.getKey(), asked.getValue()));
      questions.remove(parent, Map.of());
    }
  }

  /** Answers if it can, and says whether the question may be forgotten. */
  private boolean settle(PeerMessage.Await question, int from) {
    Lineage lineage = context.metadata().lineage();
    boolean lost =
        lineage
            .lane(question.child())
            .filter(
                it ->
                    it.parents().contains(question.parent())
                        && lineage.isReused(question.parent(), it))
            .isPresent();
    LaneDelivery parent = lost ? null : deliveries.of(question.parent(), question.group());
    boolean finished =
        parent == null
            ? (lost || context.lanes().isGone(question.parent()))
                && !isGroupDeleted(question.group())
            : parent.hasFinished(question.range());
    Optional<List<Range>> unfinished =
        Optional.ofNullable(parent)
            .filter(it -> it.cursor().passed())
            .map(it -> it.groupLane.unfinished());
    boolean answers =
        finished
            || unfinished
                .filter(
                    it ->
                        isNews(it, question.held())
                            || PassedParents.mustWatch(context, question.held()))
                .isPresent();
    if (answers) {
      long child = question.child();
      List<ParkedSubKey> parked = parent == null ? List.of() : parent.cursor().parking().subKeys();
      var answer =
          new PeerMessage.Finished(
              Ids.logOf(child),
              question.parent(),
              question.group(),
              child,
              parked,
              parent == null,
              unfinished,
              context.node().format().get() >= Hold.SHARED_FORMAT
                  && unfinished.isPresent()
                  && !mayHaveSoundMessages(parent));
      context.node().peers().send(from, answer);
    }
    // With no delivery, the log has yet to adopt the group, or has dropped it.
    return answers || parent == null;
  }

  /**
   * In a passed lane, or its ancestors. A sub-key that was stuck alone has been passed for good.
   */
  private static boolean mayHaveSoundMessages(LaneDelivery passed) {
    return passed.passedParents.mayHaveSoundMessages()
        || passed.senders().stream()
            .filter(it -> it.range.width() > 1 && !(it instanceof HeldSender))
            .anyMatch(it -> !passed.isDone(it) && !passed.failures.isStuckAlone(it));
  }

  private static boolean isNews(List<Range> unfinished, List<Range> held) {
    return held.isEmpty()
        || held.stream()
            .anyMatch(
                range ->
                    unfinished.stream()
                        .noneMatch(it -> it.start() <= range.start() && range.end() <= it.end()));
  }

  /**
   * A lane is retired only once every group has finished it. But it also goes with its topic, and
   * does not wait for a group that was deleted; and the child's log may not yet know of either.
   */
  private boolean isGroupDeleted(int group) {
    Catalog catalog = context.lanes().catalog();
    return group <= catalog.lastId() && catalog.group(group).isEmpty();
  }

  /**
   * What the parent's log has committed stays true, so delivery need not wait for this log to
   * record it; unless sub-keys are parked, which workers must be told with their grants. A retired
   * parent may have passed some to a later leader of this log, so only a commit shows that it had
   * none. And a passed parent's earlier answer, with holds, may yet reach such a leader.
   */
  void onFinished(LaneDelivery child, PeerMessage.Finished finished) {
    child.passedParents.onAnswer(finished.parent(), finished.onlyStuck());
    if (!child.waitingFor.contains(finished.parent())) {
      narrowHolds(child, finished);
      return;
    }
    Range awaited =
        context.node().format().get() >= Hold.SHARED_FORMAT
            ? child.group.awaitedBy(child.lane.info())
            : child.lane.info().range();
    List<Hold> holds =
        new Hold(finished.parent(), awaited)
            .within(finished.unfinished().orElse(List.of()))
            .toList();
    List<ParkedSubKey> parked =
        new Parking(finished.parked(), false)
            .within(child.lane.info().range()).stream()
                .filter(it -> !Cursor.covers(holds, it))
                .toList();
    if (child.inheritance.add(finished.parent(), parked, holds, child.cursor().parking())) {
      child.waitingFor.remove(finished.parent());
    }
    child.mayInheritParking |=
        finished.retired() || finished.unfinished().isPresent() || !parked.isEmpty();
    child
        .inheritance
        .propose(finished.child(), finished.group(), child.waitingFor)
        .ifPresent(release -> commit(child, release));
  }

  /** The next question follows at once, so that the parent's leader has one to answer. */
  private void narrowHolds(LaneDelivery child, PeerMessage.Finished finished) {
    List<Range> unfinished = finished.unfinished().orElse(List.of());
    List<Range> held = child.passedParents.held().get(finished.parent());
    if (held != null && isNews(unfinished, held)) {
      var narrow =
          new Command.NarrowHolds(
              finished.child(),
              finished.group(),
              finished.parent(),
              unfinished,
              new Parking(finished.parked(), false).within(child.lane.info().range()));
      context.proposals().hurry(narrow, _ -> child.askParentsAt = context.nanos());
    }
  }

  private static boolean isHeldFor(LaneDelivery child, long parent) {
    return child.cursor().holds().stream().anyMatch(it -> it.parent() == parent);
  }

  private static boolean hasInherited(LaneDelivery child, long parent) {
    return (child.cursor().released() || child.cursor().inheritedFrom().contains(parent))
        && !isHeldFor(child, parent);
  }

  private void commit(LaneDelivery child, Command.Release release) {
    if (release.partOf().isEmpty()) {
      context.mark("group.released");
      context.proposals().add(release);
      child.pump();
      answer(child.lane.id());
    } else {
      context.mark("group.parked_too_much");
      LOG.warn(
          "group {} has parked more in the parents of lane {} than that can hold. It goes on once"
              + " enough of the sub-keys that are listed in that lane have been released",
          child.group.name(),
          child.lane.id());
      commitPart(child, release);
    }
  }

  private void commitPart(LaneDelivery child, Command.Release release) {
    context
        .proposals()
        .hurry(
            release,
            _ -> {
              child.inheritance.onPartCommitted();
              child.askParentsAt = context.nanos(); // Answers that came meanwhile were dropped.
            });
  }

  /** Tells a parent that it may be retired, once its child no longer needs to ask it. */
  void onAwaitInherited(int from, PeerMessage.AwaitInherited question) {
    LaneDelivery child = deliveries.of(question.child(), question.group());
    if (child == null
        ? context.lanes().isGone(question.child())
        : hasInherited(child, question.parent())) {
      long parent = question.parent();
      context
          .node()
          .peers()
          .send(
              from,
              new PeerMessage.Inherited(
                  Ids.logOf(parent), question.child(), question.group(), parent));
    }
  }
}
