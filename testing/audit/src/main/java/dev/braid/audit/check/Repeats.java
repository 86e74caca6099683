package dev.braid.audit.check;

import dev.braid.audit.history.Event.Answer;
import dev.braid.audit.history.Event.Attempt;
import dev.braid.audit.history.Event.Sent;
import java.util.List;

/** The answers to messages that were sent again, by a named producer or by {@code resend}. */
record Repeats(Facts facts, Verdict verdict) {
  void check() {
    facts.attempts().values().forEach(all -> all.forEach(it -> checkAttempt(it, all)));
    List<Attempt> all = facts.history().all(Attempt.class);
    for (boolean named : List.of(true, false)) {
      List<Attempt> some = all.stream().filter(it -> it.named() == named).toList();
      verdict.note(
          "%s: %d messages, %d attempts, %d unknown, %d not written, %d confirmed as duplicates"
              .formatted(
                  named ? "named" : "resent",
                  some.stream().map(Attempt::serial).distinct().count(),
                  some.size(),
                  some.stream().filter(it -> it.answer() == Answer.UNKNOWN).count(),
                  some.stream().filter(it -> it.answer() == Answer.NOT_WRITTEN).count(),
                  some.stream().filter(Attempt::duplicate).count()));
    }
  }

  private void checkAttempt(Attempt attempt, List<Attempt> all) {
    verdict.require(Rule.ANSWERED, attempt.answer() != Answer.NONE, () -> attempt);
    List<Attempt> earlier = all.stream().filter(it -> it.answered() < attempt.called()).toList();
    if (attempt.answer() == Answer.NOT_WRITTEN) {
      verdict.require(
          Rule.NOT_WRITTEN_IS_TRUE,
          !facts.storedIds().contains(attempt.id())
              && earlier.stream().noneMatch(it -> it.answer() == Answer.UNKNOWN),
          () -> attempt + " after " + earlier);
    }
    if (attempt.named() && attempt.answer() == Answer.SAVED) {
      Sent sent = facts.sent().get(attempt.serial());
      verdict.require(Rule.SAME_ID, attempt.id().equals(sent.id()), () -> attempt + " of " + sent);
      // Otherwise a replay could hide the loss of a confirmed message, by storing it again.
      if (earlier.stream().anyMatch(it -> it.answer() == Answer.SAVED)) {
        verdict.require(Rule.REPLAY_IS_DUPLICATE, attempt.duplicate(), () -> attempt + " " + all);
      }
    }
  }
}
