package dev.braid.system;

import java.util.List;
import java.util.Random;
import java.util.stream.Stream;

/**
 * One input of the tenant fuzzer: what a principal creates, and the sequence of requests that each
 * of its connections then repeats.
 *
 * @param groups if there are several, connections join them in turn
 * @param backlog how many messages of 1 KB its first topic holds before the connections open
 * @param burst how many times each step is sent in a row
 * @param pauseMillis between one pass through the steps and the next
 */
record Attack(
    int topics,
    int lanes,
    int groups,
    int backlog,
    int connections,
    Style style,
    int burst,
    int pauseMillis,
    List<Step> steps) {

  /** How its connections behave. */
  enum Style {
    PLAIN,
    /** All act as one producer or worker. */
    SAME_ID,
    /** Only the first of them appends. */
    ONE_PRODUCER,
    /** They read no replies. */
    DEAF,
    /** Appends go through another node. */
    RELAYED,
    /** They send all of a request but its last byte. */
    HALF_SENT
  }

  enum Kind {
    APPEND,
    LOCATE,
    STATUS,
    PROGRESS,
    RETURN,
    FAILED,
    FETCH_MAP,
    DESCRIBE_CLUSTER,
    READ_LANE,
    CREATE_OR_DELETE_TOPIC,
    SEEK_GROUP,
    SPLIT_LANE,
    MERGE_LANES
  }

  /** What is unusual about a request's fields. */
  enum Extreme {
    NONE,
    /** Values and strings as large as the protocol allows. */
    LARGE,
    /** Keys, strings and lists as large as a frame allows. */
    OVERSIZED,
    /** Numbers at their limits. */
    HUGE,
    /** IDs that have been retired. */
    STALE,
    /** IDs that have yet to be given out. */
    EARLY,
    /** Another principal's topic. */
    FOREIGN
  }

  record Step(Kind kind, Extreme extreme) {}

  /**
   * Swarm testing (Groce et al., 2012): an attack uses few kinds of request, each with one extreme,
   * since a flood of everything at once reaches the limit of nothing.
   */
  static Attack draw(Random random) {
    List<Kind> kinds =
        pick(
            random,
            List.of(Kind.APPEND),
            List.of(Kind.STATUS, Kind.PROGRESS),
            List.of(Kind.STATUS, Kind.APPEND),
            List.of(pick(random, Kind.values())),
            Stream.generate(() -> pick(random, Kind.values())).limit(3).toList());
    return new Attack(
        pick(random, 1, 1, 1, 4),
        pick(random, 1, 1, 24, 2_000, 2_000, 20_000),
        pick(random, 1, 1, 1, 1_000),
        pick(random, 0, 3_000),
        pick(random, 3, 24, 600, 2_000),
        random.nextBoolean() ? Style.PLAIN : pick(random, Style.values()),
        pick(random, 1, 1, 400),
        pick(random, 0, 100, 100),
        kinds.stream().map(kind -> new Step(kind, drawExtreme(random))).toList());
  }

  private static Extreme drawExtreme(Random random) {
    return random.nextInt(4) == 0 ? Extreme.NONE : pick(random, Extreme.values());
  }

  @SafeVarargs
  private static <T> T pick(Random random, T... choices) {
    return choices[random.nextInt(choices.length)];
  }

  /** The same, with only the steps that this one of its connections takes. */
  Attack partOf(int connection) {
    List<Step> own =
        steps.stream()
            .filter(
                step -> style != Style.ONE_PRODUCER || connection == 0 || step.kind != Kind.APPEND)
            .toList();
    int pause = own.isEmpty() ? Math.max(1, pauseMillis) : pauseMillis;
    return new Attack(topics, lanes, groups, backlog, connections, style, burst, pause, own);
  }

  /** The same, with few enough connections, lanes and groups to be set up in a moment. */
  Attack smaller(int most) {
    return new Attack(
        topics,
        Math.min(lanes, 10 * most),
        Math.min(groups, 4),
        backlog,
        Math.min(connections, most),
        style,
        burst,
        pauseMillis,
        steps);
  }
}
