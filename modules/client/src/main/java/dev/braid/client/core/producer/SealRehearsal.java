package dev.braid.client.core.producer;

import static dev.braid.protocol.Invariant.check;

import dev.braid.protocol.model.Address;
import dev.braid.protocol.model.Range;
import dev.braid.protocol.model.Routes;
import dev.braid.protocol.wire.Refusal;
import dev.braid.protocol.wire.Reply;
import java.util.List;

/**
 * Runs what a producer does with a seal, so that its first real one does not stall a shared thread
 * on linking that code.
 */
public final class SealRehearsal {
  /** Reflection writes code for a record once it has been used about half this often. */
  private static final int TIMES = 256;

  private SealRehearsal() {}

  public static void play() {
    for (int i = 0; i < TIMES; i++) {
      playOnce();
    }
  }

  private static void playOnce() {
    List<Routes.ToLane> halves =
        List.of(
            new Routes.ToLane(2, 1, Range.ALL.part(0, 2)),
            new Routes.ToLane(3, 1, Range.ALL.part(1, 2)));
    Routes routes =
        new Routes(
            halves,
            List.of(new Routes.ToLog(1, 1, 1, List.of(1))),
            List.of(new Routes.ToNode(1, new Address("node", 1))));
    Reply refusal = new Reply.Refused(1, 0, 0, new Refusal.Sealed(0, 0, 0, routes));
    check(
        Reply.CODEC.decode(Reply.CODEC.encode(refusal)) instanceof Reply.Refused,
        "a refusal survives the wire");
    check(
        LaneMap.of(List.of(new Routes.ToLane(1, 0, Range.ALL))).orElseThrow().replace(1, halves),
        "two halves cover a lane");
    new Outbox(1, 0).acquit(0);
  }
}
