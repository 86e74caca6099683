package dev.braid.broker.access;

import java.util.Locale;

/** What a rule can allow. */
public enum Action {
  PRODUCE,
  /** Join some groups of a topic, and read its lanes outside any. */
  CONSUME,
  /** Change a topic, its groups and its lanes; over all topics, also the nodes. Implies OBSERVE. */
  ADMINISTER,
  /** See a topic's layout; over all topics, also nodes' reports, metrics and the console. */
  OBSERVE;

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
