package dev.braid.archive.mirror;

import dev.braid.archive.restore.Calls;
import dev.braid.client.Admin;
import dev.braid.client.BraidException;
import dev.braid.history.LiveLanes;
import dev.braid.history.Query;
import dev.braid.protocol.Limits;
import dev.braid.protocol.model.ClusterView;
import dev.braid.protocol.model.HistoryStamp;
import dev.braid.protocol.model.HistoryStamps;
import dev.braid.protocol.model.Ids;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.Page;
import dev.braid.protocol.model.Partitioner;
import dev.braid.protocol.model.Partitioning;
import dev.braid.protocol.model.Range;
import dev.braid.protocol.model.Records;
import dev.braid.protocol.model.SlicePages;
import dev.braid.protocol.model.StandbyWrite;
import dev.braid.protocol.wire.Problem;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;

/**
 * Divides a source's pages among the standby's own lanes. The standby saves each message once, so
 * after a seal or a failure it simply sends the batch again.
 */
final class StandbyWriter {
  private static final int COPIES_PER_CALL = 512;
  private static final int STAMP_BYTES = 20;

  /** So many fit in a request beside the largest message. */
  private static final int STAMPS_PER_COPY = 32;

  private static final Duration PATIENCE = Duration.ofSeconds(20);
  private static final Duration PAUSE = Duration.ofMillis(50);
  private static final Set<Problem.Code> MAY_PASS =
      EnumSet.of(Problem.Code.OVERTAKEN, Problem.Code.UNAVAILABLE, Problem.Code.UNKNOWN_TOPIC);

  private static final Duration ASK_FORMAT_AGAIN = Duration.ofSeconds(5);

  private SiteTopic standby;

  /** Until then, the standby is taken to be in a format that has no stamps. */
  private volatile long unstampedUntil = System.nanoTime();

  StandbyWriter(SiteTopic standby) {
    this.standby = standby;
  }

  /** Returns once the standby has saved all of them. One thread at a time may call it. */
  void copy(List<SlicePages> batch) {
    copy(batch, it -> it);
  }

  /** The same, and the guard may add to each call. */
  void copy(List<SlicePages> batch, UnaryOperator<List<StandbyWrite.Copy>> guard) {
    long began = System.nanoTime();
    for (var failure = attempt(batch, guard);
        failure.isPresent();
        failure = attempt(batch, guard)) {
      prepareRetry(began, failure.get());
    }
  }

  /** Marks as copied what the source has dropped. Its copiers' group must hold retention. */
  void passExpired(Admin source, String topic) {
    copy(
        new LiveLanes(source, topic, Query.ALL)
            .parentsFirst().stream()
                .filter(it -> it.extent().start() > 0)
                .map(
                    it ->
                        new SlicePages(
                            0, it.id(), it.lane().range(), 0, it.extent().start(), List.of()))
                .toList());
  }

  /** Returns once every log with a lane in one of these ranges has answered. */
  Survey survey(List<Range> ranges) {
    long began = System.nanoTime();
    while (true) {
      Set<Integer> logs =
          standby.view().lanes().stream()
              .filter(it -> it.topic() == standby.topic().id())
              .filter(it -> ranges.stream().anyMatch(it.range()::overlaps))
              .map(LaneInfo::log)
              .collect(Collectors.toSet());
      Survey survey = Survey.of(standby); // The view may lack lanes that other logs now have.
      if (survey.answers().keySet().containsAll(logs)) {
        return survey;
      }
      prepareRetry(
          began,
          new BraidException(
              new Problem(
                  Problem.Code.UNAVAILABLE, "a log of " + standby.name() + " does not answer")));
    }
  }

  /** The same, with any logs that the standby has gained. */
  Survey surveyAnew(List<Range> ranges) {
    ClusterView cached = standby.admin().cachedCluster();
    if (cached.logs().size() > standby.view().logs().size()) {
      standby = standby.unchanged();
    }
    return survey(ranges);
  }

  private void prepareRetry(long began, BraidException failure) {
    if (System.nanoTime() - began > PATIENCE.toNanos()) {
      throw failure;
    }
    LockSupport.parkNanos(PAUSE.toNanos());
    standby = standby.unchanged();
  }

  private Optional<BraidException> attempt(
      List<SlicePages> batch, UnaryOperator<List<StandbyWrite.Copy>> guard) {
    List<LaneInfo> open = standby.view().openLanes(standby.topic().id());
    NavigableMap<Long, LaneInfo> lanes = new TreeMap<>();
    open.forEach(it -> lanes.put(it.range().start(), it));
    Optional<Partitioning> partitioning = standby.topic().partitioning();
    return batch.stream()
        .map(
            it ->
                partitioning.isPresent()
                    ? divide(it, partitioning.get().by(), open)
                    : divide(it, standby.name(), lanes))
        .flatMap(List::stream)
        .collect(Collectors.groupingBy(it -> Ids.logOf(it.lane())))
        .values()
        .stream()
        .gather(Gatherers.mapConcurrent(SiteTopic.CONCURRENT_LOGS, it -> write(it, guard)))
        .reduce(Optional.empty(), (first, next) -> first.or(() -> next));
  }

  /** A lane that gets no message still gets a copy, which raises its watermark. */
  static List<StandbyWrite.Copy> divide(
      SlicePages part, String name, NavigableMap<Long, LaneInfo> all) {
    var lanes = all.subMap(all.floorKey(part.range().start()), part.range().end()).values();
    if (!part.range()
        .isTiledBy(lanes.stream().map(it -> it.range().intersect(part.range())).toList())) {
      throw new IllegalStateException("the lanes of " + name + " do not cover it");
    }
    NavigableMap<Long, List<Page.View>> items = new TreeMap<>();
    lanes.forEach(it -> items.put(it.range().start(), new ArrayList<>()));
    part.forEachInPlace(
        it ->
            items
                .floorEntry(
                    Records.position(it.record().bytes(), it.record().from(), it.record().length()))
                .getValue()
                .add(it));
    return copiesOf(part, lanes, it -> items.get(it.range().start()));
  }

  /** Each log that has partitions gets a copy, for all of them, addressed to its first. */
  static List<StandbyWrite.Copy> divide(
      SlicePages part, Partitioner by, List<LaneInfo> partitions) {
    Map<Integer, LaneInfo> firsts = new TreeMap<>();
    Map<Integer, List<Page.View>> byLog = new TreeMap<>();
    List<List<Page.View>> byPartition = new ArrayList<>(partitions.size());
    for (LaneInfo lane : partitions) {
      firsts.putIfAbsent(lane.log(), lane);
      byPartition.add(byLog.computeIfAbsent(lane.log(), _ -> new ArrayList<>()));
    }
    part.forEachInPlace(
        it ->
            byPartition
                .get(
                    by.partitionOf(
                        it.record().bytes(),
                        it.record().from(),
                        it.record().length(),
                        partitions.size()))
                .add(it));
    return copiesOf(part, firsts.values(), it -> byLog.get(it.log()));
  }

  private static List<StandbyWrite.Copy> copiesOf(
      SlicePages part, Collection<LaneInfo> lanes, Function<LaneInfo, List<Page.View>> itemsOf) {
    List<StandbyWrite.Copy> copies = new ArrayList<>();
    List<HistoryStamp> history = part.history();
    for (LaneInfo lane : lanes) {
      List<Page.View> rest = itemsOf.apply(lane);
      for (long from = part.from(); from < part.to(); from = copies.getLast().to()) {
        List<Page.View> some = Calls.fitting(rest, it -> it.record().length(), Limits.LIST_ITEMS);
        List<HistoryStamp> rows = HistoryStamps.around(history, from, part.to());
        long most = rows.size() > STAMPS_PER_COPY ? rows.get(STAMPS_PER_COPY).offset() : part.to();
        some = some.stream().takeWhile(it -> it.offset() < most).toList();
        rest = rest.subList(some.size(), rest.size());
        long to = rest.isEmpty() ? most : Math.min(most, rest.getFirst().offset());
        copies.add(
            new StandbyWrite.Copy(
                lane.id(),
                part.lane(),
                lane.range().intersect(part.range()),
                from,
                to,
                some.stream().map(Page.View::offset).toList(),
                some.stream().map(Page.View::record).toList(),
                HistoryStamps.around(rows, from, to)));
      }
    }
    return copies;
  }

  private Optional<BraidException> write(
      List<StandbyWrite.Copy> ofOneLog, UnaryOperator<List<StandbyWrite.Copy>> guard) {
    try {
      for (var rest = ofOneLog; !rest.isEmpty(); ) {
        var some =
            Calls.fitting(
                rest, it -> it.bytes() + it.history().size() * STAMP_BYTES, COPIES_PER_CALL);
        writeInItsFormat(guard.apply(some));
        rest = rest.subList(some.size(), rest.size());
      }
      return Optional.empty();
    } catch (BraidException e) {
      if (!mayPass(e)) {
        throw e;
      }
      return Optional.of(e);
    }
  }

  private void writeInItsFormat(List<StandbyWrite.Copy> copies) {
    if (System.nanoTime() - unstampedUntil >= 0) {
      try {
        standby.write(List.copyOf(copies));
        return;
      } catch (BraidException e) {
        if (e.code() != Problem.Code.UNSUPPORTED_VERSION) {
          throw e;
        }
        unstampedUntil = System.nanoTime() + ASK_FORMAT_AGAIN.toNanos();
      }
    }
    standby.write(copies.stream().<StandbyWrite>map(StandbyWrite.Copy::unstamped).toList());
  }

  /** A log may have yet to hear of a seal, or of a topic's name. */
  static boolean mayPass(Throwable failure) {
    return failure instanceof BraidException it && MAY_PASS.contains(it.code());
  }
}
