package dev.braid.broker.seal;

import dev.braid.broker.cluster.PeerMessage;
import dev.braid.broker.lane.Lane;
import dev.braid.broker.lane.NamedProducers;
import dev.braid.broker.lane.Transfer;
import dev.braid.broker.lane.WatermarkTable;
import dev.braid.broker.lead.LeaderContext;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.port.Clock;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;

/**
 * Gives a sealed lane's watermarks to its children's logs, a page at a time and at a fixed pace. So
 * neither the number of names nor the width of a split holds up this node's loop or its link.
 */
public final class WatermarkExports {
  /** About 25 KB at most, for producers with one mark. */
  private static final int PRODUCERS_PER_PAGE = 512;

  private static final long PAGE_NANOS = Clock.MILLISECOND / 2;

  private record Asker(int node, int log, long parent) {}

  private final LeaderContext context;
  private final NamedProducers producers;

  /** One request at most for each transfer that another log has outstanding. */
  private final SequencedMap<Asker, PeerMessage.FetchWatermarks> waiting = new LinkedHashMap<>();

  private boolean resting;

  public WatermarkExports(LeaderContext context) {
    this.context = context;
    this.producers = context.lanes().namedProducers();
  }

  public void onFetch(int from, PeerMessage.FetchWatermarks fetch) {
    waiting.put(new Asker(from, fetch.fromLog(), fetch.transfer().parent()), fetch);
    serveNext();
  }

  /** Also to be called after an entry that may have sealed a lane, or ended a transfer. */
  public void serveNext() {
    if (resting || waiting.isEmpty()) {
      return;
    }
    for (Asker asker : waiting.keySet()) {
      if (isComplete(waiting.get(asker).transfer())) {
        serve(asker.node, waiting.remove(asker));
        return;
      }
    }
  }

  /** A frozen parent will not do: a deposed leader may know only of a merge that was called off. */
  private boolean isComplete(Transfer wanted) {
    Lane parent = context.lanes().get(wanted.parent());
    return (parent == null
            ? context.lanes().isGone(wanted.parent())
            : parent.isSealed() || isAnother(parent.info(), wanted))
        && before(wanted).stream().allMatch(Transfer::isPartlyDone);
  }

  /** A log that has lost the parent with two disks may have given its ID to another lane. */
  private static boolean isAnother(LaneInfo lane, Transfer wanted) {
    return lane.topic() != wanted.topic() || !lane.range().overlaps(wanted.range());
  }

  /** What this log still lacks for the parent. It must not wait for a later one, which needs it. */
  private List<Transfer> before(Transfer wanted) {
    return producers.transfers().stream()
        .filter(it -> it.topic() == wanted.topic() && it.epoch() < wanted.epoch())
        .filter(it -> it.range().overlaps(wanted.range()))
        .toList();
  }

  private void serve(int node, PeerMessage.FetchWatermarks fetch) {
    Transfer wanted = fetch.transfer();
    long now = context.lanes().clock().uptimeMillis();
    WatermarkTable.Page page =
        producers
            .table()
            .export(wanted.topic(), wanted.range(), fetch.from(), PRODUCERS_PER_PAGE, now);
    List<Integer> missing =
        before(wanted).stream().flatMap(it -> it.owners().stream()).distinct().toList();
    if (page.next() == 0) { // Last, so that they tell of any name that was dropped meanwhile.
      var notes = producers.notes().export(topic -> topic == wanted.topic());
      page = new WatermarkTable.Page(page.topic(), page.rows(), 0, notes);
    }
    context.mark("named.page_exported");
    context
        .node()
        .peers()
        .send(
            node,
            new PeerMessage.WatermarkPage(
                fetch.fromLog(), wanted.parent(), fetch.from(), page, missing));
    resting = true;
    context.schedule(
        PAGE_NANOS,
        () -> {
          resting = false;
          serveNext();
        });
  }
}
