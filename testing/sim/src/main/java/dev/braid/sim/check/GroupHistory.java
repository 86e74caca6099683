package dev.braid.sim.check;

import dev.braid.protocol.model.Delivery;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.MessageId;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;

/** What one group has handled, across all its workers. Checks promises 2 and 3. */
public final class GroupHistory {
  /** One position's first deliveries, and how far the latest pass through them has come. */
  private static final class Run {
    final Map<Long, Sent> latestByProducer = new HashMap<>();
    final Map<Long, Long> firstByProducer = new HashMap<>();
    Sent latestSent;
    int length;
    int next;
  }

  /** A lane's first delivery, and the last that its children wait for, among the group's first. */
  private record Span(int first, int last) {}

  private final String topic;
  private final String name;
  private final boolean strict;
  private final List<Sent> firstDeliveries = new ArrayList<>();
  private final Map<Sent, Integer> placeInRun = new HashMap<>();
  private final Map<Long, Run> runs = new HashMap<>();
  private final Map<Long, Span> spans = new TreeMap<>();
  private final Set<Sent> unchecked = new HashSet<>();
  private final Set<MessageId> skippable = new HashSet<>();
  private Predicate<Delivery> mayBePassed = _ -> false;
  private long owedSince;
  private long ignoredBefore;
  private int redeliveries;

  public GroupHistory(String topic, String name, boolean strict) {
    this.topic = topic;
    this.name = name;
    this.strict = strict;
  }

  public void onHandled(Sent sent, Delivery delivery) {
    if (sent.sentAt < ignoredBefore) {
      unchecked.add(sent);
      return;
    }
    Run run = runs.computeIfAbsent(sent.position, position -> new Run());
    int place = placeInRun.getOrDefault(sent, run.length);
    Promise.NO_GAPS.require(place <= run.next, () -> name + " skipped to " + sent + " in a replay");
    run.next = place + 1;
    if (place < run.length) {
      redeliveries++;
      return;
    }
    requireOrder(run, sent);
    placeInRun.put(sent, run.length++);
    int index = firstDeliveries.size();
    Span span = new Span(index, mayBePassed.test(delivery) ? -1 : index);
    if (delivery.lane() != Delivery.REPLAYED) { // A dead letter is an exception to promise 3.
      spans.merge(
          delivery.lane(), span, (old, now) -> new Span(old.first, Math.max(old.last, now.last)));
    }
    firstDeliveries.add(sent);
  }

  private void requireOrder(Run run, Sent sent) {
    Sent previous = run.latestByProducer.put(sent.id.producer(), sent);
    Promise.ORDERED.require(
        previous == null || previous.id.counter() < sent.id.counter(),
        () -> name + " got " + sent + " after " + previous);
    Promise.ORDERED.require(
        run.latestSent == null || !sent.isSaved() || sent.answeredAt >= run.latestSent.sentAt,
        () -> name + " got " + sent + " after " + run.latestSent + ", sent after it was saved");
    if (run.latestSent == null || sent.sentAt > run.latestSent.sentAt) {
      run.latestSent = sent;
    }
    run.firstByProducer.putIfAbsent(sent.id.producer(), sent.id.counter());
    requireSettled(sent.queuedBehind, sent);
    requireSettled(sent.savedBefore(), sent);
  }

  private void requireSettled(Sent ahead, Sent sent) {
    Promise.NO_GAPS.require(
        ahead == null || isSettled(ahead), () -> name + " got " + sent + " without " + ahead);
  }

  /** For a group that starts late: it is owed only what is sent from this time on. */
  public void owedSince(long nanos) {
    owedSince = nanos;
  }

  /** After a seek, what was sent before this time may be skipped or replayed from any point. */
  public void ignoreBefore(long nanos) {
    ignoredBefore = nanos;
  }

  /** An operator has asked to skip this message, so the group need never handle it. */
  public void maySkip(MessageId id) {
    skippable.add(id);
  }

  /** From now on, children need not have waited for these. */
  public void mayPass(Predicate<Delivery> deliveries) {
    mayBePassed = deliveries;
  }

  /** The first message that is known to be stored and that the group has yet to handle. */
  public Optional<Sent> firstOwed(History history) {
    return history.sends().stream()
        .filter(sent -> (sent.isSaved() || sent.stored != null) && !sent.forfeited)
        .filter(sent -> !isSettled(sent))
        .findFirst();
  }

  private boolean isSettled(Sent sent) {
    return !sent.topic.equals(topic)
        || sent.sentAt < ignoredBefore
        || (sent.rolledBack && sent.stored == null)
        || placeInRun.containsKey(sent)
        || skippable.contains(sent.id)
        || isExcused(sent);
  }

  /** A group may start in the middle of a producer's sub-key, but then misses none of the rest. */
  private boolean isExcused(Sent sent) {
    Run run = runs.get(sent.position);
    return sent.sentAt < owedSince
        && (run == null
            || sent.id.counter()
                < run.firstByProducer.getOrDefault(sent.id.producer(), Long.MAX_VALUE));
  }

  public void requireParentsFirst(Lineage lineage) {
    if (!strict) {
      return;
    }
    Map<Long, Integer> lastWithAncestors = new HashMap<>();
    for (LaneInfo lane : lineage.parentsFirst()) {
      int earlier =
          lane.parents().stream()
              .mapToInt(parent -> lastWithAncestors.getOrDefault(parent, -1))
              .max()
              .orElse(-1);
      Span span = spans.get(lane.id());
      Promise.PARENTS_FIRST.require(
          span == null || earlier < span.first,
          () ->
              "%s got %s before its ancestor's %s"
                  .formatted(name, firstDeliveries.get(span.first), firstDeliveries.get(earlier)));
      lastWithAncestors.put(lane.id(), span == null ? earlier : Math.max(earlier, span.last));
    }
  }

  /** Each message once, in the order in which it was first handled. */
  public List<Sent> handled() {
    return Collections.unmodifiableList(firstDeliveries);
  }

  public boolean hasHandled(Sent sent) {
    return placeInRun.containsKey(sent) || unchecked.contains(sent);
  }

  public int redeliveries() {
    return redeliveries;
  }

  @Override
  public String toString() {
    return name;
  }
}
