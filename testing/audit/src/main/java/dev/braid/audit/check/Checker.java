package dev.braid.audit.check;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import dev.braid.audit.history.Event.Answer;
import dev.braid.audit.history.Event.Handled;
import dev.braid.audit.history.Event.Sealed;
import dev.braid.audit.history.Event.Sent;
import dev.braid.audit.history.Event.Trouble;
import dev.braid.audit.history.History;
import dev.braid.protocol.model.Seal;
import java.util.Map;
import java.util.TreeMap;

/** Checks a history against every rule. */
public final class Checker {
  private Checker() {}

  /** Times are always reported, and judged only if {@code timed}. */
  public static Verdict check(History history, boolean timed) {
    Facts facts = Facts.of(history);
    Verdict verdict = new Verdict();
    summarize(facts, verdict);
    new Storage(facts, verdict).check();
    new Ordering(facts, verdict).check();
    new Calls(facts, verdict).check();
    new Ownership(facts, verdict).check();
    new Timing(facts, verdict, timed).check();
    history.all(Trouble.class).forEach(it -> verdict.require(Rule.RECOVERS, false, it::what));
    return verdict;
  }

  private static void summarize(Facts facts, Verdict verdict) {
    Map<Answer, Long> answers =
        facts.sent().values().stream().collect(groupingBy(Sent::answer, TreeMap::new, counting()));
    Map<Seal.Kind, Long> seals =
        facts.history().all(Sealed.class).stream()
            .collect(groupingBy(it -> it.seal().kind(), TreeMap::new, counting()));
    long calls = facts.history().all(Handled.class).stream().filter(it -> !it.threw()).count();
    int firsts = facts.firsts().values().stream().mapToInt(Map::size).sum();
    verdict.note(
        "sends %s, stored %d, deliveries %d and %d again, seals %s"
            .formatted(answers, facts.stored().size(), firsts, calls - firsts, seals));
    verdict.require(Rule.EXERCISED, answers.containsKey(Answer.SAVED), () -> "nothing was saved");
    verdict.require(Rule.EXERCISED, seals.containsKey(Seal.Kind.SPLIT), () -> "no split");
    verdict.require(Rule.EXERCISED, seals.containsKey(Seal.Kind.MERGE), () -> "no merge");
  }
}
