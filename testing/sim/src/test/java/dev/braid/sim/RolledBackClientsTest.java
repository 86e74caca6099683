package dev.braid.sim;

import static dev.braid.protocol.port.Clock.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.broker.Tuning;
import dev.braid.client.ProducerOptions;
import dev.braid.protocol.codec.Format;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.NodeReport;
import dev.braid.protocol.model.ParkedSubKey;
import dev.braid.protocol.model.PoisonMessageException;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.protocol.wire.Operation;
import dev.braid.protocol.wire.Result;
import dev.braid.sim.check.Promise;
import dev.braid.sim.check.Sent;
import dev.braid.sim.cluster.SimAdmin;
import dev.braid.sim.cluster.SimCluster;
import dev.braid.sim.cluster.SimGroup;
import dev.braid.sim.cluster.SimNode;
import dev.braid.sim.cluster.SimOutbox;
import dev.braid.sim.cluster.SimProducer;
import dev.braid.sim.cluster.SimWorker;
import dev.braid.sim.world.Dice;
import dev.braid.sim.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Two disks go back under running clients. The usual checks stay on, and excuse only the messages
 * that were saved between the snapshots and the rollback.
 */
class RolledBackClientsTest {
  private static final List<Integer> ROLLED_BACK = List.of(1, 2, 3);
  private static final List<Integer> INTACT = List.of(5, 6);

  private final List<SimWorker> workers = new ArrayList<>();
  private SimCluster cluster;
  private SimAdmin admin;
  private SimGroup group;
  private SimProducer producer;
  private LaneInfo lane;
  private boolean mended;

  @ParameterizedTest(name = "in format {0}, with {1} more failovers")
  @CsvSource({"4, 0", "5, 0", "5, 1"})
  void aWorkerThatSleepsWhileItsLaneRefillsSkipsNothing(int format, int failovers) {
    start(World.scripted(), format);
    sleepThroughARollback(failovers);
  }

  @Test
  void soItIsIfTheFormatRoseUnderItsLeader() {
    start(World.scripted(), Format.FIRST_ROLLING);
    save(10);
    cluster.world().runFor(3 * SECOND);
    admin.call(new Operation.RaiseFormat(Format.CURRENT), Result.Done.class);
    cluster.world().runFor(3 * SECOND);
    sleepThroughARollback(1);
  }

  private void sleepThroughARollback(int failovers) {
    SimWorker worker = hire();
    save(10);
    sleepThrough(worker, failovers, new Rollback(cluster)::goBack);
  }

  private void sleepThrough(SimWorker worker, int failovers, Runnable goBack) {
    List<Sent> lost = save(20);
    cluster.await(Promise.SAVED, group::hasCaughtUp, group::debt);
    cluster.world().runFor(SECOND);
    worker.machine().pause();
    goBack.run();
    cluster.history().onRolledBack(lost);
    save(100);
    for (int i = 0; i < failovers; i++) {
      failOver();
    }
    worker.machine().resume();

    assertThatAllIsHandled();
  }

  @Test
  void soItIsIfEveryDiskGoesBackAndNoRestoreIsDeclared() {
    start(World.scripted(), Format.CURRENT);
    SimWorker worker = hire();
    save(10);
    cluster.world().runFor(3 * SECOND);
    var backups = cluster.nodes().stream().map(it -> it.machine().disk().backUp()).toList();
    sleepThrough(
        worker,
        1,
        () -> {
          for (SimNode node : cluster.nodes()) {
            node.machine().kill();
            node.machine().disk().restore(backups.get(node.id() - 1));
          }
          cluster.nodes().forEach(SimNode::start);
        });
  }

  @Test
  void aFailoverAloneRepeatsNothing() {
    start(World.scripted(), Format.CURRENT);
    hire().costing(SECOND / 50);
    for (int i = 0; i < 3; i++) {
      save(100);
      failOver();
    }

    assertThatAllIsHandled();
    assertThat(group.redeliveries()).isZero();
  }

  @Test
  void aLongCallOfTheLostHistoryOverlapsNoOther() {
    start(World.scripted(), Format.CURRENT);
    save(1);
    Rollback rollback = new Rollback(cluster);
    hire().delaying(_ -> 20 * SECOND);
    cluster.world().runFor(2 * SECOND);
    hire();
    cluster.world().runFor(SECOND);
    rollback.goBack();
    cluster.world().runFor(12 * SECOND);

    assertThat(workers.getLast().handled()).as("beside the long call").isEmpty();
    assertThatAllIsHandled();
  }

  static LongStream seeds() {
    return LongStream.rangeClosed(1, Long.getLong("braid.seeds", 12));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void workersDeadLettersAndNamedProducersKeepEveryPromiseAfterwards(long seed) {
    start(World.scripted(seed), Format.CURRENT);
    Dice dice = cluster.world().dice().fork();
    admin.call(new Operation.SetDeadLetters("orders", "ledger", "dead", 2), Result.Done.class);
    Rollback.moveTo(admin, "dead", dice.chance(0.75) ? INTACT : ROLLED_BACK);
    SimOutbox outbox = cluster.outbox("orders", "outbox");
    outbox.startCopy(ProducerOptions.DEFAULT);
    IntStream.range(0, 3).forEach(_ -> hire());
    trade(outbox, dice, 1, 80);

    Rollback rollback = new Rollback(cluster);
    List<Sent> sends = cluster.history().sends();
    int kept = sends.size();
    hire();
    trade(outbox, dice, 3, dice.between(5, 80));
    cluster.await("every send is answered", () -> cluster.history().pending() == 0);
    cluster.world().runFor(3 * SECOND);
    List<SimWorker> asleep = dice.swarm(workers, 0.7);
    asleep.forEach(it -> it.machine().pause());
    rollback.goBack();
    cluster.history().onRolledBack(sends.subList(kept, sends.size()));
    save(dice.between(1, 400));
    if (dice.chance(0.5)) {
      failOver();
    }
    asleep.forEach(it -> it.machine().resume());
    trade(outbox, dice, 4, 80);
    if (dice.chance(0.5)) {
      Rollback.moveTo(admin, "orders", INTACT);
    }
    trade(outbox, dice, 4, 20);

    mended = true;
    for (int i = 0; i < 5; i++) {
      cluster.world().runFor(2 * SECOND);
      releaseAll();
    }
    assertThatAllIsHandled();
    assertThat(cluster.marks()).containsKey("group.replay_begun");
  }

  private void start(World world, int format) {
    cluster = SimCluster.launch(world, 6, 1, Tuning.DEFAULT, format);
    admin = cluster.admin();
    cluster.awaitWhole();
    admin.createTopic("orders", 1, TopicSettings.DEFAULT.withSplitting(false));
    group = cluster.group("orders", "ledger");
    lane = Rollback.moveTo(admin, "orders", ROLLED_BACK);
    producer = cluster.producer("orders");
  }

  private SimWorker hire() {
    workers.add(
        cluster
            .worker(group)
            .accepting(it -> mended || it.message().subKey().isEmpty())
            .throwing(_ -> new PoisonMessageException("bad")));
    return workers.getLast();
  }

  private List<Sent> save(int count) {
    List<Sent> sends =
        IntStream.range(0, count).mapToObj(i -> producer.send("m" + i % 7, "")).toList();
    cluster.await("all is saved", () -> sends.stream().allMatch(Sent::isSaved));
    return sends;
  }

  private void trade(SimOutbox outbox, Dice dice, int poisons, int steps) {
    for (int i = 0; i < steps; i++) {
      producer.send("m" + dice.between(0, 20), "");
      outbox.add("row" + dice.between(0, 5), "", 16);
      if (i % 5 == 0) {
        producer.send("shop", "bad" + dice.nextInt(poisons));
      }
      cluster.world().runFor(SECOND / 10);
    }
  }

  private void failOver() {
    cluster.awaitWhole();
    SimNode leader = cluster.leaderOf(lane.log());
    leader.machine().kill();
    save(1);
    leader.start();
  }

  private void releaseAll() {
    for (SimNode node : cluster.nodes()) {
      for (NodeReport.OfLane led : node.broker().report().lanes()) {
        for (NodeReport.OfCursor cursor : led.cursors()) {
          for (ParkedSubKey it : cursor.parked()) {
            admin.start(
                new Operation.ReleaseSubKey(led.lane(), cursor.group(), it.id(), 0), _ -> {});
          }
        }
      }
    }
  }

  private void assertThatAllIsHandled() {
    cluster.await("every send is answered", () -> cluster.history().pending() == 0);
    assertThat(cluster.readAll()).doesNotHaveDuplicates();
    cluster.await(Promise.SAVED, group::hasCaughtUp, group::debt);
  }
}
