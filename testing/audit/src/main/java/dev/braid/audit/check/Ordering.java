package dev.braid.audit.check;

import static java.util.stream.Collectors.groupingBy;

import dev.braid.audit.history.Event.Answer;
import dev.braid.audit.history.Event.Copy;
import dev.braid.audit.history.Event.Group;
import dev.braid.audit.history.Event.Handled;
import dev.braid.audit.history.Event.Sent;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BinaryOperator;

/** Promises 2 and 3. */
record Ordering(Facts facts, Verdict verdict) {
  private static final Comparator<Handled> BY_END = Comparator.comparingLong(Handled::ended);

  void check() {
    for (List<Sent> order :
        facts.sent().values().stream().collect(groupingBy(Facts::orderOf)).values()) {
      for (int later = 1; later < order.size(); later++) {
        for (Sent earlier : order.subList(0, later)) {
          checkPair(earlier, order.get(later));
        }
      }
    }
    facts.firsts().keySet().stream()
        .filter(Group::strict)
        .forEach(group -> checkParentsFirst(facts.deliveriesTo(group)));
  }

  private void checkPair(Sent earlier, Sent later) {
    if (earlier.id().producer() == later.id().producer()) {
      checkDelivered(Rule.SEND_ORDER, earlier, later);
      // Once a failure has been told, the application may choose to go on past it.
      if (later.returned() < earlier.answered() && facts.stored().containsKey(later.serial())) {
        verdict.require(
            Rule.NO_GAPS,
            facts.stored().containsKey(earlier.serial()),
            () -> later + " was stored without " + earlier);
      }
      if (earlier.answer() != Answer.SAVED && earlier.answered() < later.called()) {
        verdict.require(
            Rule.PAUSED_AFTER_FAILURE,
            !facts.stored().containsKey(later.serial()) || facts.isResumedBetween(earlier, later),
            () -> later + " was admitted after " + earlier);
      }
    } else if (earlier.answer() == Answer.SAVED && earlier.answered() <= later.called()) {
      checkDelivered(Rule.ACKNOWLEDGEMENT_ORDER, earlier, later);
    }
  }

  private void checkDelivered(Rule rule, Sent earlier, Sent later) {
    for (Map<Long, Handled> firsts : facts.firsts().values()) {
      Handled first = firsts.get(earlier.serial());
      Handled second = firsts.get(later.serial());
      if (first != null && second != null) {
        verdict.require(rule, first.began() < second.began(), () -> second + " before " + first);
      }
    }
  }

  /** No call gets a child's message until a call has succeeded with each of its ancestors'. */
  private void checkParentsFirst(List<Handled> deliveries) {
    Map<Copy, Handled> done = new HashMap<>();
    deliveries.stream()
        .filter(it -> !it.threw())
        .forEach(it -> done.merge(it.copy(), it, BinaryOperator.minBy(BY_END)));
    Map<Long, Handled> lastOfLane = new HashMap<>();
    done.forEach((copy, it) -> lastOfLane.merge(copy.lane(), it, BinaryOperator.maxBy(BY_END)));
    Map<Long, Optional<Handled>> known = new HashMap<>();
    for (Handled child : deliveries) {
      lastOfAncestors(child.copy().lane(), lastOfLane, known)
          .ifPresent(
              last ->
                  verdict.require(
                      Rule.PARENTS_FIRST,
                      last.ended() < child.call(),
                      () -> child + " before its ancestor's " + last));
    }
  }

  private Optional<Handled> lastOfAncestors(
      long lane, Map<Long, Handled> lastOfLane, Map<Long, Optional<Handled>> known) {
    if (!known.containsKey(lane)) {
      known.put(
          lane,
          facts.parentsOf(lane).stream()
              .<Handled>mapMulti(
                  (parent, out) -> {
                    Optional.ofNullable(lastOfLane.get(parent)).ifPresent(out);
                    lastOfAncestors(parent, lastOfLane, known).ifPresent(out);
                  })
              .max(BY_END));
    }
    return known.get(lane);
  }
}
