package dev.braid.audit.check;

import static java.util.stream.Collectors.groupingBy;

import dev.braid.audit.history.Event.Answer;
import dev.braid.audit.history.Event.Handled;
import dev.braid.audit.history.Event.Sent;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BinaryOperator;

/** Promises 2 and 3. */
record Ordering(Facts facts, Verdict verdict) {
  private static final Comparator<Handled> BY_TIME = Comparator.comparingLong(Handled::began);

  void check() {
    for (List<Sent> order :
        facts.sent().values().stream().collect(groupingBy(Ordering::orderOf)).values()) {
      for (int later = 1; later < order.size(); later++) {
        for (Sent earlier : order.subList(0, later)) {
          checkPair(earlier, order.get(later));
        }
      }
    }
    facts.history().all(Handled.class).stream()
        .filter(it -> facts.sent().containsKey(it.copy().serial()))
        .sorted(BY_TIME)
        .collect(groupingBy(it -> it.group() + orderOf(facts.sent().get(it.copy().serial()))))
        .values()
        .forEach(this::checkTurns);
    facts.firsts().entrySet().stream()
        .filter(group -> group.getKey().strict())
        .forEach(group -> checkParentsFirst(group.getValue().values()));
  }

  private static String orderOf(Sent sent) {
    return "/" + sent.key() + "/" + sent.subKey();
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

  private void checkTurns(List<Handled> calls) {
    for (int i = 1; i < calls.size(); i++) {
      Handled first = calls.get(i - 1);
      Handled second = calls.get(i);
      verdict.require(
          Rule.ONE_WORKER_AT_A_TIME,
          first.ended() <= second.began(),
          () -> second + " during " + first);
    }
  }

  private void checkParentsFirst(Collection<Handled> firsts) {
    Map<Long, Handled> lastOfLane = new HashMap<>();
    firsts.forEach(it -> lastOfLane.merge(it.copy().lane(), it, BinaryOperator.maxBy(BY_TIME)));
    Map<Long, Optional<Handled>> known = new HashMap<>();
    for (Handled child : firsts) {
      lastOfAncestors(child.copy().lane(), lastOfLane, known)
          .ifPresent(
              last ->
                  verdict.require(
                      Rule.PARENTS_FIRST,
                      last.began() < child.began(),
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
              .max(BY_TIME));
    }
    return known.get(lane);
  }
}
