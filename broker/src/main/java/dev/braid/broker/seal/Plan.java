package dev.braid.broker.seal;

import dev.braid.broker.lane.Lane;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.Range;
import dev.braid.protocol.model.Seal;
import java.util.List;

/** A seal that has been decided on, before its children have logs or IDs. */
record Plan(
    Seal.Kind kind,
    List<Lane> parents,
    List<Plan.Piece> pieces,
    LaneInfo.Origin origin,
    List<Integer> candidates,
    Urgency urgency,
    String reason) {

  enum Urgency {
    /** It would rather go ahead with half its candidates than wait for the rest. */
    URGENT,
    EARLY,
    /** It is called off unless a log that is keeping up answers. */
    IF_ROOM
  }

  /**
   * A child to be.
   *
   * @param stays whether it keeps its parent's log and workers
   */
  record Piece(Range range, double messagesPerSecond, boolean stays) {}

  Range range() {
    return new Range(pieces.getFirst().range().start(), pieces.getLast().range().end());
  }

  List<Long> parentIds() {
    return parents.stream().map(Lane::id).toList();
  }

  int leaving() {
    return (int) pieces.stream().filter(piece -> !piece.stays()).count();
  }

  double messagesPerSecond() {
    return pieces.stream().mapToDouble(Piece::messagesPerSecond).sum();
  }

  LaneInfo child(long id, Piece piece) {
    int epoch = parents.stream().mapToInt(parent -> parent.info().epoch()).max().orElseThrow() + 1;
    return new LaneInfo(
        id, parents.getFirst().info().topic(), piece.range(), epoch, parentIds(), origin);
  }
}
