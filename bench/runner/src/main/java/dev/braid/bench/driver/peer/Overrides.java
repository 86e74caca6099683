package dev.braid.bench.driver.peer;

import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * For whoever can tune a peer better: an environment variable such as {@code
 * BENCH_KAFKA="run:producers=50 producer:linger.ms=5 broker:NAME=VALUE"}.
 */
public record Overrides(String variable) {
  Optional<String> given() {
    return Optional.ofNullable(System.getenv(variable)).filter(text -> !text.isBlank());
  }

  public Map<String, String> of(String party) {
    return given().stream()
        .flatMap(text -> Stream.of(text.split("\\s+")))
        .filter(word -> word.startsWith(party + ":"))
        .map(word -> word.substring(party.length() + 1).split("=", 2))
        .collect(Collectors.toMap(pair -> pair[0], pair -> pair[1], (_, later) -> later));
  }

  public int number(String party, String name, int otherwise) {
    return Optional.ofNullable(of(party).get(name)).map(Integer::parseInt).orElse(otherwise);
  }

  /** As lines for the end of a properties file. */
  public String lines(String party) {
    return of(party).entrySet().stream()
        .map(setting -> setting + "\n")
        .collect(Collectors.joining());
  }
}
