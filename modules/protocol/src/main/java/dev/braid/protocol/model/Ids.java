package dev.braid.protocol.model;

/**
 * Lanes and grants are numbered by the log that holds them, and their IDs say which: 170003 is in
 * log 3.
 */
public final class Ids {
  public static final int LOGS = 10_000;

  /** The log that carries the controller. It carries no lanes. */
  public static final int CONTROLLER_LOG = 0;

  /** Nodes are numbered from 1. */
  public static final int NO_NODE = 0;

  private Ids() {}

  public static long of(long number, int log) {
    return number * LOGS + log;
  }

  public static int logOf(long id) {
    return Math.floorMod(id, LOGS);
  }

  public static long numberOf(long id) {
    return id / LOGS;
  }

  /** Whether a lane is one of those with which its topic was created. */
  public static boolean isStarting(long lane) {
    return numberOf(lane) % 2 == 1;
  }
}
