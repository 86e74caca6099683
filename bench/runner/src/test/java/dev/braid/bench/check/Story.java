package dev.braid.bench.check;

import dev.braid.bench.history.History;
import dev.braid.bench.history.HistoryWriter;
import dev.braid.bench.history.Json;
import dev.braid.bench.history.Lineage;
import dev.braid.bench.history.Lineage.Lane;
import dev.braid.bench.history.Lineage.Seal;
import dev.braid.bench.history.Positions;
import dev.braid.bench.history.Send;
import dev.braid.bench.history.Send.Outcome;
import dev.braid.bench.history.Sighting;
import dev.braid.bench.history.Span;
import dev.braid.bench.history.Time;
import dev.braid.bench.history.Timeline;
import dev.braid.bench.history.Timeline.Strike;
import dev.braid.bench.report.Report;
import dev.braid.bench.workload.Fault.Action;
import dev.braid.bench.workload.Workload;
import dev.braid.bench.workload.WorkloadFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.stream.Stream;

/**
 * A small, faultless history for tests to doctor. Lane 1 holds the hot key and a lane-mate. It
 * moves to lane 3, which is never written to and splits into 4 (the hot key) and 5. Lane 2 holds
 * the rest.
 */
final class Story {
  static final int HOT = 0;
  static final int MATE = 1;
  static final int OTHER = 2;
  static final int LEDGER = 0;
  static final int REREAD = 1;

  /** In order of position. */
  static final List<String> KEYS =
      Stream.of("a", "b", "c").sorted(Comparator.comparingLong(Positions::startOf)).toList();

  static final long MATE_START = Positions.startOf(KEYS.get(MATE));
  static final long OTHER_START = Positions.startOf(KEYS.get(OTHER));

  final List<Send> sends = new ArrayList<>();
  final List<Sighting> sightings = new ArrayList<>();
  final List<Strike> strikes = new ArrayList<>();
  final List<Timeline.Outage> outages = new ArrayList<>();
  final Set<Span> neighbours = new HashSet<>();
  final List<Lane> lanes =
      new ArrayList<>(
          List.of(
              new Lane(1, new Span(0, OTHER_START), 1, 0, List.of()),
              new Lane(2, new Span(OTHER_START, Positions.END), 2, 0, List.of()),
              new Lane(3, new Span(0, OTHER_START), 3, 0, List.of(1L)),
              new Lane(4, new Span(0, MATE_START), 4, 1, List.of(3L)),
              new Lane(5, new Span(MATE_START, OTHER_START), 3, 1, List.of(3L))));
  String more = "";
  String pauses = "[]";
  long clockError;
  Timeline.Stop stop;

  /**
   * Messages 1 to 3 are one hot order across the split, 4 and 5 a lane-mate's, and 6 another key's.
   */
  Story() {
    message(1, HOT, 1, 100);
    message(2, HOT, 1, 200);
    message(3, HOT, 4, 1_100);
    message(4, MATE, 1, 300);
    message(5, MATE, 5, 1_200);
    message(6, OTHER, 2, 400);
  }

  static long millis(long millis) {
    return millis * Time.MILLISECOND;
  }

  /** Acknowledged in 2 ms, delivered in 3, and reread. Each key has one order and one producer. */
  void message(long serial, int key, long lane, long sentMillis) {
    long sent = millis(sentMillis);
    sends.add(
        new Send(
            key,
            serial,
            key,
            key,
            sent,
            sent,
            sent + millis(2),
            Outcome.ACKED,
            (int) serial,
            (int) -serial));
    for (int group : List.of(LEDGER, REREAD)) {
      sightings.add(
          new Sighting(
              key,
              serial,
              group,
              (int) lane,
              sent + millis(3 + group * 100_000),
              sent + millis(3 + group * 100_000),
              lane,
              serial,
              (int) serial,
              (int) -serial));
    }
  }

  Send takeSend(long serial) {
    Send send =
        sends.stream().filter(candidate -> candidate.serial() == serial).findFirst().orElseThrow();
    sends.remove(send);
    return send;
  }

  Sighting take(long serial, int group) {
    Sighting seen =
        sightings.stream()
            .filter(candidate -> candidate.serial() == serial && candidate.group() == group)
            .findFirst()
            .orElseThrow();
    sightings.remove(seen);
    return seen;
  }

  void neverStored(long serial) {
    sightings.removeIf(seen -> seen.serial() == serial);
  }

  void settle(long serial, int producer, Outcome outcome, long atMillis) {
    Send send = takeSend(serial);
    sends.add(
        new Send(
            send.order(),
            serial,
            send.key(),
            producer,
            send.scheduled(),
            send.sent(),
            millis(atMillis),
            outcome,
            send.id(),
            send.digest()));
  }

  void deliverAt(long serial, long atMillis) {
    Sighting seen = take(serial, LEDGER);
    sightings.add(
        new Sighting(
            seen.order(),
            serial,
            LEDGER,
            seen.worker(),
            millis(atMillis),
            millis(atMillis),
            seen.lane(),
            seen.offset(),
            seen.id(),
            seen.digest()));
  }

  void callLastsUntil(long serial, long untilMillis) {
    sightings.add(take(serial, LEDGER).endedAt(millis(untilMillis)));
  }

  /** Another worker is given these messages of the hot order again, a millisecond apart. */
  void replay(int worker, long fromMillis, int... serials) {
    for (int i = 0; i < serials.length; i++) {
      int serial = serials[i];
      long at = millis(fromMillis + i);
      sightings.add(
          new Sighting(
              HOT, serial, LEDGER, worker, at, at, serial == 3 ? 4 : 1, serial, serial, -serial));
    }
  }

  void strikeWorker(int worker, Action action, long atMillis, long untilMillis) {
    strikes.add(
        new Strike(
            action.word(),
            millis(atMillis),
            millis(untilMillis),
            false,
            Set.of(),
            Set.of(),
            new Timeline.StruckWorker(worker, action)));
  }

  void storeAt(long serial, long lane, long offset) {
    for (int group : List.of(LEDGER, REREAD)) {
      Sighting seen = take(serial, group);
      sightings.add(
          new Sighting(
              seen.order(),
              serial,
              group,
              seen.worker(),
              seen.at(),
              seen.until(),
              lane,
              offset,
              seen.id(),
              seen.digest()));
    }
  }

  /** Writes it to disk as a run would, and checks what is read back. */
  Report check(Path folder) throws IOException {
    try (HistoryWriter history = new HistoryWriter(folder, "story")) {
      sends.forEach(history::record);
      sightings.forEach(history::record);
    }
    Workload workload =
        WorkloadFile.parse(
            "story",
            """
            seed: 1
            warmup_s: 1
            duration_s: 60
            cluster: { brokers: 3, lanes: 2, zones: 3 }
            producers: { count: 3 }
            traffic: { rate: 1, keys: 2, zipf: 0, payload_bytes: { median: 64, p99: 64 }, events_per_order: [1, 3], order_span_ms: 1 }
            surges: [{ key: %s, at_s: 0, ramp_s: 1, rate: 1, hold_s: 10 }]
            groups: [{ name: ledger, workers: 5, cost_us: 0, pauses: %s }]
            %s
            """
                .formatted(KEYS.get(HOT), pauses, more));
    List<Seal> seals =
        List.of(
            new Seal(List.of(1L), List.of(3L), "moved", millis(900)),
            new Seal(List.of(3L), List.of(4L, 5L), "hot", millis(1_000)));
    new Timeline(
            workload,
            "story",
            false,
            KEYS,
            new Lineage(lanes, seals),
            neighbours,
            strikes,
            outages,
            millis(90_000),
            millis(200_000),
            clockError,
            new Timeline.Totals(sends.size(), 0, 0L, 0L, 0.0, 0, 0L, 0L, 0L),
            List.of(),
            List.of(),
            List.of(),
            null,
            stop)
        .save(folder);
    Timeline timeline = Timeline.load(List.of(folder));
    History history = new History(List.of(folder));
    // In two shares whose findings travel as JSON, as when a run is spread over machines.
    IntFunction<List<byte[]>> shards = shard -> List.of(history.shard(shard));
    List<IntPredicate> shares = List.of(shard -> shard % 2 == 0, shard -> shard % 2 == 1);
    CatchUps catchUps =
        new CatchUps(
            timeline,
            shares.stream()
                .map(share -> Json.write(Checker.surveyShards(timeline, share, shards)))
                .map(json -> Json.read(json, CatchUps.Part.class))
                .toList());
    List<Tally.Part> parts =
        shares.stream()
            .map(share -> Json.write(Checker.checkShards(timeline, catchUps, share, shards)))
            .map(json -> Json.read(json, Tally.Part.class))
            .toList();
    return new Report(timeline, Checker.conclude(timeline, catchUps, parts));
  }
}
