package dev.braid.client.core;

import static dev.braid.protocol.Invariant.check;

import dev.braid.protocol.model.Range;
import dev.braid.protocol.model.Routes;
import dev.braid.protocol.wire.Refusal;
import dev.braid.protocol.wire.Reply;
import java.util.List;

/**
 * Runs what a producer does with a seal, once, so that its first real one does not stall a shared
 * thread on loading that code.
 */
public final class SealRehearsal {
  private SealRehearsal() {}

  public static void play() {
    List<Routes.ToLane> halves =
        List.of(
            new Routes.ToLane(2, 1, Range.ALL.part(0, 2)),
            new Routes.ToLane(3, 1, Range.ALL.part(1, 2)));
    Routes routes = new Routes(halves, List.of(new Routes.ToLog(1, 1, 1, List.of(1))), List.of());
    Reply refusal = new Reply.Refused(1, 0, 0, new Refusal.Sealed(0, 0, routes));
    check(
        Reply.CODEC.decode(Reply.CODEC.encode(refusal)) instanceof Reply.Refused,
        "a refusal survives the wire");
    check(
        new LaneMap(List.of(new Routes.ToLane(1, 0, Range.ALL))).replace(1, halves),
        "two halves cover a lane");
    new Outbox(1, 0).acquit(0);
  }
}
