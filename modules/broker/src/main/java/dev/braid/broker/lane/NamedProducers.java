package dev.braid.broker.lane;

import static java.util.Objects.requireNonNull;

import dev.braid.api.MessageId;
import dev.braid.api.TopicSettings;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.Range;
import dev.braid.protocol.model.Records;
import dev.braid.protocol.wire.Numbering;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;

/**
 * One log's deduplication state for named producers, whose records keep their numbers from lane to
 * lane. {@code named.pml} is the model.
 *
 * <p>Invariant: it covers every remembered record that is stored in one of the log's open lanes, or
 * in their ancestors. A seal keeps that true by committing {@link Command.MergeMarks} in each
 * child's log before the child opens. Children in their parents' log need nothing.
 */
public final class NamedProducers {
  /** Named producers are admitted up to this share of a topic's limit on deduplication state. */
  private static final int SHARE_OF_LIMIT = 4;

  /** This much, exported, still fits in one frame. */
  public static final long MAX_CEILING_BYTES = 32 << 20;

  private static final MarkTable EMPTY = new MarkTable();

  private final Map<Integer, MarkTable> topics = new TreeMap<>();
  private final RecentFingerprints recent = new RecentFingerprints();

  /** The heap at which a log refuses names that are new to it. */
  public static long limitBytes(TopicSettings settings) {
    return Math.min(settings.deduplicationBytes() / SHARE_OF_LIMIT, MAX_CEILING_BYTES / 2);
  }

  /** The heap at which a log stops adding marks, and stops exchanging them with other logs. */
  public static long ceilingBytes(TopicSettings settings) {
    return 2 * limitBytes(settings);
  }

  /**
   * Decides whether the record at this place in a frame is to be stored, and if so remembers it.
   */
  AppendResult admit(
      LaneInfo lane, Batch.Numbered append, byte[] frame, int at, int length, long nowMillis) {
    MessageId id = Records.id(frame, at, length);
    long position = Records.position(frame, at, length);
    Range range = lane.range();
    HighWaterMarks known = table(lane.topic()).get(id.producer());
    if (known != null && known.covers(id.counter(), position, position + 1)) {
      return AppendResult.ALREADY_SAVED;
    } else if (append.after() != Numbering.NONE
        && (known == null || !known.covers(append.after(), range.start(), range.end()))) {
      return AppendResult.OUT_OF_ORDER;
    }
    int fingerprint = Records.digest(0, frame, at, length);
    var mark = new HighWaterMarks.Mark(range.start(), range.end(), id.counter(), fingerprint);
    long expiresAtMillis = nowMillis + append.memoryMillis();
    tableToChange(lane.topic())
        .merge(id.producer(), HighWaterMarks.of(append.floor(), mark, expiresAtMillis));
    recent.add(lane.topic(), id.producer(), id.counter(), fingerprint);
    return AppendResult.SAVED;
  }

  /** Compares a record with the one that is stored under its ID, whatever that one's key. */
  public Comparison compare(int topic, byte[] record) {
    MessageId id = Records.id(record, 0, record.length);
    int fingerprint = Records.digest(0, record, 0, record.length);
    HighWaterMarks known = table(topic).get(id.producer());
    Comparison result =
        known == null ? Comparison.UNKNOWN : known.compare(id.counter(), fingerprint);
    return result != Comparison.UNKNOWN
        ? result
        : recent.compare(topic, id.producer(), id.counter(), fingerprint);
  }

  public boolean knows(int topic, long producer) {
    return table(topic).get(producer) != null;
  }

  /** The lowest number that is known to be stored, of a producer that is known. */
  public long first(int topic, long producer) {
    return requireNonNull(table(topic).get(producer)).first();
  }

  /** The highest number that is known to be stored, of a producer that is known. */
  public long highest(int topic, long producer) {
    return requireNonNull(table(topic).get(producer)).highest();
  }

  public long bytes(int topic) {
    return table(topic).bytes();
  }

  public List<byte[]> export(int topic, Range range, long nowMillis) {
    return table(topic).export(range, nowMillis);
  }

  /** The commands that rebuild this state, for a checkpoint. */
  List<Command.MergeMarks> image(long nowMillis) {
    return topics.keySet().stream()
        .flatMap(
            topic ->
                export(topic, Range.ALL, nowMillis).stream()
                    .map(chunk -> new Command.MergeMarks(topic, chunk)))
        .toList();
  }

  void merge(Command.MergeMarks command, long nowMillis) {
    tableToChange(command.topic()).merge(command.chunk(), nowMillis);
  }

  /** Forgets the producers that have expired, and the topics that have been deleted. */
  void expire(long nowMillis, Predicate<Integer> isDeleted) {
    dropTopics(isDeleted);
    topics.values().forEach(table -> table.expire(nowMillis));
  }

  void dropTopics(Predicate<Integer> isDeleted) {
    topics.keySet().removeIf(isDeleted);
  }

  private MarkTable table(int topic) {
    return topics.getOrDefault(topic, EMPTY);
  }

  private MarkTable tableToChange(int topic) {
    return topics.computeIfAbsent(topic, _ -> new MarkTable());
  }
}
