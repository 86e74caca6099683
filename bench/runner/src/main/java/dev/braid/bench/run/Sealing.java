package dev.braid.bench.run;

import dev.braid.bench.history.Span;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A seal that is beginning, as its leader announces it in its log. */
record Sealing(String kind, long lane, Span range) {
  private static final Pattern LINE =
      Pattern.compile(
          "sealing: kind=(\\w+) lanes=\\[(\\d+)[^]]*] range=\\[(\\p{XDigit}+),(\\p{XDigit}+)\\)");

  static Optional<Sealing> parse(String line) {
    Matcher found = LINE.matcher(line);
    return found.find()
        ? Optional.of(
            new Sealing(
                found.group(1),
                Long.parseLong(found.group(2)),
                new Span(Long.parseLong(found.group(3), 16), Long.parseLong(found.group(4), 16))))
        : Optional.empty();
  }

  /** A lane's ID ends in the number of its log. */
  int log() {
    return (int) (lane % 10_000);
  }

  boolean concerns(String key) {
    return range.overlaps(Span.ofKey(key));
  }
}
