package dev.braid.sim;

import static dev.braid.protocol.port.Clock.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.broker.Tuning;
import dev.braid.protocol.codec.Format;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.MessageId;
import dev.braid.protocol.model.NodeReport;
import dev.braid.protocol.model.ParkedSubKey.State;
import dev.braid.protocol.model.PoisonMessageException;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.protocol.wire.Operation;
import dev.braid.protocol.wire.Result;
import dev.braid.sim.cluster.SimCluster;
import dev.braid.sim.cluster.SimGroup;
import dev.braid.sim.cluster.SimNode;
import dev.braid.sim.cluster.SimProducer;
import dev.braid.sim.world.World;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A sub-key is parked in its lane, and again in the lane into which a lost history is copied. */
@ParameterizedClass(name = "in format {0}")
@ValueSource(ints = {Format.FIRST_ROLLING, 5, Format.CURRENT})
class ParkedTwiceTest {
  private final SimCluster cluster;
  private final Set<MessageId> poison = new HashSet<>();
  private final List<MessageId> handled = new ArrayList<>();
  private final MessageId lost;
  private final MessageId earlier;
  private final MessageId later;

  ParkedTwiceTest(int format) {
    cluster = SimCluster.launch(World.scripted(), 3, 1, Tuning.DEFAULT, format);
    cluster.awaitWhole();
    cluster.admin().createTopic("orders", 1, TopicSettings.DEFAULT.withSplitting(false));
    SimGroup group = cluster.group("orders", "ledger");
    group.startAfresh(); // The checker does not know that a copied message may come late.
    cluster
        .admin()
        .call(new Operation.SetDeadLetters("orders", "ledger", "dead", 2), Result.Done.class);
    Rollback rollback = new Rollback(cluster);
    List<SimNode> added = Stream.generate(cluster::addNode).limit(3).toList();
    run(3);
    cluster.admin().call(new Operation.DrainNode(3, true), Result.Done.class);
    run(8);
    lost = sendPoison();
    added.forEach(it -> it.machine().losePower());
    rollback.goBack();
    run(8);
    for (int i = 0; i < 2; i++) {
      var worker = cluster.worker(group);
      worker.accepting(
          it ->
              it.message().subKey().isEmpty()
                  || (!poison.contains(it.id()) && handled.add(it.id())));
      worker.throwing(_ -> new PoisonMessageException("bad"));
    }
    earlier = sendPoison();
    added.forEach(SimNode::start);
    run(30);
    later = sendPoison();
    assertThat(cursor().parked()).hasSize(2);
  }

  @ParameterizedTest(name = "by the ID of row {0}")
  @ValueSource(ints = {0, 1})
  void oneReleaseGivesEachMessageOnceAndTheLaterOneLast(int row) {
    poison.clear();

    assertThat(release(row, 0)).isEqualTo(new Result.Done());

    assertThat(handled).containsExactlyInAnyOrder(lost, earlier, later).endsWith(later);
    assertThat(cursor().parked()).isEmpty();
  }

  @Test
  void theLaterOneWaitsUntilBothPoisonsAreDiscarded() {
    poison.remove(later);
    cluster.admin().split(lane().id(), 2);
    run(5);

    assertThat(release(1, 1)).isInstanceOf(Result.Failed.class);
    release(1, 0);
    assertThat(cursor().parked()).hasSize(2).allMatch(it -> it.state() == State.PARKED);
    release(0, 1);
    assertThat(handled).isEmpty();
    release(0, 1);

    assertThat(handled).containsExactly(later);
  }

  private Result release(int row, long from) {
    NodeReport.OfCursor cursor = cursor();
    long id = cursor.parked().get(row).id();
    Result result =
        cluster.admin().call(new Operation.ReleaseSubKey(lane().id(), cursor.group(), id, from));
    run(10);
    return result;
  }

  private MessageId sendPoison() {
    SimProducer producer = cluster.producer("orders");
    var sent = producer.send("shop", "bad");
    poison.add(sent.id());
    cluster.await("it is saved", sent::isSaved);
    producer.crash();
    run(5);
    return sent.id();
  }

  private void run(int seconds) {
    cluster.world().runFor(seconds * SECOND);
  }

  private LaneInfo lane() {
    return cluster.admin().laneOf("orders", "shop", "bad");
  }

  private NodeReport.OfCursor cursor() {
    LaneInfo lane = lane();
    return cluster.leaderOf(lane.log()).broker().report().lanes().stream()
        .filter(it -> it.lane() == lane.id())
        .flatMap(it -> it.cursors().stream())
        .findFirst()
        .orElseThrow();
  }
}
