package dev.braid.sim;

import static dev.braid.protocol.port.Clock.MILLISECOND;
import static dev.braid.protocol.port.Clock.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.broker.Tuning;
import dev.braid.client.ProducerOptions;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.Position;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.sim.check.Sent;
import dev.braid.sim.cluster.SimCluster;
import dev.braid.sim.cluster.SimProducer;
import dev.braid.sim.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/**
 * A key is split while each of many producers sends it 2.5 messages a second, and 30 to other logs.
 * The parent's leader has little CPU to spare.
 */
@Tag("slow")
class SplitNewsTest {
  private static final int PRODUCERS = Integer.getInteger("braid.producers", 2_000);

  private static final Tuning SMALL_LANES =
      new Tuning(1, 4_000_000, 1_500, 40 << 20, 30_000, 120_000, 30_000, 256 << 20);

  private final SimCluster cluster = SimCluster.launch(World.scripted(), 12, 3, SMALL_LANES);
  private final World world = cluster.world();
  private final List<SimProducer> producers = new ArrayList<>();
  private final List<Sent> hot = new ArrayList<>();
  private final List<Sent> mates = new ArrayList<>();
  private List<String> otherKeys;
  private String mate;

  @Test
  void mostProducersHearOfItWithoutBeingRefused() {
    LaneInfo parent = start();
    sendFor(300, false);
    cluster.leaderOf(parent.log()).machine().limitCpu(Integer.getInteger("braid.events", 7_000));
    sendFor(200, false);
    mates.clear();

    sendFor(1_000, true);
    cluster.await("all is answered", () -> cluster.history().pending() == 0);

    long refused = cluster.marks().get("intake.redirected");
    System.out.printf(
        "refused: %d; longest wait, ms: lane-mates %d, hot key %d%n",
        refused, longestMillis(mates), longestMillis(hot));
    assertThat(longestMillis(mates)).isLessThan(150);
    assertThat(refused).isLessThan(PRODUCERS / 2);
    assertThat(cluster.readAll()).hasSameSizeAs(cluster.history().sends());
  }

  private LaneInfo start() {
    cluster.awaitWhole();
    cluster.admin().createTopic("orders", 240, TopicSettings.DEFAULT);
    LaneInfo parent = cluster.admin().laneOf("orders", "hot", "");
    List<LaneInfo> here =
        cluster.admin().openLanes("orders").stream()
            .filter(it -> it.log() == parent.log())
            .toList();
    List<String> keys = IntStream.range(0, 10_000).mapToObj(i -> "m" + i).toList();
    otherKeys =
        keys.stream()
            .filter(key -> here.stream().noneMatch(it -> it.range().contains(Position.of(key, ""))))
            .toList();
    mate =
        keys.stream()
            .filter(key -> parent.range().contains(Position.of(key, "")))
            .findFirst()
            .orElseThrow();
    while (producers.size() < PRODUCERS) {
      producers.add(cluster.startProducer("orders", ProducerOptions.DEFAULT));
    }
    world.runFor(SECOND);
    return parent;
  }

  private void sendFor(int millis, boolean isSale) {
    for (int step = 0; step < millis / 2; step++) {
      if (step % 4 == 0) {
        mates.add(send(mate));
      }
      for (int i = 0; i < PRODUCERS / 200; i++) {
        if (isSale) {
          hot.add(send("hot"));
        }
        IntStream.range(0, 12).forEach(_ -> send(world.dice().pick(otherKeys)));
      }
      world.runFor(2 * MILLISECOND);
    }
  }

  private Sent send(String key) {
    return world.dice().pick(producers).send(key, "o" + cluster.history().sends().size());
  }

  private static long longestMillis(List<Sent> sends) {
    return sends.stream().mapToLong(Sent::waitNanos).max().orElseThrow() / MILLISECOND;
  }
}
