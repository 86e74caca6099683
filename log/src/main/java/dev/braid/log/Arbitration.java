package dev.braid.log;

import dev.braid.protocol.model.ReplicaId;
import java.util.List;

/**
 * What the controller has recorded for a log, in place of a replica that was out.
 *
 * @param annulledAt the {@linkplain Pledge pledges} of any earlier version are void
 * @param epochs those that were taken on a pledge, and so have only one witness
 */
public record Arbitration(int log, long annulledAt, List<Epochs.Latest> epochs) {
  public static Arbitration none(int log) {
    return new Arbitration(log, 0, List.of());
  }

  public long epochOf(ReplicaId replica) {
    return Epochs.find(replica, epochs);
  }
}
