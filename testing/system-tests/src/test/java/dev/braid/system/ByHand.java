package dev.braid.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.client.Admin;
import dev.braid.client.BraidException;
import dev.braid.protocol.model.Seal;
import dev.braid.protocol.wire.Problem;
import java.util.Optional;

/** Splits that a test needs as its set-up, while a log may change its leader. */
final class ByHand {
  private ByHand() {}

  /** If a leader seals the lane and loses the lead before it answers, the next one refuses. */
  static void split(Admin admin, long lane, int ways) {
    try {
      admin.splitLane(lane, ways);
    } catch (BraidException refused) {
      boolean isInDoubt =
          refused.code() == Problem.Code.INVALID
              && refused.getMessage().contains("may have been carried out");
      if (!isInDoubt || !awaitReason(admin, lane, refused).equals("asked for by an operator")) {
        throw refused;
      }
    }
  }

  /** Why the lane was sealed. If it never is, nothing excuses the refusal. */
  static String awaitReason(Admin admin, long lane, BraidException refused) {
    Optional<String> reason =
        Wait.reading(
            () -> reasonForSealing(admin, lane),
            it -> assertThat(it).as(refused.getMessage()).isPresent());
    return reason.orElseThrow();
  }

  private static Optional<String> reasonForSealing(Admin admin, long lane) {
    return admin.cluster().seals().stream()
        .filter(seal -> seal.parents().contains(lane))
        .map(Seal::reason)
        .findFirst();
  }
}
