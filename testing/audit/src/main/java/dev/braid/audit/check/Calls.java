package dev.braid.audit.check;

import static dev.braid.audit.history.History.SECOND;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import dev.braid.audit.history.Event.Copy;
import dev.braid.audit.history.Event.Crashed;
import dev.braid.audit.history.Event.Fault;
import dev.braid.audit.history.Event.Group;
import dev.braid.audit.history.Event.Handled;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Promise 2, over every call of a handler: batches, retries and replays included. */
final class Calls {
  /** A worker may count as failed once a leader has not heard from it for this long. */
  private static final long LEASE = 2 * SECOND;

  private static final String ROW = "%-12s %9s %9s %8s %8s %8s";

  private final Facts facts;
  private final Verdict verdict;
  private final List<Crashed> crashes;
  private final List<Fault> faults;

  /** Each stored message's place among those of its sub-key. */
  private final Map<Long, Integer> places = new HashMap<>();

  Calls(Facts facts, Verdict verdict) {
    this.facts = facts;
    this.verdict = verdict;
    this.crashes = facts.history().all(Crashed.class);
    this.faults = facts.history().all(Fault.class);
    Map<String, Integer> counts = new HashMap<>();
    facts.stored().values().stream()
        .filter(it -> facts.sent().containsKey(it.serial()) && facts.lanes().containsKey(it.lane()))
        .sorted(Comparator.comparingInt(this::epochOf).thenComparingLong(Copy::offset))
        .forEach(it -> places.put(it.serial(), counts.merge(orderOf(it), 1, Integer::sum)));
  }

  void check() {
    verdict.note("'excused' counts calls that overlapped a failed worker's call of their sub-key");
    verdict.note(ROW.formatted("group", "calls", "max batch", "threw", "replayed", "excused"));
    facts.history().all(Group.class).forEach(this::checkGroup);
  }

  private void checkGroup(Group group) {
    List<Handled> deliveries = facts.deliveriesTo(group);
    int excused = 0;
    for (List<Handled> ofSubKey :
        deliveries.stream()
            .filter(it -> facts.sent().containsKey(it.copy().serial()))
            .sorted(Comparator.comparingLong(Handled::call).thenComparingLong(Handled::began))
            .collect(groupingBy(it -> orderOf(it.copy())))
            .values()) {
      excused += checkOverlaps(ofSubKey);
      checkReplays(ofSubKey);
    }
    Collection<Long> sizes =
        deliveries.stream().collect(groupingBy(Handled::call, counting())).values();
    long threw = deliveries.stream().filter(Handled::threw).count();
    verdict.note(
        ROW.formatted(
            group.name(),
            sizes.size(),
            sizes.stream().max(Long::compare).orElse(0L),
            threw,
            deliveries.size() - threw - facts.firsts().get(group).size(),
            excused));
  }

  /** Returns how many overlaps a worker's failure excused. */
  private int checkOverlaps(List<Handled> ofSubKey) {
    int excused = 0;
    List<Handled> running = new ArrayList<>();
    for (Handled next : ofSubKey) {
      running.removeIf(it -> it.ended() <= next.call() || it.call() == next.call());
      boolean holds = running.stream().allMatch(it -> mayHaveFailed(it, next));
      verdict.require(Rule.ONE_CALL_AT_A_TIME, holds, () -> next + " during " + running);
      excused += holds && !running.isEmpty() ? 1 : 0;
      running.add(next);
    }
    return excused;
  }

  /**
   * Only a call that outlasts a lease is excused, and only if its worker was crashed or a node
   * failed meanwhile. The history cannot show whether a leader really stopped hearing the worker.
   */
  private boolean mayHaveFailed(Handled running, Handled next) {
    if (running.ended() - running.call() < LEASE || running.worker() == next.worker()) {
      return false;
    }
    return crashes.stream()
            .filter(it -> it.group().equals(running.group()) && it.worker() == running.worker())
            .anyMatch(it -> it.at() < next.call())
        || faults.stream()
            .filter(it -> !it.nodes().isEmpty())
            .anyMatch(it -> it.from() < next.call() && running.call() < it.until() + LEASE);
  }

  /** A new call may go back to any message, but from there on none is passed over. */
  private void checkReplays(List<Handled> ofSubKey) {
    List<Handled> done =
        ofSubKey.stream()
            .filter(it -> !it.threw() && places.containsKey(it.copy().serial()))
            .toList();
    for (int i = 1; i < done.size(); i++) {
      Handled last = done.get(i - 1);
      Handled next = done.get(i);
      int step = places.get(next.copy().serial()) - places.get(last.copy().serial());
      verdict.require(
          Rule.REPLAY_ORDER,
          step == 1 || (step < 1 && last.call() != next.call()),
          () -> next + " follows " + last);
    }
  }

  private int epochOf(Copy copy) {
    return facts.lanes().get(copy.lane()).epoch();
  }

  private String orderOf(Copy copy) {
    return Facts.orderOf(facts.sent().get(copy.serial()));
  }
}
