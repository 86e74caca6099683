package dev.braid.broker.node;

import dev.braid.broker.cluster.NodeContext;
import dev.braid.broker.cluster.PeerMessage;
import dev.braid.broker.lane.Command;
import dev.braid.broker.lane.Lane;
import dev.braid.broker.storage.StoredLanes;
import dev.braid.log.store.StoredLog;
import dev.braid.protocol.codec.ByteSlice;
import dev.braid.protocol.codec.MalformedException;
import dev.braid.protocol.model.MessageId;
import dev.braid.protocol.model.Page;
import dev.braid.protocol.model.Range;
import dev.braid.protocol.model.Records;
import dev.braid.protocol.model.ReplicaId;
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
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies into a log the messages that only a folder of its other history has, with their IDs. It
 * first finds, in each lane, the offset at which the histories part. It has one request under way
 * at a time, and changes the folder only to mark it as copied.
 */
final class HistoryCopier {
  private static final Logger LOG = LoggerFactory.getLogger(HistoryCopier.class);
  private static final long RETRY_NANOS = Clock.SECOND;

  /** Between two pages, so that the log's producers keep most of it. */
  private static final long PAUSE_NANOS = 10 * Clock.MILLISECOND;

  enum State {
    COPYING,
    COPIED,
    /** The folder is damaged, or the log has dropped what it would have to be compared with. */
    LEFT
  }

  /** The log may lack the lane's messages from that offset on; and surely does, if it is proven. */
  private record Rest(Lane lane, long from, boolean proven) {}

  private final NodeContext node;
  private final ReplicaFolders.Name name;
  private final Folder folder;
  private final ArrayDeque<Lane> uncompared = new ArrayDeque<>();
  private final ArrayDeque<Rest> rests = new ArrayDeque<>();
  private StoredLanes stored;
  private State state = State.COPYING;
  private long call;
  private Consumer<Result> onAnswer;

  HistoryCopier(NodeContext node, ReplicaFolders.Name name) {
    this.node = node;
    this.name = name;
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
        .filter(
            it ->
                it.index().start() < it.end()
                    && node.metadata().topic(it.info().topic()).isPresent())
        .sorted(Comparator.comparingInt(it -> it.info().epoch()))
        .forEach(uncompared::add);
    compareNext();
  }

  /** Unless some lane proves a second history, the log may only have dropped old messages. */
  private void compareNext() {
    Lane lane = uncompared.poll();
    if (lane != null) {
      search(lane, lane.index().start(), lane.end(), true);
    } else if (rests.isEmpty() || rests.stream().anyMatch(this::provesFork)) {
      copyNext();
    } else {
      end(State.LEFT);
    }
  }

  /**
   * A replica that gave way had saved nothing, so its last entries may be ones that never
   * committed.
   */
  private boolean provesFork(Rest rest) {
    var replica = new ReplicaId(node.id(), name.generation());
    boolean gaveWay =
        name.displacedAt() < node.metadata().lastChanges().displacedAt(name.log(), replica);
    return rest.proven && (!gaveWay || rest.from < stored.committed(rest.lane.id()).end());
  }

  /** The log has had the messages below {@code low}, and lacks those from {@code high} on. */
  private void search(Lane lane, long low, long high, boolean isFirst) {
    if (low >= high) {
      onCompared(new Rest(lane, low, true));
      return;
    }
    long probe = isFirst ? low : (low + high) >>> 1;
    var read = new Operation.ReadLane(lane.id(), Range.ALL, probe);
    ask(
        id -> new PeerMessage.ReadToCompare(name.log(), id, read),
        result -> {
          if (result instanceof Result.Messages(Page live) && live.from() < high) {
            read(
                _ ->
                    stored
                        .page(lane.id(), live.from())
                        .map(own -> firstId(own).equals(firstId(live))),
                same -> {
                  if (same) {
                    search(lane, live.from() + 1, high, false);
                  } else if (live.from() == probe) {
                    search(lane, low, probe, false);
                  } else {
                    onCompared(new Rest(lane, low, true));
                  }
                });
          } else {
            onCompared(new Rest(lane, low, false));
          }
        });
  }

  private static Optional<MessageId> firstId(Page page) {
    return Optional.of(new Page.Reader(page))
        .filter(Page.Reader::hasNext)
        .map(it -> it.next().id());
  }

  private void onCompared(Rest rest) {
    if (rest.from < rest.lane.end()) {
      rests.add(rest);
    }
    compareNext();
  }

  private void copyNext() {
    Rest rest = rests.poll();
    if (rest == null) {
      folder.write(ReplicaFolders.COPIED_FILE, 0, new byte[1]);
      folder.sync(() -> end(State.COPIED));
    } else {
      readRecords(
          rest.lane,
          rest.from,
          records -> {
            ByteSlice first = records.getFirst();
            int checksum = Records.checksum(first.bytes(), first.from());
            copy(rest.lane, new Command.Source(rest.lane.info(), rest.from, checksum), rest.from);
          });
    }
  }

  private void copy(Lane lane, Command.Source source, long from) {
    if (from >= lane.end()) {
      copyNext();
      return;
    }
    readRecords(
        lane,
        from,
        records ->
            ask(
                id ->
                    new PeerMessage.CopyIn(name.log(), id, new Command.Copy(source, from, records)),
                result -> {
                  node.marks().hit("node.history_copied");
                  long next = ((Result.Messages) result).page().from();
                  node.loop().schedule(PAUSE_NANOS, () -> copy(lane, source, next));
                }));
  }

  private void readRecords(Lane lane, long from, Consumer<List<ByteSlice>> then) {
    read(
        _ -> stored.page(lane.id(), from).map(HistoryCopier::recordsOf).filter(it -> !it.isEmpty()),
        then);
  }

  private static List<ByteSlice> recordsOf(Page page) {
    List<ByteSlice> records = new ArrayList<>();
    for (Page.Reader reader = new Page.Reader(page); reader.hasNext(); ) {
      records.add(ByteSlice.of(reader.nextItem().record()));
    }
    return records;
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

  private void ask(LongFunction<PeerMessage.ToLeader> question, Consumer<Result> then) {
    call = node.host().random().nextLong(1, Long.MAX_VALUE);
    onAnswer = then;
    repeat(call, question.apply(call));
  }

  private void repeat(long id, PeerMessage.ToLeader question) {
    if (call == id) {
      node.peers().sendToLeader(question);
      node.loop().schedule(RETRY_NANOS, () -> repeat(id, question));
    }
  }

  void onAnswer(PeerMessage.CopierAnswer answer) {
    boolean retry =
        answer.result() instanceof Result.Failed it && it.problem().code() != Problem.Code.INVALID;
    if (answer.call() == call && !retry) {
      call = 0;
      onAnswer.accept(answer.result());
    }
  }

  void end(State last) {
    if (state == State.COPYING) {
      LOG.warn(
          "the folder {} {}",
          name.text(),
          last == State.COPIED ? "has been copied into its log" : "is left as it is");
      state = last;
      call = 0;
      folder.close(false);
    }
  }
}
