package dev.braid.sim;

import static dev.braid.protocol.port.Clock.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.braid.protocol.model.Delivery;
import dev.braid.protocol.model.Message;
import dev.braid.protocol.model.MessageId;
import dev.braid.protocol.model.Position;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.sim.check.Calls;
import dev.braid.sim.cluster.SimCluster;
import dev.braid.sim.cluster.SimGroup;
import dev.braid.sim.cluster.SimNode;
import dev.braid.sim.cluster.SimWorker;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The checker excuses two calls for one sub-key only if the slice's leader missed the worker. */
class OverlappingCallsTest {
  private static final String TOPIC = "orders";

  @Test
  void aWorkerThatEveryNodeMissesMayBeOverlapped() {
    assertThat(new SlowCall().isOverlapped(true)).isTrue();
  }

  @Test
  void aWorkerThatOnlyOtherNodesMissKeepsItsSlice() {
    assertThat(new SlowCall().isOverlapped(false)).isFalse();
  }

  @Test
  void anOverlapIsCaughtThoughOtherNodesMissTheWorker() throws ReflectiveOperationException {
    Runnable hasty =
        new Mutant()
            .replace("client.core.worker.HeldSlice", "isInUse", Mutant.NO)
            .create(SlowCall.class);

    assertThatThrownBy(hasty::run).hasMessageContaining("ONE_CALL");
  }

  /** A position has only 24 bits of its sub-key's hash, so two of a sale's often share one. */
  @Test
  void subKeysThatShareAPositionMayOverlap() {
    Map<Long, String> seen = new HashMap<>();
    String one = "";
    String other = null;
    for (int i = 0; other == null; i++) {
      one = "order-" + i;
      other = seen.put(Position.of("merchant", one), one);
    }
    SimCluster cluster = SimCluster.start(3);
    Calls.Caller caller = new Calls(cluster.world()).join("worker", SECOND);
    List<Delivery> first = callFor(one);
    var _ = caller.begin(first);
    var _ = caller.begin(callFor(other));

    assertThatThrownBy(() -> caller.begin(first)).hasMessageContaining("ONE_CALL");
  }

  private static List<Delivery> callFor(String subKey) {
    Message message = Message.of("merchant", subKey, new byte[0]);
    return List.of(new Delivery(new MessageId(1, 1), message, 1, 0, 0, 1, 0));
  }

  /** A worker is cut off during a call of 20 s, and later pauses. Also runs within a mutant. */
  public static final class SlowCall implements Runnable {
    @Override
    public void run() {
      var _ = isOverlapped(false);
    }

    boolean isOverlapped(boolean cutFromTheLeader) {
      SimCluster cluster = SimCluster.start(3);
      cluster.world().runFor(10 * SECOND);
      cluster.admin().createTopic(TOPIC, 1, TopicSettings.DEFAULT);
      SimGroup ledger = cluster.group(TOPIC, "ledger");
      SimWorker slow = cluster.worker(ledger);
      slow.slowNextCall(20 * SECOND);
      cluster.producer(TOPIC).send("merchant", "order");
      cluster.await("the call has begun", () -> !slow.handled().isEmpty());
      SimWorker next = cluster.worker(ledger);

      SimNode leader = cluster.leaderOf(cluster.admin().openLanes(TOPIC).getFirst().log());
      for (SimNode node : cluster.nodes()) {
        if (node != leader || cutFromTheLeader) {
          cluster.world().network().partition(List.of(slow.machine()), List.of(node.machine()));
        }
      }
      cluster.world().runFor(5 * SECOND);
      slow.setPaused(true);
      cluster.world().runFor(5 * SECOND);
      return !next.handled().isEmpty();
    }
  }
}
