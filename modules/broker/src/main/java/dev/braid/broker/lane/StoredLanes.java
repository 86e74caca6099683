package dev.braid.broker.lane;

import static java.util.Objects.requireNonNull;

import dev.braid.api.Delivery;
import dev.braid.log.store.Checkpoint;
import dev.braid.log.store.Entry;
import dev.braid.log.store.Recovery;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.TopicInfo;
import dev.braid.protocol.port.Files;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * The lanes in a stopped replica's files. It applies every entry that is on the disk, committed or
 * not, since the last ones may have been acknowledged without this replica's hearing of it.
 */
public final class StoredLanes {
  private final Files files;
  private final Checkpoint checkpoint;
  private final Lanes lanes;
  private final boolean damaged;

  /** Where each lane ended at the last entry that is known to be committed. */
  private Map<Long, Long> committedEnds;

  /** Throws {@link IllegalStateException} if the replica has no usable checkpoint. */
  public StoredLanes(int log, int node, Files files) {
    Recovery recovery = new Recovery(log, node, files);
    this.files = files;
    this.checkpoint =
        recovery
            .checkpoint()
            .orElseThrow(
                () -> new IllegalStateException("log " + log + " has no readable checkpoint"));
    this.lanes = new Lanes(log, checkpoint.state());
    long committed = recovery.commitIndex();
    boolean whole =
        recovery.replay(
            files,
            (entry, frame) -> {
              if (committedEnds == null && entry.index() > committed) {
                committedEnds = ends();
              }
              apply(entry, frame);
            });
    committedEnds = committedEnds == null ? ends() : committedEnds;
    this.damaged = !whole || recovery.isDamaged() || recovery.isTorn();
  }

  private void apply(Entry entry, byte[] frame) {
    if (entry.kind() == Entry.Kind.DATA) {
      lanes.apply(entry, frame, Lanes.Outcomes.IGNORED);
    }
    if (entry.closes()) {
      var _ = lanes.snapshot(entry.segment());
    }
  }

  private Map<Long, Long> ends() {
    Map<Long, Long> ends = new HashMap<>();
    lanes.all().forEach(lane -> ends.put(lane.id(), lane.end()));
    return ends;
  }

  /** Whether the log on this disk breaks off at a bad frame. A power cut can do that too. */
  public boolean isDamaged() {
    return damaged;
  }

  public List<LaneInfo> lanesOf(String topic) {
    return lanes.all().stream()
        .map(Lane::info)
        .filter(
            it ->
                lanes
                    .catalog()
                    .topic(it.topic())
                    .map(TopicInfo::name)
                    .filter(topic::equals)
                    .isPresent())
        .toList();
  }

  /** The offset from which this replica does not know whether a lane's messages were committed. */
  public long committedEnd(long lane) {
    return committedEnds.getOrDefault(lane, 0L);
  }

  /** Reads a lane's retained messages in order. It returns false if it stops at a damaged file. */
  public boolean read(long id, Consumer<Delivery> each) {
    Lane lane = requireNonNull(lanes.get(id));
    try {
      for (long next = lane.index().start(); next < lane.end(); ) {
        long from = next;
        StoredRun run =
            lane.index()
                .search(it -> it.endOffset() > from, checkpoint.segments())
                .orElseThrow()
                .apply(files);
        PageRequest request = PageRequest.onePage(id, lane.info().range(), from, lane.end(), 0);
        Pages pages = new Scan(run, from, lane.end()).fromDisk(request, files);
        pages.byRange().getFirst().forEach(page -> page.deliveries().forEach(each));
        next = pages.to();
      }
      return true;
    } catch (UnreadableException damage) {
      return false;
    }
  }
}
