package dev.braid.broker.seal;

import dev.braid.broker.cluster.LogLoads;
import dev.braid.broker.cluster.Room;
import dev.braid.broker.lead.LeaderContext;
import dev.braid.broker.load.LogDelay;
import dev.braid.protocol.port.Clock;
import java.util.function.DoubleSupplier;
import java.util.function.Supplier;

/** Decides whether a log can take in a lane that is moving, and that could stay where it is. */
final class MoveAdmission {
  /** A log that takes this share of what one lane may is too busy. */
  private static final double BUSY_LOG = 0.4;

  /** How long a lane that has been let in takes to show in the meters. */
  private static final long ARRIVING_NANOS = 1_500 * Clock.MILLISECOND;

  /** A load that was too much is approached again over this long: the cause may have passed. */
  private static final long FORGETTING_NANOS = 600 * Clock.SECOND;

  /** A lane with this share of the ceiling makes no difference, and may be needed for a merge. */
  private static final double TRICKLE = 0.01;

  private final LeaderContext context;
  private final LogDelay delay;
  private final DoubleSupplier logMessagesPerSecond;
  private final Supplier<LogLoads> loads;
  private double arriving;
  private double tooMuch = Double.POSITIVE_INFINITY;
  private long tooMuchAt;

  MoveAdmission(
      LeaderContext context,
      LogDelay delay,
      DoubleSupplier logMessagesPerSecond,
      Supplier<LogLoads> loads) {
    this.loads = loads;
    this.context = context;
    this.delay = delay;
    this.logMessagesPerSecond = logMessagesPerSecond;
    this.tooMuchAt = context.nanos();
  }

  void onTooMuch(double messagesPerSecond) {
    tooMuch = messagesPerSecond;
    tooMuchAt = context.nanos();
  }

  /** So that lanes do not bounce, the log stays well short of what was last too much for it. */
  boolean admit(double messagesPerSecond) {
    double ceiling = tooMuch / 2 * (1 + (double) (context.nanos() - tooMuchAt) / FORGETTING_NANOS);
    return admitUpTo(ceiling, messagesPerSecond);
  }

  /** An operator is refused only for how busy the log is now. */
  boolean admitByHand(double messagesPerSecond) {
    return admitUpTo(Double.POSITIVE_INFINITY, messagesPerSecond);
  }

  /** Lanes ask together, as they fall quiet together, so each that is let in counts at once. */
  private boolean admitUpTo(double ceiling, double messagesPerSecond) {
    double load = logMessagesPerSecond.getAsDouble() + arriving;
    if (isTooBusy(load)
        || (load + messagesPerSecond > ceiling && messagesPerSecond > TRICKLE * ceiling)) {
      context.mark("seal.move_declined");
      return false;
    }
    delay.onLaneMovingIn();
    arriving += messagesPerSecond;
    context.schedule(ARRIVING_NANOS, () -> arriving -= messagesPerSecond);
    return true;
  }

  /** After a failover every log has been behind, so then its loop must tell whether it has room. */
  private boolean isTooBusy(double load) {
    LogLoads others = loads.get();
    return others.room().matters()
        ? others.room().percentOf(context.log()) > Room.BRIM_PERCENT
            || (delay.wasBehindLately() && !others.isUsualDelay(delay.millis()))
        : delay.wasBehindLately() || load > BUSY_LOG * context.tuning().laneMessagesPerSecond();
  }
}
