package trial;

import java.util.*;

/** The words of a plan line: flags, and name=number pairs of which the last wins. */
record Options(List<String> words) {
  boolean has(String flag) {
    return words.contains(flag);
  }

  int number(String name, int fallback) {
    return words.reversed().stream()
        .filter(w -> w.startsWith(name + "="))
        .map(w -> Integer.parseInt(w.substring(name.length() + 1)))
        .findFirst()
        .orElse(fallback);
  }

  Options with(String word) {
    List<String> more = new ArrayList<>(words);
    more.add(word);
    return new Options(more);
  }

  @Override
  public String toString() {
    return String.join(" ", words);
  }
}
