package dev.braid.system;

import static dev.braid.system.Attack.Extreme.HUGE;
import static dev.braid.system.Attack.Extreme.LARGE;
import static dev.braid.system.Attack.Extreme.NONE;
import static dev.braid.system.Attack.Extreme.OVERSIZED;
import static dev.braid.system.Attack.Extreme.STALE;
import static dev.braid.system.Attack.Kind.APPEND;
import static dev.braid.system.Attack.Kind.FETCH_MAP;
import static dev.braid.system.Attack.Kind.PROGRESS;
import static dev.braid.system.Attack.Kind.STATUS;
import static dev.braid.system.Attack.Style.DEAF;
import static dev.braid.system.Attack.Style.ONE_PRODUCER;
import static dev.braid.system.Attack.Style.PLAIN;
import static dev.braid.system.Attack.Style.RELAYED;
import static dev.braid.system.Attack.Style.SAME_ID;

import dev.braid.system.Attack.Step;
import java.util.List;

/** The tenant fuzzer's regression corpus. Each of these once stopped a node, or another tenant. */
enum KnownAttack {
  LONG_GROUP_NAMES(1, 1, 1, 0, 600, PLAIN, 1, 100, new Step(STATUS, OVERSIZED)),
  HUGE_COSTS(1, 1, 1, 3_000, 24, PLAIN, 1, 100, new Step(STATUS, HUGE)),
  ONE_WORKER_ON_MANY_CONNECTIONS(
      1, 1, 1, 3_000, 2_000, SAME_ID, 1, 100, new Step(STATUS, NONE), new Step(PROGRESS, NONE)),
  LONG_KEYS(1, 24, 1, 0, 3, PLAIN, 1, 0, new Step(APPEND, OVERSIZED)),
  FUTURE_STAMPS(1, 1, 1, 0, 3, PLAIN, 1, 100, new Step(APPEND, HUGE)),
  FAN_OUT(
      1, 1, 1_000, 0, 600, ONE_PRODUCER, 1, 100, new Step(STATUS, NONE), new Step(APPEND, LARGE)),
  MAPS(1, 2_000, 1, 0, 3, PLAIN, 400, 100, new Step(FETCH_MAP, NONE)),
  APPENDS_TO_A_RETIRED_LANE(1, 2_000, 1, 0, 3, PLAIN, 400, 0, new Step(APPEND, STALE)),
  UNREAD_REFUSALS(1, 2_000, 1, 0, 600, DEAF, 400, 0, new Step(APPEND, STALE)),
  JUNK_THROUGH_RELAYS(1, 1, 1, 0, 24, RELAYED, 400, 0, new Step(APPEND, STALE)),
  MANY_LANES(4, 20_000, 1, 0, 3, PLAIN, 1, 100, new Step(FETCH_MAP, NONE)),
  IDLE_GROUPS(1, 2_000, 1_000, 0, 3, PLAIN, 1, 100, new Step(FETCH_MAP, NONE)),
  EVERY_GROUP_SLOT(1, 1, 1_000, 0, 3, PLAIN, 1, 100, new Step(FETCH_MAP, NONE)),
  BULK_TO_MANY_GROUPS(
      1, 1, 1_000, 0, 600, PLAIN, 1, 100, new Step(STATUS, NONE), new Step(APPEND, LARGE)),
  BULK_TO_MANY_LANES(
      4, 20_000, 1_000, 0, 3, PLAIN, 1, 100, new Step(STATUS, NONE), new Step(APPEND, LARGE));

  @SuppressWarnings("ImmutableEnumChecker") // Its list is unmodifiable.
  final Attack attack;

  KnownAttack(
      int topics,
      int lanes,
      int groups,
      int backlog,
      int connections,
      Attack.Style style,
      int burst,
      int pauseMillis,
      Step... steps) {
    attack =
        new Attack(
            topics, lanes, groups, backlog, connections, style, burst, pauseMillis, List.of(steps));
  }
}
