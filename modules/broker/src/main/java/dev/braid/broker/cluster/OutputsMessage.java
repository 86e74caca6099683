package dev.braid.broker.cluster;

import dev.braid.protocol.codec.Tag;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.Range;
import java.util.List;

/** Between the leader that holds forwarded outputs, and a leader of their topic's lanes. */
public sealed interface OutputsMessage {
  /** In order, and with no gap: every earlier output in that range is stored. */
  record ForLane(long lane, Range range, List<byte[]> records) {}

  /**
   * Asks a log to store one producer's outputs, unless it has.
   *
   * @param owner as in {@code Numbering}
   * @param floor all with lower numbers are stored, in any lane
   */
  @Tag(1)
  record Append(int fromLog, long call, int topic, int owner, long floor, List<ForLane> lanes)
      implements OutputsMessage {}

  /**
   * What that log has committed.
   *
   * @param stored the lanes whose records are all in the topic
   * @param successors the children of those of the others that are sealed
   * @param reason why any other was refused; or empty
   */
  @Tag(2)
  record Answer(long call, int node, List<Long> stored, List<LaneInfo> successors, String reason)
      implements OutputsMessage {}
}
