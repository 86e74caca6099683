package dev.braid.client;

import static dev.braid.protocol.port.Clock.MILLISECOND;
import static dev.braid.protocol.port.Clock.SECOND;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.broker.Tuning;
import dev.braid.client.core.Contact;
import dev.braid.client.core.producer.MapFetcher;
import dev.braid.log.LogSettings;
import dev.braid.protocol.model.Delivery;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.Message;
import dev.braid.protocol.model.MessageId;
import dev.braid.protocol.model.SubKey;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.protocol.port.Host;
import dev.braid.protocol.wire.Operation;
import dev.braid.sim.cluster.SimCluster;
import dev.braid.sim.cluster.SimNode;
import dev.braid.sim.world.Dice;
import dev.braid.sim.world.Machine;
import dev.braid.sim.world.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Keys begin and stop surging while their backlogs wait, through splits, merges, failovers and
 * failed sends. Every sub-key is still stored once and in order, and is answered in that order.
 */
class ChangingClassTest {
  private static final String TOPIC = "payments";
  private static final int KEYS = 4;
  private static final long STEP_NANOS = 10 * MILLISECOND;

  private final int[] sendsPerStep = new int[KEYS];
  private final Map<SubKey, List<CompletableFuture<MessageId>>> sent = new HashMap<>();
  private final Map<SubKey, List<MessageId>> answered = new HashMap<>();
  private World world;
  private Dice dice;
  private SimCluster cluster;
  private Machine machine;
  private Producer producer;

  static LongStream seeds() {
    return LongStream.rangeClosed(1, Long.getLong("braid.seeds", 8));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void noSubKeyIsReordered(long seed) {
    start(seed);
    run(4 * SECOND);
    for (int round = 0; round < 6; round++) {
      changeRates();
      run(dice.between(0, SECOND));
      Runnable heal = strike();
      run(dice.between(0, SECOND));
      changeRates();
      run(dice.between(0, 3 * SECOND));
      reshape();
      heal.run();
      run(dice.between(0, 300 * MILLISECOND));
      reshape();
    }
    cluster.await(
        "every send is saved",
        () ->
            sent.keySet().stream().allMatch(it -> answered.get(it).size() == sent.get(it).size()));
    world.runFor(5 * SECOND);
    check();
  }

  private void start(long seed) {
    world = World.scripted(seed);
    dice = world.dice().fork();
    cluster = SimCluster.start(world, 3, LogSettings.DEFAULT, Tuning.DEFAULT);
    cluster.admin().createTopic(TOPIC, 1, TopicSettings.DEFAULT.withSplitting(false));
    machine = cluster.client("application");
    Host host = machine.boot();
    Contact contact = new Contact(nodes().stream().map(Machine::address).toList(), "");
    ProducerOptions options =
        ProducerOptions.DEFAULT.withDeadline(Duration.ofSeconds(seed % 2 == 0 ? 1 : 60));
    producer =
        new BufferedProducer(
            host, new MapFetcher(host, contact), contact, TOPIC, 1, options, new HashSet<>());
    cluster.await("the producer is ready", producer.ready()::isDone);
  }

  private void changeRates() {
    for (int key = 0; key < KEYS; key++) {
      sendsPerStep[key] = dice.chance(0.4) ? dice.between(3, 12) : 0;
    }
  }

  /** Returns what ends the fault. */
  private Runnable strike() {
    List<LaneInfo> open = cluster.admin().openLanes(TOPIC);
    SimNode leader = cluster.leaderOf(dice.pick(open).log());
    switch (dice.nextInt(3)) {
      case 0 -> world.network().partition(List.of(machine), nodes());
      case 1 -> nodes().forEach(from -> world.network().cut(from, machine));
      default -> leader.machine().kill();
    }
    return () -> {
      world.network().heal();
      if (!leader.machine().isUp()) {
        leader.start();
        cluster.awaitWhole();
      }
    };
  }

  private void reshape() {
    List<LaneInfo> open = cluster.admin().openLanes(TOPIC);
    int index = dice.nextInt(open.size());
    if (index > 0 && dice.chance(0.6)) {
      cluster.admin().merge(open.subList(index - 1, index + 1));
    } else {
      LaneInfo lane = cluster.admin().laneOf(TOPIC, "merchant-" + dice.nextInt(KEYS), "order-0");
      cluster.admin().start(new Operation.SplitLane(lane.id(), dice.between(2, 4)), _ -> {});
    }
  }

  /** A key that is not in a sale sends about ten a second. */
  private void run(long nanos) {
    for (long end = world.now() + nanos; world.now() < end; world.runFor(STEP_NANOS)) {
      for (int key = 0; key < KEYS; key++) {
        for (int i = dice.chance(0.1) ? -1 : 0; i < sendsPerStep[key]; i++) {
          send(new SubKey("merchant-" + key, "order-" + dice.nextInt(8)));
        }
      }
    }
  }

  private void send(SubKey subKey) {
    var earlier = sent.computeIfAbsent(subKey, _ -> new ArrayList<>());
    List<MessageId> answers = answered.computeIfAbsent(subKey, _ -> new ArrayList<>());
    // A few are too large to be packed.
    String value = earlier.size() + " ".repeat(dice.chance(0.002) ? 10_000 : dice.nextInt(200));
    Message message = Message.of(subKey.key(), subKey.subKey(), value.getBytes(UTF_8));
    earlier.add(untilSaved(producer.send(message), answers));
  }

  private CompletableFuture<MessageId> untilSaved(
      CompletableFuture<MessageId> attempt, List<MessageId> answers) {
    return attempt
        .handle(
            (id, failure) -> {
              if (failure != null) {
                return untilSaved(producer.resend((SendException) failure), answers);
              }
              answers.add(id);
              return CompletableFuture.completedFuture(id);
            })
        .thenCompose(it -> it);
  }

  private void check() {
    Map<SubKey, List<Delivery>> stored =
        cluster.admin().view().lanes().stream()
            .sorted(Comparator.comparingInt(LaneInfo::epoch))
            .flatMap(lane -> cluster.admin().read(lane.id()).stream())
            .collect(Collectors.groupingBy(it -> SubKey.of(it.message())));
    assertThat(stored.keySet()).isEqualTo(sent.keySet());
    sent.forEach(
        (subKey, futures) -> {
          List<MessageId> ids = futures.stream().map(CompletableFuture::join).toList();
          assertThat(stored.get(subKey).stream().map(Delivery::id).toList())
              .as("ORDERED: %s", subKey)
              .isEqualTo(ids);
          assertThat(answered.get(subKey)).as("the answers of %s", subKey).isEqualTo(ids);
        });
  }

  private List<Machine> nodes() {
    return cluster.nodes().stream().map(SimNode::machine).toList();
  }
}
