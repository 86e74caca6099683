package dev.braid.broker.seal;

import static dev.braid.protocol.Invariant.check;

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
 * @param parents the parents in this log
 * @param remoteParents the parents in other logs, which must freeze them first. Only a merge has
 *     any
 * @param candidates the logs to ask for reservations
 */
public record SealPlan(
    Seal.Kind kind,
    List<Lane> parents,
    List<LaneInfo> remoteParents,
    List<SealPlan.Piece> pieces,
    LaneInfo.Origin origin,
    List<Integer> candidates,
    Urgency urgency,
    String reason) {

  public enum Urgency {
    /** The seal proceeds with half its candidates rather than wait for the rest. */
    URGENT,
    EARLY,
    /** The seal is aborted unless a log answers. */
    IF_ROOM,
    /** The seal is aborted unless a log with much lower latency than this one answers. */
    IF_QUICKER,
    /** The seal is aborted unless every log answers, and the parents are still quiet. */
    IF_QUIET
  }

  /**
   * A planned child lane.
   *
   * @param stays whether it keeps its parent's log and workers
   */
  public record Piece(Range range, double messagesPerSecond, boolean stays) {}

  public SealPlan {
    for (int i = 1; i < pieces.size(); i++) {
      check(
          pieces.get(i - 1).range().end() == pieces.get(i).range().start(),
          "a seal's children are adjacent");
    }
    check(
        pieces.stream().mapToLong(piece -> piece.range().width()).sum()
            == Stream.concat(parents.stream().map(Lane::info), remoteParents.stream())
                .mapToLong(lane -> lane.range().width())
                .sum(),
        "a seal's children cover its parents");
  }

  Range range() {
    return new Range(pieces.getFirst().range().start(), pieces.getLast().range().end());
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

  public int topic() {
    return allParents().findFirst().orElseThrow().topic();
  }

  public int leaving() {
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
