package dev.braid.broker.cluster;

import dev.braid.protocol.model.Ids;
import java.util.List;

/**
 * What the controller makes of how full the nodes' loops are. Leaders place lanes by it.
 *
 * @param loopMessagesPerSecond how many more messages a second would add a whole loop to a leader's
 *     work; or 0 while no node is busy, when loads alone decide
 * @param steps by log, how full its leader is, in steps that take one byte each
 * @param isShort whether the mean node is full
 * @param leads the logs whose leaders are chosen by room, and not by the order of their replicas
 */
public record Room(
    long loopMessagesPerSecond, List<Integer> steps, boolean isShort, List<Lead> leads) {

  public static final int FORMAT = 6;

  public static final Room AMPLE = new Room(0, List.of(), false, List.of());

  /** A node this full is relieved. */
  public static final int FULL_PERCENT = 80;

  /** A smaller gain may be chance, and is not worth redirecting every producer. */
  public static final int GAIN_PERCENT = 10;

  /** Nothing goes home to a node that would be fuller than this. */
  public static final int ROOMY_PERCENT = FULL_PERCENT - GAIN_PERCENT;

  /** Nothing at all moves to one that would be fuller than this. */
  public static final int BRIM_PERCENT = FULL_PERCENT + GAIN_PERCENT;

  private static final int STEP_PERCENT = 2;
  private static final int MOST_STEPS = 63;

  /** The node that should lead a log. */
  public record Lead(int log, int node) {}

  public static int toSteps(double percent) {
    return Math.clamp(Math.round(percent / STEP_PERCENT), 0, MOST_STEPS);
  }

  /** Whether any node is busy, so that there are figures for each log. */
  public boolean matters() {
    return loopMessagesPerSecond > 0;
  }

  /** How full the log's leader is; or 0. */
  public int percentOf(int log) {
    return log < steps.size() ? STEP_PERCENT * steps.get(log) : 0;
  }

  /** The same, as the messages a second that would make it so. */
  public double workOf(int log) {
    return (double) percentOf(log) * loopMessagesPerSecond / 100;
  }

  /** False if that is not known. */
  public boolean isToSpareAt(int log) {
    return matters() && percentOf(log) < FULL_PERCENT;
  }

  /** Whether lanes with this load, which could stay where they are, may go home to that log. */
  public boolean welcomes(int log, double messagesPerSecond) {
    return !matters()
        || (!isShort
            && percentOf(log) + 100 * messagesPerSecond / loopMessagesPerSecond <= ROOMY_PERCENT);
  }

  /** {@link Ids#NO_NODE} unless its leader is chosen by room. */
  public int leaderOf(int log) {
    for (Lead lead : leads) {
      if (lead.log == log) {
        return lead.node;
      }
    }
    return Ids.NO_NODE;
  }
}
