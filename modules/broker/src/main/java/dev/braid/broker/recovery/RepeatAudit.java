package dev.braid.broker.recovery;

import dev.braid.broker.cluster.Change;
import dev.braid.broker.cluster.Lineage;
import dev.braid.broker.cluster.LogContext;
import dev.braid.broker.cluster.OldFolders;
import dev.braid.broker.cluster.PeerMessage;
import dev.braid.broker.cluster.Repeats;
import dev.braid.broker.lane.Lane;
import dev.braid.broker.lane.Lanes;
import dev.braid.protocol.model.Address;
import dev.braid.protocol.model.Ids;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.MessageId;
import dev.braid.protocol.model.NodeReport;
import dev.braid.protocol.model.Page;
import dev.braid.protocol.model.Range;
import dev.braid.protocol.model.Records;
import dev.braid.protocol.model.TopicInfo;
import dev.braid.protocol.wire.Operation.ReadLane;
import dev.braid.protocol.wire.Result;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lists the messages that two histories have both stored, once they have met. Nothing could prevent
 * those. The meeting seals a lane again, so each leader of that lane's log searches for its
 * messages, and its ancestors', in every other lane that has had their positions.
 */
public final class RepeatAudit {
  private static final Logger LOG = LoggerFactory.getLogger(RepeatAudit.class);

  private final LogContext node;
  private final Lanes lanes;
  private final Lineage lineage;
  private final LogCalls calls;
  private final Set<Long> begun = new HashSet<>();
  private final ArrayDeque<LaneInfo> unsearched = new ArrayDeque<>();

  /** By lane, how many of its messages another has too. */
  private final Map<Long, Long> counts = new TreeMap<>();

  private boolean searching;

  public RepeatAudit(LogContext node, Lanes lanes) {
    this.node = node;
    this.lanes = lanes;
    this.lineage = node.metadata().lineage();
    this.calls = new LogCalls(node, node.peers()::sendToLeader);
  }

  public void tick() {
    for (Lane lane : lanes.all()) {
      if (lane.keepsParked() && !lane.isSpent() && lineage.sealOf(lane.id()).isPresent()) {
        addWithAncestors(lane.info());
      }
    }
    if (!searching) {
      searchNext();
    }
  }

  private void addWithAncestors(LaneInfo last) {
    ArrayDeque<LaneInfo> rest = new ArrayDeque<>(List.of(last));
    while (!rest.isEmpty()) {
      LaneInfo lane = rest.remove();
      if (begun.add(lane.id())) {
        unsearched.add(lane);
        lane.parents().forEach(it -> lineage.lane(it).ifPresent(rest::add));
      }
    }
  }

  private void searchNext() {
    LaneInfo lane = unsearched.poll();
    searching = lane != null;
    if (searching) {
      read(
          new ReadLane(lane.id(), Range.ALL, ReadLane.END),
          result -> {
            long end = result instanceof Result.Messages(Page page) ? page.from() : 0;
            search(lane, 0, end, this::searchNext);
          });
    }
  }

  private void search(LaneInfo lane, long from, long to, Runnable done) {
    RepeatSearch repeats = new RepeatSearch(this::read);
    Runnable onSearched =
        () -> {
          long middle = (from + to) >>> 1;
          if (repeats.isFull() && from < middle) {
            search(lane, from, middle, () -> search(lane, middle, to, done));
          } else if (repeats.hasFoundAny()) {
            scan(lane, from, to, page -> list(lane, page, repeats), done);
          } else {
            done.run();
          }
        };
    scan(
        lane,
        from,
        to,
        page -> page.stream().filter(_ -> !repeats.isFull()).forEach(repeats::lookFor),
        () -> repeats.run(from < to ? othersOf(lane) : List.of(), onSearched));
  }

  private List<ReadLane> othersOf(LaneInfo lane) {
    return lineage.lanes().stream()
        .filter(it -> it.topic() == lane.topic() && it.id() != lane.id())
        .filter(it -> it.range().overlaps(lane.range()))
        .map(it -> new ReadLane(it.id(), lane.range(), 0))
        .toList();
  }

  private void scan(LaneInfo lane, long from, long to, Consumer<List<byte[]>> each, Runnable done) {
    if (from >= to) {
      done.run();
      return;
    }
    read(
        new ReadLane(lane.id(), Range.ALL, from),
        result -> {
          if (result instanceof Result.Messages(Page page) && page.to() > from) {
            each.accept(HistoryCopier.recordsOf(page, to - page.from()));
            scan(lane, page.to(), to, each, done);
          } else {
            done.run(); // The lane has been retired.
          }
        });
  }

  private void list(LaneInfo lane, List<byte[]> records, RepeatSearch repeats) {
    List<MessageId> ids = new ArrayList<>();
    records.stream().filter(repeats::hasFound).forEach(it -> ids.add(Records.id(it, 0, it.length)));
    if (!ids.isEmpty()) {
      counts.merge(lane.id(), (long) ids.size(), Long::sum);
      LOG.error("after a rollback, these messages of {} are stored twice: {}", nameOf(lane), ids);
    }
  }

  private String nameOf(LaneInfo lane) {
    return "lane %d of topic '%s'".formatted(lane.id(), topicOf(lane));
  }

  private String topicOf(LaneInfo lane) {
    return node.metadata().topic(lane.topic()).map(TopicInfo::name).orElse("");
  }

  private void read(ReadLane read, Consumer<Result> then) {
    calls.ask(
        id -> new PeerMessage.ReadToCompare(Ids.logOf(read.lane()), id, read),
        result -> node.loop().schedule(LogCalls.PAUSE_NANOS, () -> then.accept(result)));
  }

  public void onAnswer(PeerMessage.CopierAnswer answer) {
    calls.onAnswer(answer);
  }

  public void stop() {
    calls.close();
  }

  /** For the controller, which keeps health degraded until an operator has seen them. */
  public Stream<Change> news() {
    return node.format().get() < OldFolders.FORMAT ? Stream.empty() : unlisted().map(it -> it);
  }

  /** Those that the controller does not name yet. An earlier format has no place for them. */
  public Stream<NodeReport.Notice> notices() {
    return unlisted()
        .map(it -> Repeats.problem(it, "'braid cluster upgrade' if that is due, to dismiss them"));
  }

  private Stream<Change.RepeatsFound> unlisted() {
    Address address = node.settings().self().address();
    return counts.keySet().stream()
        .flatMap(it -> lineage.lane(it).stream())
        .map(
            it ->
                new Change.RepeatsFound(
                    it.id(), topicOf(it), counts.get(it.id()), node.id(), address))
        .filter(node.metadata()::isNews);
  }
}
