package dev.braid.audit.check;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;

/** How often each rule was tried and broken, with the first evidence. */
public final class Verdict {
  private static final int MAX_EXAMPLES = 4;

  private final Map<Rule, Long> tried = new EnumMap<>(Rule.class);
  private final Map<Rule, Long> broken = new EnumMap<>(Rule.class);
  private final Map<Rule, List<String>> examples = new EnumMap<>(Rule.class);
  private final List<String> notes = new ArrayList<>();

  void require(Rule rule, boolean holds, Supplier<Object> evidence) {
    tried.merge(rule, 1L, Long::sum);
    if (!holds && broken.merge(rule, 1L, Long::sum) <= MAX_EXAMPLES) {
      examples.computeIfAbsent(rule, _ -> new ArrayList<>()).add(evidence.get().toString());
    }
  }

  void note(String line) {
    notes.add(line);
  }

  public Set<Rule> broken() {
    return broken.keySet();
  }

  @Override
  public String toString() {
    List<String> lines = new ArrayList<>(notes);
    tried.forEach(
        (rule, count) -> {
          long times = broken.getOrDefault(rule, 0L);
          String result = times == 0 ? "held" : "BROKEN " + times;
          lines.add("%-24s %s of %d".formatted(rule, result, count));
          examples.getOrDefault(rule, List.of()).forEach(it -> lines.add("    " + it));
        });
    lines.add(broken.isEmpty() ? "PASSED" : "FAILED " + broken());
    return String.join("\n", lines) + "\n";
  }
}
