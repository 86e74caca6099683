package dev.braid.view;

import dev.braid.protocol.model.Failure;
import dev.braid.protocol.model.NodeReport.OfLane;
import dev.braid.protocol.model.NodeReport.OfStuck;
import java.util.List;

/**
 * A message on which a group's handler keeps throwing.
 *
 * @param replayed whether it is a dead letter, whose offset is its number
 * @param countedAttempts those that rejected it as poison, and count towards dead-lettering it
 * @param holdsUpChildren whether its lane is sealed and not passed, so that the lane's children
 *     wait for it
 */
public record StuckMessage(
    String id,
    String key,
    String subKey,
    long lane,
    long offset,
    boolean replayed,
    int attempts,
    int countedAttempts,
    double seconds,
    String worker,
    boolean holdsUpChildren,
    String error) {

  static StuckMessage of(OfLane lane, OfStuck stuck) {
    Failure failure = stuck.failure();
    return new StuckMessage(
        failure.id().toString(),
        failure.subKey().key(),
        failure.subKey().subKey(),
        lane.lane(),
        failure.offset(),
        stuck.replayed(),
        failure.attempts(),
        failure.countedAttempts(),
        stuck.millis() / 1e3,
        Long.toHexString(stuck.worker()),
        lane.sealed() && !stuck.passed(),
        failure.error());
  }

  static String table(List<StuckMessage> messages) {
    Table<StuckMessage> table =
        new Table<>(messages)
            .left("STUCK MESSAGE", StuckMessage::id)
            .left("KEY", StuckMessage::key)
            .left("SUB-KEY", StuckMessage::subKey)
            .right("LANE", StuckMessage::lane)
            .right("OFFSET", it -> (it.replayed ? "dead letter " : "") + it.offset)
            .right("ATTEMPTS", StuckMessage::attempts)
            .right("COUNTED", StuckMessage::countedAttempts)
            .right("FOR", it -> Units.seconds(it.seconds))
            .left("ERROR", StuckMessage::error);
    return table
        + (messages.stream().anyMatch(StuckMessage::holdsUpChildren)
            ? "A sealed lane's children wait for its stuck messages. 'braid group pass' frees the"
                + " other sub-keys.\n"
            : "")
        + "Fix the handler or its database, or see 'braid group skip --help' and 'braid group"
        + " dead-letter --help'.\n";
  }
}
