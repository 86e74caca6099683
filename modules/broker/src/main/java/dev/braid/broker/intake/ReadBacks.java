package dev.braid.broker.intake;

import dev.braid.broker.cluster.Lineage;
import dev.braid.broker.lane.Append;
import dev.braid.broker.lane.Comparison;
import dev.braid.broker.lane.Lane;
import dev.braid.broker.lead.LeaderContext;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.Page;
import dev.braid.protocol.model.PassedNumber;
import dev.braid.protocol.model.Range;
import dev.braid.protocol.model.Records;
import dev.braid.protocol.port.Clock;
import dev.braid.protocol.wire.Operation.ReadLane;
import dev.braid.protocol.wire.Problem;
import dev.braid.protocol.wire.Result;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Learns whether a record whose number a named producer has passed is stored, by reading its lane
 * and that lane's ancestors. What it reads is kept for a while, so one pass serves a whole replay.
 * It holds no append: the producer asks again.
 */
final class ReadBacks {
  private static final int CONCURRENT_READS = 4;

  /** Of all searches together. Each takes about 90 bytes. */
  private static final int MOST_NUMBERS = 1 << 16;

  private static final int MOST_SCANS = 1 << 13;

  /** A search that nobody has asked for so long is dropped. It outlasts a gRPC client's retries. */
  private static final long IDLE_NANOS = 20 * Clock.SECOND;

  /**
   * @param isSurvey whether it is for how far the producer had got, and not for its records
   */
  private record Key(long lane, long producer, boolean isSurvey) {}

  private final LeaderContext context;
  private final BiConsumer<ReadLane, Consumer<Result>> reader;

  /** Copies of a producer that are far apart have a search each. */
  private final Map<Key, List<Search>> byKey = new LinkedHashMap<>();

  /** The least recently asked comes first. */
  private final SequencedSet<Search> searches = new LinkedHashSet<>();

  private final SequencedSet<Search> turns = new LinkedHashSet<>();
  private int reads;
  private int numbers;
  private int scanCount;

  ReadBacks(LeaderContext context, BiConsumer<ReadLane, Consumer<Result>> reader) {
    this.context = context;
    this.reader = reader;
  }

  /**
   * Of an append that the log's watermarks cover. Empty until enough has been read.
   *
   * @param rises whether the search may end at a lower number, since its own is known to be taken
   */
  Optional<Comparison> compare(LaneInfo lane, Append append, boolean rises) {
    return searchFor(new Key(lane.id(), append.producer, false), lane, append)
        .flatMap(it -> it.compare(append, rises));
  }

  /** The highest number of this append's producer, in the lane and in each ancestor. Likewise. */
  Optional<List<PassedNumber>> survey(LaneInfo lane, Append append) {
    return searchFor(new Key(lane.id(), append.producer, true), lane, append)
        .flatMap(Search::survey);
  }

  private Optional<Search> searchFor(Key key, LaneInfo lane, Append append) {
    for (Search search : byKey.getOrDefault(key, List.of())) {
      if (key.isSurvey || search.serves(append)) {
        return Optional.of(search);
      }
    }
    dropFinishedWhile(_ -> scanCount >= MOST_SCANS);
    if (scanCount >= MOST_SCANS) {
      return Optional.empty();
    }
    Search search = new Search(key, lane, append);
    if (!search.hasEveryAncestor && !context.metadata().lineage().hasLane(lane.id())) {
      return Optional.empty(); // The directory is behind, so it may lack a parent too.
    }
    byKey.computeIfAbsent(key, _ -> new ArrayList<>(1)).add(search);
    scanCount += search.scans.size();
    return Optional.of(search);
  }

  void tick() {
    while (!searches.isEmpty() && context.nanos() - searches.getFirst().askedAt > IDLE_NANOS) {
      drop(searches.getFirst());
    }
  }

  private void dropFinishedWhile(Predicate<Search> lacksRoom) {
    if (!searches.isEmpty() && lacksRoom.test(searches.getFirst())) {
      List.copyOf(searches).stream()
          .filter(it -> it.hasAnswered)
          .takeWhile(lacksRoom)
          .forEach(this::drop);
    }
  }

  private void drop(Search search) {
    searches.remove(search);
    turns.remove(search);
    byKey.get(search.key).remove(search);
    byKey.remove(search.key, List.of());
    scanCount -= search.scans.size();
    search.scans.forEach(scan -> numbers -= scan.size());
  }

  private void readMore() {
    while (reads < CONCURRENT_READS && !turns.isEmpty() && !context.isOver()) {
      turns.removeFirst().read();
    }
  }

  /** Every scan keeps its lowest numbers, so each replay goes on, and reads again for the rest. */
  private void makeRoom() {
    dropFinishedWhile(it -> numbers > MOST_NUMBERS && context.nanos() - it.askedAt > Clock.SECOND);
    while (numbers > Math.max(MOST_NUMBERS, scanCount)) {
      for (Search search : searches) {
        for (NumberScan scan : search.scans) {
          numbers -= scan.size() / 2;
          scan.dropUpperHalf();
        }
      }
    }
  }

  /** For one producer's records in one lane's range, from some number on. */
  private final class Search {
    final Key key;
    final long lowest;

    /** What was stored when it began. It may have passed the place of any later record. */
    final Predicate<Append> wasCovered;

    /** They take turns, the youngest lane first. */
    final ArrayDeque<NumberScan> scans = new ArrayDeque<>();

    final boolean hasEveryAncestor;
    final boolean beganElsewhere;
    final boolean isInferred;

    // The last record that it could not answer for.
    long number;
    long position;
    boolean rises;

    long askedAt;
    boolean hasAnswered;
    boolean isReading;

    Search(Key key, LaneInfo lane, Append first) {
      this.key = key;
      this.lowest = key.isSurvey ? Long.MAX_VALUE : first.counter();
      this.beganElsewhere = !key.isSurvey && context.lanes().namedProducers().beganElsewhere(first);
      this.isInferred = !key.isSurvey && context.lanes().namedProducers().isInferred(first);
      this.wasCovered = context.lanes().namedProducers().coverage(lane.topic(), key.producer);
      Lineage lineage = context.metadata().lineage();
      Map<Long, LaneInfo> lanes = new TreeMap<>();
      Stream.concat(lineage.lanes().stream(), context.lanes().all().stream().map(Lane::info))
          .filter(it -> it.topic() == lane.topic() && it.range().overlaps(lane.range()))
          .forEach(it -> lanes.put(it.id(), it));
      this.hasEveryAncestor =
          lanes.values().stream()
              .flatMap(it -> it.parents().stream())
              .allMatch(it -> lineage.hasLane(it) || context.lanes().get(it) != null);
      for (LaneInfo each : lanes.values().stream().sorted(LaneInfo.PARENTS_FIRST).toList()) {
        long start = Math.max(each.range().start(), lane.range().start());
        long end = Math.min(each.range().end(), lane.range().end());
        scans.addFirst(new NumberScan(each.id(), new Range(start, end), key.producer));
      }
    }

    boolean serves(Append append) {
      long asked = append.counter();
      return asked >= lowest
          && wasCovered.test(append)
          && scansOf(append.position).noneMatch(it -> it.hasDropped(asked));
    }

    Stream<NumberScan> scansOf(long place) {
      return scans.stream().filter(it -> key.isSurvey || it.range.contains(place));
    }

    /** What each lane says of a record, and what may have come before them all. */
    Set<Comparison> findings(Append append, boolean rises) {
      long asked = append.counter();
      long fingerprint = Records.id(append.bytes(), append.recordAt(), append.length).fingerprint();
      Set<Comparison> found = EnumSet.of(beforeTheLanes(append));
      scansOf(append.position).forEach(it -> found.add(it.compare(asked, fingerprint, rises)));
      return found;
    }

    /**
     * A name that began at another site may have had records that no lane here ever had. An
     * inferred mark may pass one that never came, if a copy of a copy stopped between interleaved
     * records.
     */
    Comparison beforeTheLanes(Append append) {
      if (hasEveryAncestor
          && (!beganElsewhere
              || (isInferred && context.lanes().namedProducers().wasSkippedHere(append)))) {
        return Comparison.ABSENT;
      }
      return Comparison.UNKNOWN;
    }

    Optional<Comparison> compare(Append append, boolean rises) {
      askedAt = context.nanos();
      searches.addLast(this);
      long asked = append.counter();
      Set<Comparison> found = findings(append, rises);
      hasAnswered =
          found.contains(Comparison.SAME)
              || scansOf(append.position).noneMatch(it -> it.mustReadFor(asked, rises));
      if (hasAnswered) {
        return Stream.of(
                Comparison.SAME, Comparison.DIFFERENT, Comparison.UNKNOWN, Comparison.ABSENT)
            .filter(found::contains)
            .findFirst();
      }
      number = asked;
      this.rises = rises;
      position = append.position;
      readInTurn();
      return Optional.empty();
    }

    Optional<List<PassedNumber>> survey() {
      askedAt = context.nanos();
      searches.addLast(this);
      if (scans.stream().anyMatch(it -> it.mustReadFor(number, false))) {
        readInTurn();
        return Optional.empty();
      }
      drop(this);
      return Optional.of(scans.stream().flatMap(it -> it.highest().stream()).toList());
    }

    void readInTurn() {
      if (!isReading && turns.add(this)) {
        context.schedule(0, ReadBacks.this::readMore); // An entry may be half applied.
      }
    }

    void read() {
      NumberScan scan =
          scansOf(position).filter(it -> it.mustReadFor(number, rises)).findFirst().orElse(null);
      if (scan != null && !hasAnswered) {
        scans.remove(scan);
        scans.addLast(scan);
        reads++;
        isReading = true;
        reader.accept(scan.nextRead(), result -> onRead(scan, result));
      }
    }

    /** After a failure it rests until it is asked again. */
    void onRead(NumberScan scan, Result result) {
      reads--;
      isReading = false;
      if (searches.contains(this) && result instanceof Result.Messages(Page page)) {
        numbers -= scan.size();
        scan.onPage(page, lowest);
        numbers += scan.size();
        turns.add(this);
        makeRoom();
      } else if (searches.contains(this)
          && Result.problemOf(result).code() == Problem.Code.INVALID) {
        scan.onRetired();
        turns.add(this);
      }
      context.schedule(0, ReadBacks.this::readMore);
    }
  }
}
