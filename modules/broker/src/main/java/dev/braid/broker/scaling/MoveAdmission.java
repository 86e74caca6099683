package dev.braid.broker.scaling;

import dev.braid.broker.cluster.PeerMessage;
import dev.braid.broker.lead.LeaderContext;
import dev.braid.broker.load.LogDelay;
import dev.braid.protocol.control.AimdWindow;
import dev.braid.protocol.port.Clock;
import java.util.List;
import java.util.function.DoubleSupplier;

/**
 * Estimates a log's capacity by AIMD: it halves when the log has to shed lanes, and then slowly
 * grows, since the cause may have passed. A lane moves in only if it fits.
 */
final class MoveAdmission {
  /** The highest estimate, as a share of what one lane may take. */
  private static final double MOST_CAPACITY = 0.4;

  /** How long a lane that has been let in takes to show in the meters. */
  private static final long ARRIVING_NANOS = 1_500 * Clock.MILLISECOND;

  /** The time in which a low estimate doubles. */
  private static final double STEP_NANOS = 600 * Clock.SECOND;

  /** The same, if most logs have shed too: the cause was common to all, such as a cold start. */
  private static final double QUICK_STEP_NANOS = 5 * Clock.SECOND;

  /** A lane with this share of the capacity makes no difference, and may be needed for a merge. */
  private static final double TRICKLE = 0.01;

  private final LeaderContext leader;
  private final LogDelay delay;
  private final DoubleSupplier logMessagesPerSecond;
  private final double mostCapacity;
  private final AimdWindow estimate;
  private double arriving;
  private long estimatedAt;
  private boolean commonCause;

  MoveAdmission(LeaderContext leader, LogDelay delay, DoubleSupplier logMessagesPerSecond) {
    this.leader = leader;
    this.delay = delay;
    this.logMessagesPerSecond = logMessagesPerSecond;
    this.mostCapacity = MOST_CAPACITY * leader.tuning().laneMessagesPerSecond();
    this.estimate = new AimdWindow(TRICKLE * mostCapacity, mostCapacity);
    this.estimatedAt = leader.nanos();
    estimate.resize(mostCapacity);
  }

  void onShed(double messagesPerSecond) {
    commonCause = false;
    estimate.resize(messagesPerSecond / 2);
    estimatedAt = leader.nanos();
  }

  /** Compares with the other logs, as the controller last listed them. */
  void review(List<PeerMessage.Load> logs) {
    List<PeerMessage.Load> others = logs.stream().filter(it -> it.log() != leader.log()).toList();
    long lowered =
        others.stream().filter(it -> it.capacity() > 0 && it.capacity() < mostCapacity / 2).count();
    commonCause |= 2 * lowered > others.size();
  }

  /** In messages a second. A log that has just caught up has none to offer yet. */
  double capacity() {
    estimate.increase(
        (leader.nanos() - estimatedAt) / (commonCause ? QUICK_STEP_NANOS : STEP_NANOS));
    estimatedAt = leader.nanos();
    return delay.wasBehindLately() ? 0 : estimate.size();
  }

  /** Lanes ask together, as they fall quiet together, so each that is let in counts at once. */
  boolean admit(double messagesPerSecond) {
    double load = logMessagesPerSecond.getAsDouble() + arriving;
    double capacity = capacity();
    boolean trickle = messagesPerSecond < TRICKLE * capacity && load <= mostCapacity;
    boolean fits = load + (capacity < mostCapacity ? messagesPerSecond : 0) < capacity;
    if (!fits && !trickle) {
      leader.mark("seal.move_declined");
      return false;
    }
    delay.onLaneMovingIn();
    arriving += messagesPerSecond;
    leader.schedule(ARRIVING_NANOS, () -> arriving -= messagesPerSecond);
    return true;
  }
}
