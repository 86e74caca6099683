package dev.braid.microbench;

import static dev.braid.protocol.Invariant.check;

import dev.braid.api.TopicSettings;
import dev.braid.broker.lane.Batch;
import dev.braid.broker.lane.Command;
import dev.braid.broker.lane.Lanes;
import dev.braid.broker.lane.LogClock;
import dev.braid.log.store.BenchmarkEntries;
import dev.braid.log.store.Entry;
import dev.braid.protocol.model.Ids;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.Range;
import dev.braid.protocol.model.TopicInfo;
import java.util.List;
import java.util.stream.IntStream;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.Level;
import org.openjdk.jmh.annotations.OperationsPerInvocation;
import org.openjdk.jmh.annotations.Param;
import org.openjdk.jmh.annotations.Setup;

/** Builds an entry of appends, checks it and applies it: deduplication and the lane's index. */
public class ApplyBenchmark extends Defaults {
  private static final int LOG = 1;
  private static final long LANE = Ids.of(1, LOG);
  private static final int APPENDS = 200;
  private static final LogClock CLOCK = new LogClock(1, 1);

  @Param({"12", "20000"})
  public int producers;

  private byte[][] records;
  private Lanes lanes;
  private long appends;

  @Setup(Level.Iteration)
  public void openLane() {
    records =
        IntStream.rangeClosed(1, producers)
            .mapToObj(id -> record(id, "merchant"))
            .toArray(byte[][]::new);
    lanes = new Lanes(LOG, new byte[0]);
    appends = 0;
    TopicInfo topic = new TopicInfo(TOPIC, "orders", 1, TopicSettings.DEFAULT, 0, "");
    LaneInfo lane =
        new LaneInfo(
            LANE, TOPIC, Range.ALL, 0, List.of(), new LaneInfo.Origin(Range.ALL, LOG, 0, 0));
    Batch batch = new Batch(CLOCK);
    batch.add(new Command.Adopt(1, TOPIC, List.of(topic), List.of(), List.of(lane)));
    apply(batch);
  }

  @Benchmark
  @OperationsPerInvocation(APPENDS)
  public void buildAndApply() {
    Batch batch = new Batch(CLOCK);
    for (int i = 0; i < APPENDS; i++, appends++) {
      batch.add(append(LANE, appends, records[(int) (appends % producers)]));
    }
    apply(batch);
    check(lanes.get(LANE).end() == appends, "every append is saved");
  }

  private void apply(Batch batch) {
    byte[] frame = BenchmarkEntries.frameOf(LOG, batch.finish());
    lanes.apply(Entry.parse(LOG, frame), frame, Lanes.Outcomes.IGNORED);
  }
}
