package dev.braid.sim.priorart;

import static dev.braid.protocol.port.Clock.MILLISECOND;
import static dev.braid.protocol.port.Clock.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.client.ProducerOptions;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.NodeReport;
import dev.braid.protocol.model.Position;
import dev.braid.protocol.model.Range;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.protocol.wire.Operation;
import dev.braid.protocol.wire.Reply;
import dev.braid.protocol.wire.Request;
import dev.braid.protocol.wire.Result;
import dev.braid.sim.check.Sent;
import dev.braid.sim.cluster.SimProducer;
import dev.braid.sim.cluster.SimWorker;
import dev.braid.sim.cluster.Trap;
import dev.braid.sim.world.Machine;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Bugs 23 to 27. */
class StormTest extends Stage {
  private int orders;

  @Test
  void aSealCostsEachProducerOneRefusalAndNothingElse() {
    hire(1, 0);
    List<SimProducer> producers = startProducers(200);
    world.runFor(SECOND);
    Trap connections = cluster.aim().atRequest(Request.Hello.class, _ -> true).always();
    Trap lookUps = cluster.aim().atRequest(Request.Locate.class, _ -> true).always();
    Trap refusals = cluster.aim().atReply(Reply.Refused.class, _ -> true).always();
    List<String> lines = new ArrayList<>();
    world.watch((_, line) -> lines.add(line));
    admin.split(root.id(), 8);
    int adminsConnections = connections.count();

    for (int i = 0; i < 2_000; i++) {
      producers.get(i % 200).send(KEY + i, ORDER);
    }
    awaitAnswers();
    assertThat(refusals.count()).isEqualTo(200);
    assertThat(connections.count()).isEqualTo(adminsConnections);
    assertThat(lookUps.count()).isZero();
    assertThat(lines).map(it -> it.split(":", 2)[0]).containsExactly("sealing", "sealed", "AUDIT");
    finish();
  }

  @Test
  void twentyThousandStaleProducersFetchNoMap() {
    hire(1, 0);
    List<SimProducer> producers = startProducers(20_000);
    admin.split(admin.merge(admin.split(root.id(), 4)).id(), 8);
    long maps = mark("node.map_served");

    producers.forEach(each -> each.send(KEY + orders++, ORDER));
    finish();
    assertThat(mark("node.map_served")).isEqualTo(maps).isPositive();
    assertThat(producers).allMatch(each -> each.core().redirects() == 1);
  }

  @Test
  void aProducerOfARecreatedTopicFailsAtOnce() {
    admin.call(new Operation.DeleteTopic(TOPIC), Result.Done.class);
    admin.createTopic(TOPIC, 3, BY_HAND);
    world.runFor(SECOND);
    Trap attempts = atAppendTo(root).always();
    Sent sent = producer.send(KEY, ORDER);
    awaitAnswers();

    assertThat(sent.answer()).isEqualTo(Sent.Answer.NOT_WRITTEN);
    assertThat(attempts.count()).isOne();
    assertThat(admin.openLanes(TOPIC)).noneMatch(lane -> lane.id() == root.id());
  }

  @ParameterizedTest(name = "after {0}")
  @ValueSource(strings = {"a partition", "a kill", "a power loss"})
  void aBurstOfResendsSplitsNothing(String outage) {
    splitByItselfFor(4);
    offer(200, 10, this::newOrder);
    Machine leader = leaderOf(root);
    switch (outage) {
      case "a partition" -> world.network().partition(List.of(producer.machine()), nodes());
      case "a kill" -> leader.kill();
      default -> leader.losePower();
    }
    offer(200, 4, this::newOrder);
    world.network().heal();
    offer(200, 10, this::newOrder);

    finish();
    assertThat(producer.core().resends()).isPositive();
    assertThat(cluster.lineage().seals()).isEmpty();
  }

  @Test
  void aSquareWaveDoesNotFlapAndThenMergesBack() {
    splitByItselfFor(8);
    List<Integer> sealsAfterWave = new ArrayList<>();
    for (int wave = 0; wave < 4; wave++) {
      offer(2_500, 3, this::newOrder);
      offer(50, 15, this::newOrder);
      sealsAfterWave.add(cluster.lineage().seals().size());
    }
    assertThat(sealsAfterWave.getLast()).isPositive().isEqualTo(sealsAfterWave.get(1));

    offer(50, 75, this::newOrder);
    assertThat(admin.openLanes(TOPIC)).hasSize(1);
    finish();
  }

  @Test
  void oneHotOrderIsIsolatedAndNotSplitAgain() {
    splitByItselfFor(4);
    offer(1_500, 3, () -> ORDER);
    // In a lane of its own, or if the lane was left to slices, in a slice.
    assertThat(slicesOf(owner())).contains(Range.only(Position.of(KEY, ORDER)));
    int seals = cluster.lineage().seals().size();

    offer(1_500, 10, () -> ORDER);
    assertThat(cluster.lineage().seals()).hasSize(seals);
    offer(50, 90, this::newOrder);
    assertThat(admin.openLanes(TOPIC)).hasSize(1);
    assertThat(slicesOf(owner())).containsExactly(Range.ALL);
    finish();
  }

  @Test
  void hotChildrenSpreadOverTheWorkers() {
    List<SimWorker> workers = splitByItselfFor(6);
    offer(3_000, 5, this::newOrder);
    List<Integer> before = workers.stream().map(it -> it.handled().size()).toList();

    offer(3_000, 2, this::newOrder);
    for (int i = 0; i < workers.size(); i++) {
      // Each could take 2,000 in that time, and an even share is 1,000.
      assertThat(workers.get(i).handled().size() - before.get(i)).isBetween(300, 1_700);
    }
    finish();
  }

  private List<SimProducer> startProducers(int count) {
    List<SimProducer> producers =
        IntStream.range(0, count)
            .mapToObj(_ -> cluster.startProducer(TOPIC, ProducerOptions.DEFAULT))
            .toList();
    cluster.await("their maps", () -> producers.stream().allMatch(SimProducer::isReady));
    return producers;
  }

  /** Each worker takes 1,000 messages a second. */
  private List<SimWorker> splitByItselfFor(int workers) {
    alter(TopicSettings.DEFAULT);
    List<SimWorker> hired = hire(workers, MILLISECOND);
    offer(50, 2, this::newOrder);
    return hired;
  }

  private List<Range> slicesOf(LaneInfo lane) {
    return cluster.leaderOf(lane.log()).broker().report().lanes().stream()
        .filter(it -> it.lane() == lane.id())
        .flatMap(it -> it.cursors().getFirst().slices().stream())
        .map(NodeReport.OfSlice::range)
        .toList();
  }

  private String newOrder() {
    return ORDER + orders++;
  }

  private void offer(int perSecond, int seconds, Supplier<String> order) {
    for (int i = 0; i < perSecond * seconds; i++) {
      producer.send(KEY, order.get());
      world.runFor(SECOND / perSecond);
    }
  }
}
