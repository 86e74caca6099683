package dev.braid.broker.replica;

import dev.braid.broker.lane.Lane;
import dev.braid.broker.lead.LeaderContext;
import dev.braid.broker.lead.UndatedLanes;
import dev.braid.broker.storage.PageReader;
import dev.braid.broker.storage.PageRequest;
import dev.braid.broker.storage.ReadResult;
import dev.braid.protocol.model.Era;
import dev.braid.protocol.model.HistoryStamp;
import dev.braid.protocol.model.LaneExtent;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.Page;
import dev.braid.protocol.model.Range;
import dev.braid.protocol.model.Seal;
import dev.braid.protocol.port.Clock;
import dev.braid.protocol.wire.Operation;
import dev.braid.protocol.wire.Problem;
import dev.braid.protocol.wire.Result;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/** A leader's answers to those who read its lanes outside any group. */
final class LaneReads {
  /** A search that finds nothing goes on for this many reads, which is about a million offsets. */
  private static final int SEARCH_READS = 32;

  private static final long SEARCH_NANOS = 250 * Clock.MILLISECOND;

  /** While more searches than this are under way, each makes only one read. */
  private static final int LONG_SEARCHES = 2;

  private final LeaderContext context;
  private final PageReader reader;
  private int searches;

  LaneReads(LeaderContext context) {
    this.context = context;
    this.reader = new PageReader(context.replica());
  }

  void perform(Operation.Reading operation, Consumer<Result> done) {
    long id = operation.lane();
    Lane lane = context.lanes().get(id);
    if (lane == null) {
      done.accept(absenceOf(operation));
      return;
    }
    switch (operation) {
      case Operation.ReadLane read -> read(lane, read, done);
      case Operation.SearchLane search -> search(lane, search, done);
      case Operation.LocateTimes locate -> locate(lane, locate, done);
      case Operation.DateCopies _ -> date(lane, done);
    }
  }

  /** Of a lane that may be an undated copy, it gives a time by which format 4 had ended. */
  private void date(Lane lane, Consumer<Result> done) {
    LongConsumer answer = millis -> done.accept(new Result.LastCopy(millis));
    long first = UndatedLanes.firstStamped(lane).orElse(lane.end());
    if (!UndatedLanes.include(lane, context.metadata()) || first < lane.index().start()) {
      answer.accept(lane.copiedMillis()); // Or a later message has expired, which bounds any claim.
    } else if (first >= lane.end()) {
      answer.accept(Era.timeOfDay(latestMillis(lane)));
    } else {
      reader.read(
          lane,
          PageRequest.onePage(lane.id(), Range.ALL, first, first + 1, 0),
          pages ->
              onRead(
                  lane,
                  pages,
                  it ->
                      answer.accept(Era.timeOfDay(new Page.Reader(it.first()).next().timeMillis())),
                  done));
    }
  }

  private long latestMillis(Lane lane) {
    return lane.seal().map(Seal::timeMillis).orElse(context.lanes().clock().timeMillis());
  }

  private Result absenceOf(Operation.Reading operation) {
    long id = operation.lane();
    boolean gone = context.lanes().isGone(id);
    boolean listed = context.metadata().lineage().hasLane(id);
    Problem.Code code;
    if (operation instanceof Operation.ReadLane) {
      code = !gone && listed ? Problem.Code.UNAVAILABLE : Problem.Code.INVALID;
    } else if (gone) {
      code = Problem.Code.OVERTAKEN;
    } else {
      code =
          listed || context.lanes().mayCome(id) ? Problem.Code.UNAVAILABLE : Problem.Code.INVALID;
    }
    return Result.Failed.of(code, "there is no lane " + id);
  }

  private void read(Lane lane, Operation.ReadLane read, Consumer<Result> done) {
    long asked = read.offset() == Operation.ReadLane.END ? lane.end() : read.offset();
    readPage(lane, read.range(), Math.max(asked, lane.index().start()), lane.end(), done);
  }

  private void readPage(Lane lane, Range range, long from, long to, Consumer<Result> done) {
    var request = PageRequest.onePage(lane.id(), range, from, to, 0);
    readPage(lane, request, page -> done.accept(new Result.Messages(page)), done);
  }

  /**
   * At every position. The page ends with the message that reaches so many bytes, if not before.
   */
  void readAll(
      Lane lane, long from, long to, int bytes, Consumer<Page> found, Consumer<Result> failed) {
    int most = Math.min(bytes, PageRequest.PAGE_BYTES);
    readPage(
        lane, new PageRequest(lane.id(), List.of(Range.ALL), from, to, 0, most), found, failed);
  }

  private void readPage(
      Lane lane, PageRequest request, Consumer<Page> found, Consumer<Result> failed) {
    if (request.from() >= request.limit()) {
      found.accept(new Page(lane.id(), request.from(), request.from(), new byte[0]));
    } else {
      reader.read(
          lane,
          request,
          pages -> onRead(lane, pages, it -> found.accept(lane.stamped(it.first())), failed));
    }
  }

  private static <T> void onRead(
      Lane lane, ReadResult<T> read, Consumer<T> found, Consumer<Result> failed) {
    switch (read) {
      case ReadResult.Found<T>(T value) -> found.accept(value);
      case ReadResult.Retry<T> _ -> failed.accept(changedMeanwhile(lane));
      case ReadResult.Damaged<T> _ ->
          failed.accept(
              Result.Failed.of(Problem.Code.UNAVAILABLE, "a damaged file is being repaired"));
    }
  }

  private static Result changedMeanwhile(Lane lane) {
    return Result.Failed.of(Problem.Code.UNAVAILABLE, "lane " + lane.id() + " changed meanwhile");
  }

  private void search(Lane lane, Operation.SearchLane search, Consumer<Result> done) {
    if (search.from() < lane.index().start()) {
      done.accept(
          Result.Failed.of(
              Problem.Code.OVERTAKEN,
              "retention has dropped offset " + search.from() + " of lane " + lane.id()));
      return;
    }
    long to = Math.min(search.to(), lane.end());
    long deadline = context.nanos() + SEARCH_NANOS;
    searches++;
    readPage(
        lane,
        search.range(),
        search.from(),
        to,
        new Consumer<>() {
          private int reads;

          @Override
          public void accept(Result result) {
            if (result instanceof Result.Messages(Page page)
                && page.items().length == 0
                && page.to() < to
                && ++reads < SEARCH_READS
                && context.nanos() < deadline
                && mayGoOn(lane, page.to())) {
              readPage(lane, search.range(), page.to(), to, this);
            } else {
              searches--;
              done.accept(result);
            }
          }
        });
  }

  private boolean mayGoOn(Lane lane, long offset) {
    return searches <= LONG_SEARCHES && isCurrent(lane) && offset >= lane.index().start();
  }

  private boolean isCurrent(Lane lane) {
    return !context.isOver() && context.lanes().get(lane.id()) == lane;
  }

  /** All but the two offsets is of the moment of the question. */
  private void locate(Lane lane, Operation.LocateTimes locate, Consumer<Result> done) {
    long start = lane.index().start();
    long end = lane.end();
    long latest = latestMillis(lane);
    long dropped = Era.timeOfDay(start < end ? lane.index().millisAt(start) : latest);
    long born = Era.timeOfDay(lane.birth().timeMillis());
    boolean closed = lane.isSealed() || lane.isFrozen();
    List<LaneInfo> children = lane.seal().map(Seal::children).orElse(List.of());
    List<HistoryStamp> history = lane.history();
    BiConsumer<Long, Long> answer =
        (from, to) ->
            done.accept(
                new Result.Extent(
                    new LaneExtent(
                        start,
                        Math.min(from, end),
                        Math.min(to, end),
                        end,
                        born,
                        dropped,
                        closed,
                        children,
                        Era.timeOfDay(latest),
                        lane.birth().earlier(),
                        history)));
    int era = start == end ? 0 : Era.of(lane.index().millisAt(start));
    if (start == end || era != Era.of(context.lanes().clock().timeMillis())) {
      answer.accept(start, end); // A time of day may come twice in it.
    } else {
      find(
          lane,
          Era.logMillis(era, locate.fromMillis()),
          done,
          from ->
              find(
                  lane,
                  Era.logMillis(era, locate.toMillis()),
                  done,
                  to -> answer.accept(from, to)));
    }
  }

  /** Finds the offset of the first message that is no older than a time. */
  void find(Lane lane, long logMillis, Consumer<Result> failed, LongConsumer found) {
    long start = lane.index().start();
    if (lane.index().offsetBefore(logMillis) >= lane.end()) {
      found.accept(lane.end());
    } else if (lane.index().millisAt(start) >= logMillis) {
      found.accept(start);
    } else {
      reader.findTime(
          lane,
          logMillis,
          offset -> {
            if (!isCurrent(lane) || lane.index().start() != start) {
              failed.accept(changedMeanwhile(lane));
            } else {
              onRead(lane, offset, found::accept, failed);
            }
          });
    }
  }
}
