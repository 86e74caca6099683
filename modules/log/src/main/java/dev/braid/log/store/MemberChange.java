package dev.braid.log.store;

import dev.braid.protocol.codec.Codec;
import dev.braid.protocol.model.ReplicaId;
import java.util.List;

/** One step in a change of membership, and the members after it. */
public record MemberChange(
    Step step, ReplicaId subject, List<ReplicaId> voters, List<ReplicaId> learners) {
  public static final Codec<MemberChange> CODEC = Codec.of(MemberChange.class);

  public enum Step {
    ADD_LEARNER,
    PROMOTE,
    REMOVE
  }
}
