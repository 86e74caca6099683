package dev.braid.protocol.model;

import dev.braid.protocol.codec.Since;
import java.util.List;
import java.util.Optional;

/**
 * Where a span of time lies in a lane. Its messages are between the offsets {@code from} and {@code
 * to}. Others may be there too, if the clocks have gone far back.
 *
 * @param start the first offset that retention has left
 * @param end the offset of the next message
 * @param bornMillis no message of the lane's ancestors is later than this time of day
 * @param droppedMillis no message below {@code start} is later than this time of day
 * @param closed whether it takes no appends, being sealed or frozen
 * @param children empty unless it is sealed
 * @param timeMillis no message from {@code end} on is earlier than this time of day; or 0
 * @param earlier the nearest ancestors that had messages, if they are known. In a lane that was
 *     born in format 6, each has only the positions at which it is the nearest
 * @param history the stamps of its messages
 */
public record LaneExtent(
    long start,
    long from,
    long to,
    long end,
    long bornMillis,
    long droppedMillis,
    boolean closed,
    List<LaneInfo> children,
    @Since(5) long timeMillis,
    @Since(5) Optional<List<Earlier>> earlier,
    @Since(5) List<HistoryStamp> history) {
  /** An ancestor, the offset at which it was sealed, and the history stamp of its last message. */
  public record Earlier(long lane, Range range, long end, @Since(6) long stamp) {
    public Earlier(long lane, Range range, long end) {
      this(lane, range, end, HistoryStamp.UNKNOWN);
    }
  }

  public LaneExtent(
      long start,
      long from,
      long to,
      long end,
      long bornMillis,
      long droppedMillis,
      boolean closed,
      List<LaneInfo> children) {
    this(
        start,
        from,
        to,
        end,
        bornMillis,
        droppedMillis,
        closed,
        children,
        0,
        Optional.empty(),
        List.of());
  }
}
