package dev.braid.broker.recovery;

import dev.braid.broker.cluster.NodeContext;
import dev.braid.broker.cluster.PeerMessage;
import dev.braid.broker.lane.Command;
import dev.braid.broker.lane.Lane;
import dev.braid.broker.lane.WatermarkTable;
import dev.braid.broker.storage.StoredLanes;
import dev.braid.log.store.Recovery;
import dev.braid.log.store.StoredLog;
import dev.braid.protocol.codec.ByteSlice;
import dev.braid.protocol.codec.MalformedException;
import dev.braid.protocol.model.HistoryStamps;
import dev.braid.protocol.model.Ids;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.Page;
import dev.braid.protocol.model.Range;
import dev.braid.protocol.model.Records;
import dev.braid.protocol.model.TopicInfo;
import dev.braid.protocol.port.Clock;
import dev.braid.protocol.port.Files;
import dev.braid.protocol.port.Folder;
import dev.braid.protocol.wire.Operation;
import dev.braid.protocol.wire.Problem;
import dev.braid.protocol.wire.Result;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies into a log the messages that only a folder of its other history has, with their IDs. It
 * first finds, in each lane, the offset at which the histories part, and leaves out what producers
 * have sent again. It has one request under way at a time, and changes the folder only to mark it
 * as copied.
 */
final class HistoryCopier {
  private static final Logger LOG = LoggerFactory.getLogger(HistoryCopier.class);

  /** For a retry that a sealed lane has passed on to be stored, and for its lane to be listed. */
  private static final long RETRIES_NANOS = Clock.SECOND;

  private static final int PRODUCERS_IN_A_PAGE = 64;
  private static final long UNAWAITED = -1;

  enum State {
    COPYING,
    COPIED,
    /** The folder is damaged, or the log has dropped what it would have to be compared with. */
    LEFT
  }

  /** The log may lack the lane's messages from that offset on; and surely does, if it is proven. */
  private record Rest(Lane lane, long from, boolean proven) {}

  private record Hold(int log, int topic) {
    PeerMessage.ToLeader question(long call) {
      return new PeerMessage.CopyIn(log, call, new Command.CopyWatermarks(topic, new byte[0]));
    }
  }

  private final NodeContext node;
  private final ReplicaFolders.Name name;
  private final CopyTarget target;
  private final Folder folder;
  private final LogCalls calls;
  private final ArrayDeque<Lane> uncompared = new ArrayDeque<>();
  private final ArrayDeque<Rest> rests = new ArrayDeque<>();

  /** The offset below which both histories are known to have the same messages. */
  private final Map<LaneInfo, Long> shared = new HashMap<>();

  private StoredLanes stored;
  private List<LaneInfo> sources;
  private State state = State.COPYING;
  private boolean holding;
  private boolean leavesSome;

  HistoryCopier(NodeContext node, ReplicaFolders.Name name, CopyTarget target) {
    this.target = target;
    this.node = node;
    this.name = name;
    this.calls = new LogCalls(node, target::send);
    this.folder = node.disk().open(name.text());
  }

  State state() {
    return state;
  }

  void start() {
    read(
        files -> Optional.of(ReplicaFolders.isCopied(files)),
        copied -> {
          if (copied) {
            end(State.COPIED);
          } else {
            read(this::load, this::onLoaded);
          }
        });
  }

  private Optional<StoredLanes> load(Files files) {
    return Optional.of(new StoredLog(name.log(), node.id(), files))
        .filter(log -> !log.isCutShort())
        .map(log -> new StoredLanes(name.log(), log, files));
  }

  private void onLoaded(StoredLanes lanes) {
    stored = lanes;
    stored.lanes().all().stream()
        .filter(it -> it.index().start() < it.end())
        .sorted(Comparator.comparingInt(it -> it.info().epoch()))
        .forEach(uncompared::add);
    leavesSome =
        uncompared.removeIf(it -> !target.hasTopic(it.info().topic())) && !target.isMerged();
    compareNext();
  }

  /** Unless some lane proves a second history, the log may only have dropped old messages. */
  private void compareNext() {
    Lane lane = uncompared.poll();
    if (lane != null && target.successorOf(lane.info().topic()).isPresent()) {
      node.loop().execute(() -> onCompared(new Rest(lane, lane.index().start(), true)));
    } else if (lane != null) {
      search(lane, lane.index().start(), lane.end(), true);
    } else if (rests.isEmpty()) {
      markAsCopied();
    } else if (rests.stream().anyMatch(this::provesFork)) {
      sources = rests.stream().map(it -> target.asListed(it.lane.info())).toList();
      commit(new Command.Forget(0), _ -> holdRepeats(new ArrayDeque<>(holds())));
      holding = true;
      renewHolds();
    } else {
      end(State.LEFT);
    }
  }

  /** Each log in which a producer could repeat a record that is to be copied. */
  private List<Hold> holds() {
    return sources.stream()
        .flatMap(
            source ->
                placesOfRepeats(source).stream()
                    .map(it -> new Hold(Ids.logOf(it.lane()), source.topic())))
        .distinct()
        .toList();
  }

  /** Each log then refuses a send that is in doubt, which no search could find in time. */
  private void holdRepeats(ArrayDeque<Hold> unheld) {
    Hold hold = unheld.poll();
    if (hold == null) {
      node.loop().schedule(RETRIES_NANOS, this::copyNext);
    } else {
      calls.ask(
          id -> new PeerMessage.CopyIn(hold.log, id, new Command.Forget(0)),
          _ -> calls.ask(hold::question, _ -> holdRepeats(unheld)));
    }
  }

  /** A hold lapses, so that a copier which dies stops no producer. */
  private void renewHolds() {
    if (holding && state == State.COPYING) {
      holds().forEach(it -> target.send(it.question(UNAWAITED)));
      node.loop().schedule(LogCalls.RETRY_NANOS, this::renewHolds);
    }
  }

  private boolean provesFork(Rest rest) {
    return rest.proven
        && (!target.mayOnlyBeAheadOf(name) || rest.from < stored.committed(rest.lane.id()).end());
  }

  /** The log has had the messages below {@code low}, and lacks those from {@code high} on. */
  private void search(Lane lane, long low, long high, boolean isFirst) {
    if (low >= high) {
      onCompared(new Rest(lane, low, true));
      return;
    }
    long probe = isFirst ? low : (low + high) >>> 1;
    readLive(
        new Operation.ReadLane(lane.id(), Range.ALL, probe),
        result -> {
          if (result instanceof Result.Messages(Page live) && live.from() < high) {
            read(
                files ->
                    stored
                        .in(files)
                        .page(lane.id(), live.from())
                        .map(own -> beginAlike(lane, own, live)),
                same -> {
                  if (same) {
                    shared.put(lane.info(), live.from() + 1);
                    search(lane, live.from() + 1, high, false);
                  } else if (live.from() == probe) {
                    search(lane, low, probe, false);
                  } else {
                    onCompared(new Rest(lane, low, true));
                  }
                });
          } else {
            onCompared(
                new Rest(
                    lane, low, !(result instanceof Result.Messages) && wasNeverBorn(lane.info())));
          }
        });
  }

  private boolean wasNeverBorn(LaneInfo lane) {
    return !target.isMerged() && target.directory().lineage().precedes(lane);
  }

  /**
   * A replay has its old ID, and may land on its old offset. Only its time and its stamp differ.
   */
  static boolean beginAlike(Lane lane, Page own, Page live) {
    boolean folded =
        HistoryStamps.isFoldedAt(lane.history(), live.from())
            || HistoryStamps.isFoldedAt(live.history(), live.from());
    return firstOf(own).equals(firstOf(live))
        && HistoryStamps.before(lane.history(), live.from() + 1)
            .filter(it -> !folded && HistoryStamps.contradict(live.history(), it))
            .isEmpty();
  }

  private static Optional<List<Object>> firstOf(Page page) {
    return Optional.of(new Page.Reader(page))
        .filter(Page.Reader::hasNext)
        .map(Page.Reader::next)
        .map(it -> List.of(it.id(), it.timeMillis()));
  }

  private void onCompared(Rest rest) {
    if (!rest.proven && !target.isMerged()) {
      leavesSome = true; // The folder may be of any age, and these delivered and dropped long ago.
    } else if (rest.from < rest.lane.end()) {
      rests.add(rest);
    }
    compareNext();
  }

  private void copyNext() {
    Rest rest = rests.poll();
    if (rest == null) {
      copyWatermarks(
          new ArrayDeque<>(
              stored.lanes().catalog().topics().stream()
                  .filter(it -> target.hasTopic(it.id()))
                  .toList()),
          0);
    } else {
      readRecords(
          rest.lane.id(),
          rest.from,
          rest.from + 1,
          first -> {
            int checksum = Records.checksum(first.getFirst(), 0);
            var source = new Command.Source(target.asListed(rest.lane.info()), rest.from, checksum);
            commit(new Command.Copy(source, rest.from, List.of()), next -> resume(source, next));
          });
    }
  }

  private void resume(Command.Source source, long from) {
    long end = stored.lanes().get(source.lane().id()).end();
    if (from < end) {
      new Stretch(source, from, end).list(from);
    } else {
      copyNext();
    }
  }

  /** The messages between two offsets, for which one search is made. */
  private final class Stretch {
    private final Command.Source source;
    private final long from;
    private final long to;
    private final RepeatSearch repeats = new RepeatSearch(HistoryCopier.this::readLive);

    Stretch(Command.Source source, long from, long to) {
      this.source = source;
      this.from = from;
      this.to = to;
    }

    void list(long next) {
      if (next >= to || repeats.isFull()) {
        repeats.run(placesOfRepeats(source.lane()), this::onSearched);
        return;
      }
      readRecords(
          source.lane().id(),
          next,
          to,
          records -> {
            records.forEach(repeats::lookFor);
            list(next + records.size());
          });
    }

    private void onSearched() {
      if (repeats.isFull() && to - from > 1) {
        new Stretch(source, from, (from + to) >>> 1).list(from);
      } else {
        copy(from);
      }
    }

    private void copy(long next) {
      if (next < from || next >= to) {
        resume(source, next);
        return;
      }
      readRecords(
          source.lane().id(),
          next,
          to,
          records ->
              commit(
                  new Command.Copy(source, next, records.stream().map(this::unlessFound).toList()),
                  after -> {
                    node.marks().hit("node.history_copied");
                    node.loop().schedule(LogCalls.PAUSE_NANOS, () -> copy(after));
                  }));
    }

    private ByteSlice unlessFound(byte[] record) {
      return ByteSlice.of(repeats.hasFound(record) ? new byte[0] : record);
    }
  }

  /** Any lane that has had one of its positions, in any log. */
  private List<Operation.ReadLane> placesOfRepeats(LaneInfo source) {
    return target.directory().lineage().lanes().stream()
        .filter(it -> it.topic() == source.topic() && it.range().overlaps(source.range()))
        .map(it -> new Operation.ReadLane(it.id(), source.range(), shared.getOrDefault(it, 0L)))
        .toList();
  }

  /** Last, since the log then drops a named producer's replay of what they cover. */
  private void copyWatermarks(ArrayDeque<TopicInfo> topics, long from) {
    if (topics.isEmpty() || leavesSome) {
      holding = false;
      awaitListing();
      return;
    }
    int topic = topics.getFirst().id();
    long now = stored.lanes().clock().uptimeMillis();
    WatermarkTable table = stored.lanes().namedProducers().table();
    WatermarkTable.Page page = table.export(topic, Range.ALL, from, PRODUCERS_IN_A_PAGE, now);
    if (page.next() == 0) {
      topics.removeFirst();
    }
    Runnable next = () -> copyWatermarks(topics, page.next());
    if (page.rows().length == 0) {
      node.loop().execute(next);
    } else {
      int listed = target.successorOf(topic).orElse(topic);
      commit(new Command.CopyWatermarks(listed, page.rows()), _ -> next.run());
    }
  }

  /** No reader finds the copies until the metadata lists their lanes. */
  private void awaitListing() {
    commit(
        new Command.Restore(List.of(), List.of(), List.of()),
        unlisted -> {
          if (unlisted == 0) {
            markAsCopied();
          } else {
            node.loop().schedule(LogCalls.RETRY_NANOS / 4, this::awaitListing);
          }
        });
  }

  private void markAsCopied() {
    if (!target.isMerged()) {
      end(leavesSome ? State.LEFT : State.COPIED); // Its replica opens again at the next start.
    } else if (state == State.COPYING) {
      folder.write(Recovery.COPIED_FILE, 0, new byte[1]);
      folder.sync(() -> end(State.COPIED));
    }
  }

  /** One page at most. */
  private void readRecords(long lane, long from, long to, Consumer<List<byte[]>> then) {
    read(
        files ->
            stored
                .in(files)
                .page(lane, from)
                .map(it -> recordsOf(it, to - from))
                .filter(it -> !it.isEmpty()),
        then);
  }

  static List<byte[]> recordsOf(Page page, long most) {
    List<byte[]> records = new ArrayList<>();
    for (Page.Reader reader = new Page.Reader(page); reader.hasNext() && records.size() < most; ) {
      records.add(reader.nextItem().record());
    }
    return records;
  }

  private void readLive(Operation.ReadLane read, Consumer<Result> then) {
    int log = Ids.logOf(read.lane());
    if (hasLog(log)) {
      calls.ask(id -> new PeerMessage.ReadToCompare(log, id, read), then);
    } else {
      node.loop().execute(() -> then.accept(Result.Failed.of(Problem.Code.INVALID, "no log")));
    }
  }

  private boolean hasLog(int log) {
    return target.isMerged() || target.directory().log(log).filter(it -> it.term() > 0).isPresent();
  }

  private void commit(Command command, LongConsumer then) {
    int log = hasLog(name.log()) ? name.log() : Ids.CONTROLLER_LOG + 1;
    calls.ask(
        id -> new PeerMessage.CopyIn(log, id, command),
        result -> then.accept(((Result.Messages) result).page().from()));
  }

  /** Nothing in the folder may stop the node, which an operator may be moving it away from. */
  private <T> void read(Function<Files, Optional<T>> task, Consumer<T> then) {
    if (state != State.COPYING) {
      return;
    }
    folder.read(
        files -> {
          try {
            return task.apply(files);
          } catch (IllegalStateException | MalformedException | UncheckedIOException unreadable) {
            return Optional.<T>empty();
          }
        },
        found -> {
          if (state == State.COPYING) {
            found.ifPresentOrElse(then, () -> end(State.LEFT));
          }
        });
  }

  /** Says whether that was the answer that it waited for. */
  boolean onAnswer(PeerMessage.CopierAnswer answer) {
    return calls.onAnswer(answer);
  }

  void end(State last) {
    if (state == State.COPYING) {
      LOG.warn(
          "the folder {} {}",
          name.text(),
          last == State.COPIED ? "has been copied into its log" : "is left as it is");
      state = last;
      calls.close();
      folder.close(false);
    }
  }
}
