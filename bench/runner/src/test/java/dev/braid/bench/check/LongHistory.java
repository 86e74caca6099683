package dev.braid.bench.check;

import dev.braid.bench.history.HistoryWriter;
import dev.braid.bench.history.Lineage;
import dev.braid.bench.history.Lineage.Lane;
import dev.braid.bench.history.Positions;
import dev.braid.bench.history.Send;
import dev.braid.bench.history.Sighting;
import dev.braid.bench.history.Span;
import dev.braid.bench.history.Time;
import dev.braid.bench.history.Timeline;
import dev.braid.bench.workload.WorkloadFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Makes up a history of any length, at 400,000 messages a second, to try the checker's speed and
 * memory on. Its one flaw is that the group gets its middle message with another payload.
 */
final class LongHistory {
  private static final int WRITERS = 8;
  private static final long GAP = Time.SECOND / 400_000;
  private static final int OPEN_ORDERS = 150_000;
  private static final int LANES = 64;
  private static final long LANE_WIDTH = Positions.END / LANES;
  private static final List<String> KEYS =
      IntStream.range(0, 1_200).mapToObj(key -> "merchant-" + key).toList();
  private static final String WORKLOAD =
      """
      seed: 1
      warmup_s: 1
      duration_s: %d
      cluster: { brokers: 6, lanes: 64, zones: 3 }
      producers: { count: 2000 }
      traffic: { rate: 400000, keys: 1200, zipf: 0, payload_bytes: { median: 256, p99: 1024 }, events_per_order: [3, 8], order_span_ms: 2000 }
      groups: [{ name: ledger, workers: 64, cost_us: 20 }]
      """;

  private LongHistory() {}

  /** Takes a folder and a number of messages. */
  public static void main(String[] args) throws IOException {
    write(Files.createDirectories(Path.of(args[0])), Long.parseLong(args[1]));
  }

  static void write(Path folder, long messages) throws IOException {
    IntStream.range(0, WRITERS).parallel().forEach(part -> writePart(folder, part, messages));
    long end = messages * GAP + Time.SECOND;
    List<Lane> lanes =
        LongStream.range(0, LANES)
            .mapToObj(
                id ->
                    new Lane(id, new Span(id * LANE_WIDTH, (id + 1) * LANE_WIDTH), 1, 0, List.of()))
            .toList();
    new Timeline(
            WorkloadFile.parse("made-up", WORKLOAD.formatted(end / Time.SECOND)),
            "nothing",
            false,
            KEYS,
            new Lineage(lanes, List.of()),
            Set.of(),
            List.of(),
            List.of(),
            end,
            2 * end,
            0,
            new Timeline.Totals(messages, 0, null, null, null, 0, null, null, null),
            List.of(),
            List.of(),
            List.of(),
            null,
            null)
        .save(folder);
  }

  private static void writePart(Path folder, int part, long messages) {
    SplittableRandom random = new SplittableRandom(part);
    try (HistoryWriter history = new HistoryWriter(folder, "part-" + part)) {
      for (long serial = part; serial < messages; serial += WRITERS) {
        long order = serial * 2 / 11 + random.nextInt(OPEN_ORDERS);
        int key = (int) (order % KEYS.size());
        int lane = (int) (Positions.of(KEYS.get(key), Send.subKey(order)) / LANE_WIDTH);
        long due = serial * GAP;
        long sent = due + Time.MILLISECOND / 5;
        long acked = sent + random.nextLong(Time.MILLISECOND, 20 * Time.MILLISECOND);
        long seen = sent + 20 * Time.MILLISECOND;
        long reread = seen + messages * GAP + Time.SECOND;
        int id = random.nextInt();
        int digest = random.nextInt();
        int delivered = serial == messages / 2 ? ~digest : digest;
        history.record(
            new Send(
                order,
                serial,
                key,
                (int) (order % 2_000),
                due,
                sent,
                acked,
                Send.Outcome.ACKED,
                id,
                digest));
        history.record(
            new Sighting(order, serial, 0, lane, seen, seen, lane, serial, id, delivered));
        history.record(
            new Sighting(order, serial, 1, lane, reread, reread, lane, serial, id, digest));
      }
    }
  }
}
