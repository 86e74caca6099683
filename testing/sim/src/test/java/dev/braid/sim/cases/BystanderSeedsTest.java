package dev.braid.sim.cases;

import static dev.braid.protocol.port.Clock.MILLISECOND;
import static dev.braid.protocol.port.Clock.SECOND;
import static dev.braid.sim.cases.Shop.QUIET_MILLIS;
import static dev.braid.sim.cases.Shop.TOPIC;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.broker.Tuning;
import dev.braid.log.LogSettings;
import dev.braid.protocol.model.GroupSettings;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.Range;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.protocol.wire.Operation;
import dev.braid.protocol.wire.Request;
import dev.braid.sim.cluster.SimWorker;
import dev.braid.sim.world.Dice;
import dev.braid.sim.world.World;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Promises 6 and 9 on random seeds, with default limits and no fault of a node. The campaign of
 * faults cannot judge them, since its disks and networks alone can take 50 ms. Computing is free
 * here, so this finds waits by design, and not a shortage of CPU or of heap.
 */
@Execution(ExecutionMode.CONCURRENT)
class BystanderSeedsTest {
  private static final int SEEDS = Integer.getInteger("braid.seeds", 12);
  private static final String OTHER = "other";

  private enum Nuisance {
    FLOOD_OF_ANOTHER_TOPIC,
    FORGOTTEN_GROUP,
    BROKEN_GROUP,
    HUNG_GROUP,
    WORKERS_THAT_CRASH,
    GARBAGE,
    READS,
    RECREATED_TOPICS
  }

  private Shop shop;
  private Dice dice;
  private Crew ledger;
  private long end;

  static LongStream seeds() {
    return LongStream.rangeClosed(1, SEEDS);
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void otherKeysAreQuietWhileKeysSplitAndMerge(long seed) {
    open(seed);
    Traffic everyone = shop.everyone().at(200);
    String hot = "hot" + dice.nextInt(1_000);
    Traffic mates = shop.matesOf(hot).at(200);
    Traffic sale = shop.merchant(hot).at(10);
    shop.run(3);
    for (int sales = dice.between(1, 2); sales > 0; sales--) {
      sale.rampTo(dice.scale(4_000, 12_000), dice.scale(10, 2_000) / 1e3);
      shop.run(dice.scale(200, 1_000) / 1e3);
      sale.at(10);
      shop.run(dice.between(1, 10));
    }
    shop.cluster.await(
        "the lanes have merged", () -> shop.openLanes().size() <= shop.startingLanes.size());
    shop.close();

    assertThat(shop.seals()).isNotEmpty();
    assertQuiet(everyone, "everyone");
    assertQuiet(mates, "its lane-mates");
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void aGroupIsQuietWhateverOtherClientsDo(long seed) {
    open(seed);
    Traffic everyone = shop.everyone().at(400);
    shop.run(1);
    end = shop.world.now() + 8 * SECOND;
    List<Nuisance> mix = dice.swarm(List.of(Nuisance.values()), 0.4).stream().distinct().toList();
    mix.forEach(this::begin);
    shop.world.runFor(end - shop.world.now());
    everyone.stop();
    ledger.awaitCaughtUp();

    assertThat(shop.cluster.nodes()).allMatch(node -> node.isReady());
    assertQuiet(everyone, "beside " + mix);
  }

  private void open(long seed) {
    dice = World.scripted(seed).dice();
    Tuning tuning = Shop.mergingAfter(2);
    int nodes = dice.between(3, 5);
    int lanes = dice.between(2, 9);
    shop = new Shop(seed, nodes, lanes, TopicSettings.DEFAULT, LogSettings.DEFAULT, tuning);
    ledger = shop.ledger(16, MILLISECOND / 4);
  }

  private void begin(Nuisance nuisance) {
    switch (nuisance) {
      case FLOOD_OF_ANOTHER_TOPIC -> flood();
      case FORGOTTEN_GROUP -> shop.crew("forgotten", GroupSettings.DEFAULT);
      case BROKEN_GROUP ->
          shop.crew("broken", GroupSettings.DEFAULT).hire(3, MILLISECOND).throwOn(_ -> true);
      case HUNG_GROUP -> shop.crew("hung", GroupSettings.DEFAULT).hire(3, 3_600 * SECOND);
      case WORKERS_THAT_CRASH -> {
        var group = shop.cluster.group(TOPIC, "crashing");
        repeat(
            100,
            () -> {
              SimWorker worker = shop.cluster.worker(group);
              shop.world.after(dice.scale(MILLISECOND, SECOND), worker::crash);
            });
      }
      case GARBAGE -> repeat(20, () -> connect().frame(garbage()));
      case READS -> {
        List<LaneInfo> lanes = shop.startingLanes;
        ask(() -> new Operation.ReadLane(dice.pick(lanes).id(), Range.ALL, 0));
        ask(() -> new Operation.DescribeCluster(true));
      }
      case RECREATED_TOPICS ->
          repeat(
              100,
              () ->
                  shop.admin.start(
                      dice.nextBoolean()
                          ? new Operation.CreateTopic(
                              "spare", dice.between(1, 200), TopicSettings.DEFAULT)
                          : new Operation.DeleteTopic("spare"),
                      _ -> {}));
    }
  }

  private void flood() {
    shop.admin.createTopic(OTHER, dice.between(1, 4), TopicSettings.DEFAULT);
    Traffic flood = shop.merchant("flood").from(List.of(shop.cluster.producer(OTHER)));
    flood.ofBytes((int) dice.scale(16, 20_000));
    repeat(500, () -> flood.burst((int) dice.scale(10, 500)));
  }

  private byte[] garbage() {
    byte[] frame = new byte[(int) dice.scale(1, 1_000)];
    dice.nextBytes(frame);
    return frame;
  }

  private void ask(Supplier<Operation> operations) {
    RawClient client = connect();
    repeat(10, () -> client.send(new Request.Call(dice.nextInt(1_000), operations.get())));
  }

  private RawClient connect() {
    return new RawClient(shop.cluster, "mallory", dice.pick(shop.cluster.nodes())).greet();
  }

  private void repeat(long gapMillis, Runnable task) {
    shop.world.repeatUntil(end, gapMillis * MILLISECOND, dice, task);
  }

  private void assertQuiet(Traffic traffic, String who) {
    assertThat(traffic.acknowledgements().worstSecondP99())
        .as("%s, to acknowledgement", who)
        .isLessThan(QUIET_MILLIS);
    assertThat(traffic.deliveriesTo(ledger).worstSecondP99())
        .as("%s, to delivery", who)
        .isLessThan(QUIET_MILLIS);
  }
}
