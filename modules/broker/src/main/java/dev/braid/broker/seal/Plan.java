package dev.braid.broker.seal;

import dev.braid.broker.lane.Lane;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.Range;
import dev.braid.protocol.model.Seal;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * A seal that has been decided on, before its children have logs or IDs.
 *
 * @param parents those of this log
 * @param remoteParents those of other logs, which must freeze them first. Only a merge has any
 * @param candidates the logs to ask for reservations
 */
record Plan(
    Seal.Kind kind,
    List<Lane> parents,
    List<LaneInfo> remoteParents,
    List<Plan.Piece> pieces,
    LaneInfo.Origin origin,
    List<Integer> candidates,
    Urgency urgency,
    String reason) {

  enum Urgency {
    /** It would rather go ahead with half its candidates than wait for the rest. */
    URGENT,
    EARLY,
    /** It is called off unless a log answers. */
    IF_ROOM,
    /** It is called off unless a log answers that is much quicker than this one. */
    IF_QUICKER,
    /** It is called off unless every log answers, and the parents are still quiet. */
    IF_QUIET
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

  boolean hasAPieceWithin(Range range) {
    return pieces.stream()
        .anyMatch(it -> range.start() <= it.range.start() && it.range.end() <= range.end());
  }

  private Stream<LaneInfo> allParents() {
    return Stream.concat(parents.stream().map(Lane::info), remoteParents.stream())
        .sorted(Comparator.comparingLong(lane -> lane.range().start()));
  }

  List<Long> parentIds() {
    return allParents().map(LaneInfo::id).toList();
  }

  List<Long> parentsIn(int log) {
    return allParents().filter(lane -> lane.log() == log).map(LaneInfo::id).toList();
  }

  /** How many children that log may be given. A merged lane can only go to the first. */
  int childrenFor(int log) {
    return kind == Seal.Kind.MERGE && log != candidates.getFirst() ? 0 : leaving();
  }

  int topic() {
    return allParents().findFirst().orElseThrow().topic();
  }

  int leaving() {
    return (int) pieces.stream().filter(piece -> !piece.stays()).count();
  }

  double messagesPerSecond() {
    return pieces.stream().mapToDouble(Piece::messagesPerSecond).sum();
  }

  LaneInfo child(long id, Piece piece) {
    int epoch = allParents().mapToInt(LaneInfo::epoch).max().orElseThrow() + 1;
    return new LaneInfo(id, topic(), piece.range(), epoch, parentIds(), origin);
  }
}
