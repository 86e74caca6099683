package dev.braid.broker.cluster;

import java.util.Optional;
import java.util.stream.Stream;

/** What a node's rules say of named producers. The defaults are for a node without credentials. */
public interface NameRules {
  NameRules NONE = new NameRules() {};

  default boolean hasAlias(String principal) {
    return false;
  }

  /** Whose names this principal's producers have in the topic, if an operator has said. */
  default Optional<String> aliasOf(String principal, String topic) {
    return Optional.empty();
  }

  /** The principals that a rule lets produce to it. */
  default Stream<String> producersOf(String topic) {
    return Stream.empty();
  }
}
