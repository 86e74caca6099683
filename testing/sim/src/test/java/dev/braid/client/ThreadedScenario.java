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
import dev.braid.protocol.model.TopicSettings;
import dev.braid.protocol.port.Host;
import dev.braid.protocol.wire.Operation;
import dev.braid.sim.cluster.SimCluster;
import dev.braid.sim.cluster.SimNode;
import dev.braid.sim.world.Dice;
import dev.braid.sim.world.Machine;
import dev.braid.sim.world.World;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/**
 * The threaded producer and real application threads, against simulated brokers. The seed fixes the
 * options, the applications and the faults. The OS interleaves the threads, and the checks hold for
 * every interleaving.
 */
public final class ThreadedScenario implements Callable<Void> {
  private static final String TOPIC = "payments";
  private static final long STEP_NANOS = 10 * MILLISECOND;
  private static final long PATIENCE_NANOS = 3_600 * SECOND;
  private static final int FAULTS = 4;

  private final World world;
  private final Dice dice;
  private final SimCluster cluster;
  private final Machine machine;
  private final SharedLoop loop;
  private final Producer producer;
  private List<Application> applications = List.of();

  public ThreadedScenario(long seed) {
    world = World.scripted(seed);
    dice = world.dice().fork();
    cluster = SimCluster.start(world, 3, LogSettings.DEFAULT, Tuning.DEFAULT);
    cluster.admin().createTopic(TOPIC, 2, TopicSettings.DEFAULT.withSplitting(false));
    machine = cluster.client("application");
    Host simulated = machine.boot();
    loop = new SharedLoop(simulated.loop());
    Host host = new Host(loop, simulated.network(), simulated.random());
    Contact contact = new Contact(nodes().stream().map(Machine::address).toList(), "");
    ProducerOptions options =
        ProducerOptions.DEFAULT
            .withDeadline(Duration.ofMillis(dice.between(200, 1_500)))
            .withBufferBytes(dice.scale(100, 100_000))
            .withMaxBlock(dice.pick(List.of(Duration.ZERO, Duration.ofDays(1))))
            .withDirectConnections(dice.between(1, 3));
    MapFetcher maps = new MapFetcher(host, contact);
    producer =
        new BufferedProducer(host, maps, contact, TOPIC, 1, options, ConcurrentHashMap.newKeySet());
  }

  @Override
  public Void call() throws InterruptedException {
    runUntil("the producer is ready", producer.ready()::isDone);
    producer.ready().join();
    applications =
        IntStream.range(0, 3)
            .mapToObj(i -> new Application("merchant-" + i, producer, dice.fork()))
            .toList();
    for (int i = 0; i < FAULTS; i++) {
      runFor(dice.between(0, SECOND));
      strike();
    }
    boolean closesEarly = dice.chance(0.3);
    runUntil(
        "every message is saved",
        () -> closesEarly || applications.stream().allMatch(Application::isFinished));
    Thread closer = Thread.ofPlatform().daemon().start(producer::close);
    runUntil("close() returns", () -> !closer.isAlive());
    for (Application application : applications) {
      application.stop();
    }
    check();
    return null;
  }

  /** Returns once the fault has healed. */
  private void strike() {
    SimNode node = dice.pick(cluster.nodes());
    switch (dice.nextInt(5)) {
      case 0 -> world.network().partition(List.of(machine), nodes());
      case 1 -> nodes().forEach(from -> world.network().cut(from, machine));
      case 2 -> node.machine().kill();
      case 3 -> nodes().forEach(Machine::pause);
      default -> {
        long lane = dice.pick(node.broker().view().lanes()).id();
        cluster.admin().start(new Operation.SplitLane(lane, 2), _ -> {});
      }
    }
    runFor(dice.between(0, 3 * SECOND));
    world.network().heal();
    nodes().forEach(Machine::resume);
    if (!node.machine().isUp()) {
      node.start();
      runUntil("the cluster is whole", cluster::isWhole);
    }
  }

  private void check() {
    world.runFor(5 * SECOND);
    List<Delivery> stored =
        cluster.admin().view().lanes().stream()
            .sorted(Comparator.comparingInt(LaneInfo::epoch))
            .flatMap(lane -> cluster.admin().read(lane.id()).stream())
            .toList();
    var ids = stored.stream().map(Delivery::id).toList();
    assertThat(ids).doesNotHaveDuplicates();
    for (Application application : applications) {
      assertThat(application.futures).allMatch(CompletableFuture::isDone);
      assertThat(application.saved).as("acknowledged").allMatch(ids::contains);
      assertThat(ids).as("stored").noneMatch(application.notWritten::contains);
      for (int order = 0; order < Application.ORDERS; order++) {
        checkOrder(stored, application, "order-" + order);
      }
    }
  }

  /** It goes by contents, so that a second copy shows under any ID. */
  private static void checkOrder(List<Delivery> stored, Application application, String order) {
    List<Integer> events =
        stored.stream()
            .map(Delivery::message)
            .filter(it -> it.key().equals(application.key) && it.subKey().equals(order))
            .map(it -> Integer.parseInt(new String(it.value(), UTF_8)))
            .toList();
    assertThat(events)
        .as("ORDERED: an order of an application that does %s", application.reaction)
        .isEqualTo(IntStream.range(0, events.size()).boxed().toList());
  }

  private void runFor(long nanos) {
    long end = world.now() + nanos;
    runUntil("time has passed", () -> world.now() >= end);
  }

  private void runUntil(String what, BooleanSupplier condition) {
    for (long end = world.now() + PATIENCE_NANOS; !condition.getAsBoolean(); ) {
      assertThat(world.now()).as("waited in vain until %s", what).isLessThan(end);
      applications.forEach(Application::giveTurn);
      loop.synchronise();
      world.runFor(STEP_NANOS);
    }
  }

  private List<Machine> nodes() {
    return cluster.nodes().stream().map(SimNode::machine).toList();
  }
}
