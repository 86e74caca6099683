package dev.braid.audit.check;

import dev.braid.audit.history.Event.Answer;
import dev.braid.audit.history.Event.Copy;
import dev.braid.audit.history.Event.Handled;
import dev.braid.audit.history.Event.Led;
import dev.braid.audit.history.Event.Sent;
import dev.braid.audit.history.Event.Stored;
import java.util.HashSet;
import java.util.Set;

/** Promises 1 and 4, and the truth of errors: the answers, the lanes and the deliveries agree. */
record Storage(Facts facts, Verdict verdict) {
  void check() {
    facts.sent().values().forEach(this::checkAnswer);
    Set<Long> seen = new HashSet<>();
    for (Stored stored : facts.history().all(Stored.class)) {
      Copy copy = stored.copy();
      checkCopy(copy);
      verdict.require(Rule.STORED_ONCE, seen.add(copy.serial()), () -> copy);
      facts
          .firsts()
          .forEach(
              (group, firsts) ->
                  verdict.require(
                      Rule.STORED_IS_DELIVERED,
                      firsts.containsKey(copy.serial()),
                      () -> group.name() + " never got " + copy));
    }
    for (Handled handled : facts.history().all(Handled.class)) {
      checkCopy(handled.copy());
      Copy stored = facts.stored().get(handled.copy().serial());
      verdict.require(
          Rule.DELIVERED_IS_STORED, handled.copy().equals(stored), () -> handled + " is " + stored);
    }
    for (Led led : facts.history().all(Led.class)) {
      int voters = led.machines().size();
      verdict.require(
          Rule.REPLICAS_APART,
          voters <= 3 && Set.copyOf(led.machines()).size() == voters,
          () -> led);
    }
  }

  private void checkAnswer(Sent sent) {
    boolean stored = facts.stored().containsKey(sent.serial());
    verdict.require(Rule.ANSWERED, sent.answer() != Answer.NONE, () -> sent);
    if (sent.answer() == Answer.SAVED) {
      verdict.require(Rule.ACKNOWLEDGED_IS_STORED, stored, () -> sent);
    } else if (sent.answer() == Answer.NOT_WRITTEN) {
      verdict.require(Rule.NOT_WRITTEN_IS_TRUE, !stored, () -> sent);
    }
  }

  private void checkCopy(Copy copy) {
    Sent sent = facts.sent().get(copy.serial());
    verdict.require(Rule.INTACT, sent != null, () -> copy);
    if (sent != null) {
      verdict.require(Rule.SAME_ID, sent.id().equals(copy.id()), () -> copy + " was " + sent);
    }
  }
}
