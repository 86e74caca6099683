package dev.braid.broker.export;

import dev.braid.broker.lane.Catalog;
import dev.braid.broker.lane.Lane;
import dev.braid.broker.lane.UnjudgedAppends;
import dev.braid.broker.storage.StoredLanes;
import dev.braid.log.Epochs;
import dev.braid.log.Members;
import dev.braid.log.Point;
import dev.braid.log.store.StoredLog;
import dev.braid.protocol.model.Delivery;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.ReplicaId;
import dev.braid.protocol.model.Seal;
import dev.braid.protocol.port.Files;
import java.lang.ref.SoftReference;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;

/** What one folder has of one log. */
final class StoredReplica {
  /** A lane as this replica has it. */
  record Extent(
      LaneInfo info, long start, long end, Optional<Seal> seal, StoredLanes.Committed committed) {}

  final String folder;
  final int log;
  final ReplicaId id;
  final Point last;
  final List<Members> views;
  final List<Epochs.Latest> epochs;
  final boolean hasState;
  final boolean intact;
  final boolean cutShort;
  final boolean torn;
  final boolean endsClosed;
  final boolean hasLaterTerm;
  final Catalog catalog;
  final Map<Long, Extent> lanes = new TreeMap<>();

  private final Files files;

  /** The indexes of many logs' open segments may not fit the heap together, and can be rebuilt. */
  private SoftReference<StoredLanes> cached;

  StoredReplica(String folder, int log, ReplicaId id, Files files) {
    StoredLog stored = new StoredLog(log, id.node(), files);
    StoredLanes state = new StoredLanes(log, stored, files);
    this.folder = folder;
    this.log = log;
    this.id = id;
    this.files = files;
    this.last = stored.last();
    this.views = stored.views();
    this.epochs = stored.epochs();
    this.hasState = stored.checkpoint().isPresent();
    this.intact = stored.isIntact();
    this.cutShort = stored.isCutShort();
    this.torn = stored.isTorn();
    this.endsClosed = stored.endsClosed();
    this.hasLaterTerm = stored.hasLaterTerm();
    this.catalog = state.lanes().catalog();
    this.cached = new SoftReference<>(state);
    for (Lane it : state.lanes().all()) {
      lanes.put(
          it.id(),
          new Extent(it.info(), it.index().start(), it.end(), it.seal(), state.committed(it.id())));
    }
  }

  Optional<Extent> lane(long lane) {
    return Optional.ofNullable(lanes.get(lane));
  }

  boolean hasDeleted(int topic) {
    return topic <= catalog.lastId() && catalog.topic(topic).isEmpty();
  }

  boolean hasRetired(long lane) {
    return state().lanes().isGone(lane);
  }

  void read(long lane, long from, long to, Consumer<Delivery> each) {
    if (from < to) {
      state().read(lane, from, to, each);
    }
  }

  /** Gives what was sent to a lane in the entries after an index, saved or not. */
  void salvage(long lane, long afterIndex, Consumer<Delivery> each) {
    new StoredLog(log, id.node(), files)
        .scan(
            entry -> {
              if (entry.index() > afterIndex) {
                UnjudgedAppends.read(entry, lane, each);
              }
            });
  }

  private StoredLanes state() {
    StoredLanes state = cached.get();
    if (state == null) {
      state = new StoredLanes(log, new StoredLog(log, id.node(), files), files);
      cached = new SoftReference<>(state);
    }
    return state;
  }
}
