package dev.braid.bench.kafka;

import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * For whoever can tune Kafka better: {@code BENCH_KAFKA="run:producers=50 producer:linger.ms=5
 * consumer:NAME=VALUE broker:NAME=VALUE"}.
 */
final class Overrides {
  private Overrides() {}

  static Optional<String> given() {
    return Optional.ofNullable(System.getenv("BENCH_KAFKA")).filter(text -> !text.isBlank());
  }

  static Map<String, String> of(String party) {
    return given().stream()
        .flatMap(text -> Stream.of(text.split("\\s+")))
        .filter(word -> word.startsWith(party + ":"))
        .map(word -> word.substring(party.length() + 1).split("=", 2))
        .collect(Collectors.toMap(pair -> pair[0], pair -> pair[1], (_, later) -> later));
  }
}
