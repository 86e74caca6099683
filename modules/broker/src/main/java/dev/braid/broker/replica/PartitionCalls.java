package dev.braid.broker.replica;

import dev.braid.broker.lane.Catalog;
import dev.braid.broker.lane.Command;
import dev.braid.broker.lane.Cursor;
import dev.braid.broker.lane.Lane;
import dev.braid.broker.lane.PartitionCursors;
import dev.braid.broker.lead.LeaderContext;
import dev.braid.protocol.model.Era;
import dev.braid.protocol.model.GroupOffset;
import dev.braid.protocol.model.LaneExtent;
import dev.braid.protocol.model.LaneOffset;
import dev.braid.protocol.model.Page;
import dev.braid.protocol.model.PartitionHolder;
import dev.braid.protocol.model.PartitionPage;
import dev.braid.protocol.model.Partitioning;
import dev.braid.protocol.model.TimedOffset;
import dev.braid.protocol.model.TopicRole;
import dev.braid.protocol.port.Clock;
import dev.braid.protocol.wire.Operation;
import dev.braid.protocol.wire.Problem;
import dev.braid.protocol.wire.Result;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongConsumer;

/** A leader's answers to those who read its partitions by offset, and commit their own places. */
final class PartitionCalls {
  private static final int MOST_WAIT_MILLIS = 1_000;

  private record Waiter(Operation.ReadPartitions read, Consumer<Result> done) {}

  private final LeaderContext context;
  private final LaneReads reads;
  private final LeadProofs proofs;

  // CallsUnderWay bounds both.
  private final Map<Long, Waiter> waiters = new LinkedHashMap<>();
  private final Set<Consumer<Result>> commits = new LinkedHashSet<>();

  PartitionCalls(LeaderContext context, LaneReads reads, LeadProofs proofs) {
    this.context = context;
    this.reads = reads;
    this.proofs = proofs;
  }

  void perform(Operation.OnPartitions operation, Consumer<Result> done) {
    if (operation instanceof Operation.ReadPartitions read) {
      Optional.ofNullable(waiters.get(read.reader())).ifPresent(this::wake);
    }
    Optional<Result> objection = objectionTo(operation);
    if (objection.isPresent()) {
      done.accept(objection.get());
    } else if (operation instanceof Operation.CommitOffsets commit) {
      commit(commit, done);
    } else if (operation instanceof Operation.ClaimPartitions claim) {
      claim(claim, done);
    } else if (!(operation instanceof Operation.ReadPartitions read) || isPastAnEnd(read)) {
      proofs.await(() -> answer(operation, done), done); // A deposed leader's ends are old.
    } else if (read.waitMillis() > 0 && !hasNews(read)) {
      Waiter waiter = new Waiter(read, done);
      waiters.put(read.reader(), waiter);
      long waitMillis = Math.min(read.waitMillis(), MOST_WAIT_MILLIS);
      context.schedule(waitMillis * Clock.MILLISECOND, () -> wake(waiter));
    } else {
      answer(read, done);
    }
  }

  private Optional<Result> objectionTo(Operation.OnPartitions operation) {
    int topic = operation.topic();
    Catalog catalog = context.lanes().catalog();
    int group = operation instanceof Operation.OnOffsets it ? it.group() : 0;
    if (Math.max(topic, group) > catalog.lastId()) {
      return refuse(Problem.Code.UNAVAILABLE, "the log has yet to hear of the topic or the group");
    } else if (context.lanes().isDeleted(topic)) {
      return refuse(Problem.Code.UNKNOWN_TOPIC, "the topic was deleted");
    }
    List<Long> ids = operation.lanes();
    if (ids.size() > Partitioning.MOST_PARTITIONS) {
      return refuse(Problem.Code.INVALID, "no copy has so many partitions");
    }
    for (long id : ids) {
      Lane lane = lane(id);
      if (lane == null || lane.info().topic() != topic || lane.role() != TopicRole.PARTITIONED) {
        return refuse(Problem.Code.INVALID, "lane " + id + " is no partition of the topic here");
      } else if (operation instanceof Operation.OnOffsets && lane.cursor(group) == null) {
        return refuse(Problem.Code.UNKNOWN_GROUP, "the group was deleted, sought or overtaken");
      }
    }
    return Optional.empty();
  }

  private static Optional<Result> refuse(Problem.Code code, String why) {
    return Optional.of(Result.Failed.of(code, why));
  }

  private Lane lane(long id) {
    return context.lanes().get(id);
  }

  private boolean isPastAnEnd(Operation.ReadPartitions read) {
    return read.from().stream().anyMatch(it -> it.offset() > lane(it.lane()).end());
  }

  private boolean hasNews(Operation.ReadPartitions read) {
    for (LaneOffset from : read.from()) {
      Lane lane = lane(from.lane());
      if (lane == null || lane.end() != from.offset()) {
        return true;
      }
    }
    return false;
  }

  void onApplied() {
    if (!waiters.isEmpty()) {
      waiters.values().stream().filter(it -> hasNews(it.read)).toList().forEach(this::wake);
    }
  }

  private void wake(Waiter waiter) {
    if (waiters.get(waiter.read.reader()) == waiter) {
      waiters.remove(waiter.read.reader());
      answer(waiter.read, waiter.done);
    }
  }

  /** The term is over. */
  void close() {
    Result over = Result.Failed.of(Problem.Code.UNAVAILABLE, "the log is changing leader");
    waiters.values().forEach(it -> it.done.accept(over));
    waiters.clear();
    commits.forEach(it -> it.accept(over));
    commits.clear();
  }

  private void answer(Operation.OnPartitions operation, Consumer<Result> done) {
    Optional<Result> objection = objectionTo(operation);
    if (objection.isPresent()) {
      done.accept(objection.get());
    } else if (operation instanceof Operation.ReadPartitions read) {
      read(read, done);
    } else if (operation instanceof Operation.LocateOffsets it) {
      new Walk<TimedOffset>(
              it, (lane, found) -> locate(lane, it.millis(), found, done), Result.Times::new, done)
          .proceed();
    } else if (operation instanceof Operation.FetchHolders it) {
      List<Cursor> cursors = it.lanes().stream().map(id -> lane(id).cursor(it.group())).toList();
      done.accept(
          cursors.stream().anyMatch(PartitionCursors::hasWorkers)
              ? resultOf(PartitionCursors.Outcome.HAS_WORKERS)
              : new Result.Holders(cursors.stream().map(Cursor::holder).toList()));
    } else if (operation instanceof Operation.OnOffsets it) {
      new Walk<GroupOffset>(
              it, (lane, found) -> place(lane, it.group(), found, done), Result.Offsets::new, done)
          .proceed();
    }
  }

  /** Those that have messages share the bytes, and each passes on what it does not use. */
  private void read(Operation.ReadPartitions read, Consumer<Result> done) {
    new Walk<>(
            read,
            new BiConsumer<Lane, Consumer<PartitionPage>>() {
              private int next;
              private long bytes = Math.min(read.bytes(), Operation.ReadPartitions.MOST_BYTES);
              private long sharers =
                  read.from().stream().filter(it -> it.offset() < lane(it.lane()).end()).count();

              @Override
              public void accept(Lane lane, Consumer<PartitionPage> found) {
                long start = lane.index().start();
                long end = lane.end();
                long from = read.from().get(next++).offset();
                boolean isRead = bytes > 0 && from >= start && from < end;
                long share = isRead ? Math.max(1, bytes / Math.max(1, sharers--)) : 0;
                reads.readAll(
                    lane,
                    from,
                    isRead ? end : from,
                    (int) share,
                    page -> {
                      bytes -= page.items().length;
                      found.accept(new PartitionPage(start, end, page));
                    },
                    done);
              }
            },
            Result.Partitions::new,
            done)
        .proceed();
  }

  private void locate(Lane lane, long millis, Consumer<TimedOffset> found, Consumer<Result> fail) {
    if (millis == Operation.LocateOffsets.START || millis == Operation.LocateOffsets.END) {
      long offset = millis == Operation.LocateOffsets.END ? lane.end() : lane.index().start();
      found.accept(new TimedOffset(offset, TimedOffset.NO_TIME));
      return;
    }
    find(
        lane,
        millis,
        fail,
        offset ->
            reads.readAll(
                lane,
                offset,
                lane.end(),
                1,
                page -> found.accept(new TimedOffset(offset, firstTimeIn(page))),
                fail));
  }

  private static long firstTimeIn(Page page) {
    Page.Reader reader = new Page.Reader(page);
    return reader.hasNext()
        ? Era.timeOfDay(reader.nextItem().logTimeMillis())
        : TimedOffset.NO_TIME;
  }

  private void find(Lane lane, long millis, Consumer<Result> fail, LongConsumer found) {
    reads.perform(
        new Operation.LocateTimes(lane.id(), millis, Long.MAX_VALUE),
        result -> {
          if (result instanceof Result.Extent(LaneExtent extent)) {
            found.accept(extent.from());
          } else {
            fail.accept(result);
          }
        });
  }

  /** A cursor that began at a time may be some way before it. */
  private void place(Lane lane, int group, Consumer<GroupOffset> found, Consumer<Result> fail) {
    Cursor cursor = lane.cursor(group);
    LongConsumer atLeast =
        least ->
            found.accept(
                new GroupOffset(
                    lane.id(),
                    PartitionCursors.grantOf(cursor),
                    cursor.unplaced() ? GroupOffset.NONE : Math.max(least, cursor.offset()),
                    cursor.note().orElse("")));
    if (cursor.note().isEmpty() && cursor.sinceMillis() > GroupOffset.UNPLACED_START) {
      reads.find(lane, cursor.sinceMillis(), fail, atLeast);
    } else {
      atLeast.accept(0);
    }
  }

  private void commit(Operation.CommitOffsets commit, Consumer<Result> done) {
    List<GroupOffset> offsets = commit.offsets();
    if (offsets.stream().anyMatch(it -> it.note().length() > GroupOffset.NOTE_CHARACTERS)) {
      done.accept(Result.Failed.of(Problem.Code.INVALID, "a commit's note is too long"));
    } else if (offsets.stream()
        .anyMatch(
            it ->
                PartitionCursors.fences(lane(it.lane()).cursor(commit.group()), commit.claim()))) {
      done.accept(new Result.Fenced());
    } else if (offsets.stream()
        .anyMatch(
            it -> it.grant() != PartitionCursors.grantOf(lane(it.lane()).cursor(commit.group())))) {
      answer(commit, done);
    } else {
      propose(new Command.SetOffsets(commit.group(), offsets, commit.claim()), done);
    }
  }

  private void claim(Operation.ClaimPartitions claim, Consumer<Result> done) {
    if (claim.holders().size() != claim.lanes().size()
        || claim.holders().stream()
            .flatMap(it -> it.member().stream())
            .anyMatch(it -> it.characters() > PartitionHolder.MOST_CHARACTERS)) {
      done.accept(
          Result.Failed.of(Problem.Code.INVALID, "each lane needs one holder, with short names"));
    } else {
      propose(
          new Command.SetHolders(
              claim.group(), claim.lanes(), claim.holders(), claim.highestRead()),
          done);
    }
  }

  private void propose(Command command, Consumer<Result> done) {
    commits.add(done);
    context
        .proposals()
        .hurry(
            command,
            outcome -> {
              commits.remove(done);
              done.accept(resultOf(PartitionCursors.Outcome.values()[(int) outcome]));
            });
  }

  private static Result resultOf(PartitionCursors.Outcome outcome) {
    return switch (outcome) {
      case COMMITTED -> new Result.Written();
      case FENCED -> new Result.Fenced();
      case LATE -> Result.Failed.of(Problem.Code.UNAVAILABLE, "another change came first");
      case HAS_WORKERS ->
          Result.Failed.of(
              Problem.Code.INVALID,
              "the group has workers or parked sub-keys: use another, or stop them and seek it");
      case OUT_OF_RANGE ->
          Result.Failed.of(
              Problem.Code.INVALID, "an offset is past its partition's end, or has expired");
    };
  }

  /**
   * Visits an operation's lanes in turn. A visit may go to the disk, after which its lanes may be
   * gone. One that fails answers the call itself.
   */
  private final class Walk<T> {
    private final Operation.OnPartitions operation;
    private final List<Long> ids;
    private final BiConsumer<Lane, Consumer<T>> visit;
    private final Function<List<T>, Result> result;
    private final Consumer<Result> done;
    private final List<T> found = new ArrayList<>();
    private final long catalog = context.lanes().catalog().version();
    private boolean isVisiting;

    Walk(
        Operation.OnPartitions operation,
        BiConsumer<Lane, Consumer<T>> visit,
        Function<List<T>, Result> result,
        Consumer<Result> done) {
      this.operation = operation;
      this.ids = operation.lanes();
      this.visit = visit;
      this.result = result;
      this.done = done;
    }

    void proceed() {
      while (found.size() < ids.size()) {
        int visited = found.size();
        isVisiting = true;
        visit.accept(lane(ids.get(visited)), this::onFound);
        isVisiting = false;
        if (found.size() == visited) {
          return;
        }
      }
      done.accept(result.apply(found));
    }

    private void onFound(T value) {
      found.add(value);
      if (isVisiting) {
        return;
      } else if (context.isOver()) {
        done.accept(Result.Failed.of(Problem.Code.UNAVAILABLE, "the log is changing leader"));
      } else if (catalog == context.lanes().catalog().version()) {
        proceed();
      } else {
        objectionTo(operation).ifPresentOrElse(done, this::proceed);
      }
    }
  }
}
