package dev.braid.audit.history;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.MessageId;
import dev.braid.protocol.model.Range;
import dev.braid.protocol.model.Seal;
import java.util.List;

/** One thing that a client saw. Times are microseconds since 1970, on one monotonic clock. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "is")
public sealed interface Event {
  enum Answer {
    SAVED,
    NOT_WRITTEN,
    UNKNOWN,
    /** No answer came, or an error that did not say whether the message was written. */
    NONE
  }

  /**
   * One call of {@code send}.
   *
   * @param serial the driver's own number for the message, which its value carries
   * @param hot whether its merchant holds sales
   */
  record Sent(
      long serial,
      MessageId id,
      String key,
      String subKey,
      boolean hot,
      long called,
      long returned,
      long answered,
      Answer answer)
      implements Event {
    public Sent with(MessageId given) {
      return new Sent(serial, given, key, subKey, hot, called, returned, answered, answer);
    }

    public Sent with(Answer given, long at) {
      return new Sent(serial, id, key, subKey, hot, called, returned, at, given);
    }
  }

  /** A message as it came back. Its serial is -1 if its keys or value were not as sent. */
  record Copy(long serial, MessageId id, long lane, long offset) {}

  /**
   * One message in one call of a handler.
   *
   * @param call when the call began, which also identifies it
   * @param began when the call reached this message, which orders the messages of a batch
   * @param ended when the call ended
   */
  record Handled(
      String group, long worker, Copy copy, long call, long began, long ended, boolean threw)
      implements Event {}

  /** The driver is about to abort a worker. Its calls may run on. */
  record Crashed(String group, long worker, long at) implements Event {}

  /** The driver is about to accept a gap, by {@code Producer.resume}. */
  record Resumed(long producer, String key, String subKey, long at) implements Event {}

  /** A message that was found by reading its lane, after the last fault. */
  record Stored(Copy copy) implements Event {}

  /** A group that read the topic. It is {@code timed} unless the driver disturbed its workers. */
  record Group(String name, boolean strict, boolean timed) implements Event {}

  /** The first sight of a lane, or of another description under the same ID. */
  record Born(LaneInfo lane) implements Event {}

  /** The first sight of a seal. */
  record Sealed(long seen, Seal seal) implements Event {}

  /** The open lanes' ranges: by the directory at some time, or by their leaders at the end. */
  record Owners(long seen, String source, List<Range> ranges) implements Event {}

  /** A log's leader and its voters' nodes and machines, by the directory. */
  record Led(long seen, int log, int leader, List<Integer> voters, List<String> machines)
      implements Event {}

  /** What was done to these nodes, from when and until when. */
  record Fault(long from, long until, String name, List<Integer> nodes) implements Event {}

  /** The driver itself was held up, which lengthens whatever it was timing. */
  record Hiccup(long from, long until) implements Event {}

  /** Something that should have worked once the faults were over, and did not. */
  record Trouble(String what) implements Event {}
}
