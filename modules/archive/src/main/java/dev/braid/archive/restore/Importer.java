package dev.braid.archive.restore;

import dev.braid.archive.names.NameTally;
import dev.braid.client.Admin;
import dev.braid.protocol.Limits;
import dev.braid.protocol.model.Ids;
import dev.braid.protocol.model.PassedNames;
import dev.braid.protocol.model.Records;
import dev.braid.protocol.model.TopicInfo;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;

/** Writes records to a topic that is being restored, each once, and each position's in order. */
final class Importer {
  private static final int BUFFER_BYTES = 32 << 20;
  private static final int CONCURRENT_LOGS = 32;
  private static final int BUFFER_NUMBERS = 100_000;

  private final Admin admin;
  private final TopicInfo topic;

  /** No import spans one, since a log infers named producers' progress for the range of each. */
  private final NavigableSet<Long> cuts;

  /** How many records each lane has taken. */
  private final Map<Long, Long> ends = new ConcurrentHashMap<>();

  /** The open lanes, by their first positions. */
  private final NavigableMap<Long, Long> lanes = new TreeMap<>();

  private NameTally leftOut = new NameTally();
  private List<byte[]> buffer = new ArrayList<>();
  private long bufferBytes;

  Importer(Admin admin, TopicInfo topic, NavigableSet<Long> cuts) {
    this.cuts = cuts;
    this.admin = admin;
    this.topic = topic;
    findLanes();
  }

  private void findLanes() {
    lanes.clear();
    admin.cluster().openLanes(topic.id()).forEach(it -> lanes.put(it.range().start(), it.id()));
    if (lanes.isEmpty()) {
      throw new IllegalStateException("topic " + topic.name() + " has been deleted");
    }
  }

  void add(byte[] record) {
    buffer.add(record);
    bufferBytes += record.length;
    if (bufferBytes >= BUFFER_BYTES) {
      flush();
    }
  }

  void leaveOut(PassedNames names) {
    leftOut.add(names);
  }

  /** The logs must know of a named producer's record even so, or its replay would be stored. */
  void leaveOut(byte[] record) {
    leftOut.add(record, cuts);
    if (leftOut.size() >= BUFFER_NUMBERS) {
      flushLeftOut();
    }
  }

  void flushLeftOut() {
    NameTally.tell(admin, admin.cluster().openLanes(topic.id()), leftOut.names());
    leftOut = new NameTally();
  }

  /** Returns once all that has been added is saved. */
  void flush() {
    while (!buffer.isEmpty()) {
      Map<Long, List<byte[]>> byLane = buffer.stream().collect(Collectors.groupingBy(this::laneOf));
      buffer =
          byLane.keySet().stream().collect(Collectors.groupingBy(Ids::logOf)).values().stream()
              .gather(
                  Gatherers.mapConcurrent(
                      CONCURRENT_LOGS,
                      ofLog ->
                          ofLog.stream()
                              .flatMap(it -> writeInParts(it, byLane.get(it)).stream())
                              .toList()))
              .flatMap(List::stream)
              .collect(Collectors.toCollection(ArrayList::new));
      if (!buffer.isEmpty()) {
        findLanes();
      }
    }
    bufferBytes = 0;
  }

  private long laneOf(byte[] record) {
    return lanes.floorEntry(Records.position(record, 0, record.length)).getValue();
  }

  private List<byte[]> writeInParts(long lane, List<byte[]> records) {
    Map<Long, List<byte[]>> parts =
        records.stream()
            .collect(Collectors.groupingBy(it -> cuts.floor(Records.position(it, 0, it.length))));
    return parts.values().stream().flatMap(it -> write(lane, it).stream()).toList();
  }

  /** Returns the records that are left over, if the lane has been sealed. */
  private List<byte[]> write(long lane, List<byte[]> records) {
    List<byte[]> rest = records;
    while (!rest.isEmpty()) {
      int count = Calls.fitting(rest, it -> it.length, Limits.LIST_ITEMS).size();
      long offset = ends.getOrDefault(lane, 0L);
      long end = admin.importRecords(lane, offset, rest.subList(0, count));
      if (end == offset) {
        break;
      } else if (end != offset + count) {
        throw new IllegalStateException(
            "something else has written to topic " + topic.name() + ", or deleted it");
      }
      ends.put(lane, end);
      rest = rest.subList(count, rest.size());
    }
    return rest;
  }
}
