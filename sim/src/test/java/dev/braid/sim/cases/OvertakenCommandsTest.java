package dev.braid.sim.cases;

import static dev.braid.protocol.port.Clock.MILLISECOND;
import static dev.braid.protocol.port.Clock.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.protocol.model.GroupSettings;
import dev.braid.protocol.model.Ids;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.protocol.wire.Operation;
import dev.braid.protocol.wire.Reply;
import dev.braid.protocol.wire.Request;
import dev.braid.protocol.wire.Result;
import dev.braid.sim.cluster.SimCluster;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * A principal that may only consume its own topics cannot keep an administrator's commands from
 * running, by repeating {@code EnsureGroup} with fresh tickets. To aim at another subject it picks
 * a name whose hash has the same low bits. The administrator is 5 ms away, so each of its tickets
 * is older than some of the consumer's when it arrives.
 */
class OvertakenCommandsTest {
  private static final int SLOTS = 1_024;

  private final SimCluster cluster = SimCluster.start(4);

  @BeforeEach
  void createTopics() {
    cluster.world().runFor(5 * SECOND);
    cluster.admin().createTopic("payments", 1, TopicSettings.DEFAULT);
    cluster.admin().createTopic("clicks", 1, TopicSettings.DEFAULT);
    cluster.group("payments", "ledger");
    RawClient.enforce(cluster, "allow admin administer *", "allow mallory consume clicks* group g");
    cluster.world().network().impair(cluster.admin().machine(), 5 * MILLISECOND, 0);
  }

  /** The control: as many calls, in another slot. */
  @Test
  void callsAboutAnUnrelatedNameHoldUpNothing() {
    assertIsExecutedBeside("clicks", new Operation.SeekGroup("payments", "ledger", 0));
  }

  @Test
  void aConsumerCannotKeepItsGroupFromBeingDeleted() {
    assertIsExecutedBeside("clicks", new Operation.DeleteGroup("clicks", "g"));
  }

  @Test
  void aConsumerCannotKeepAnotherTenantsGroupFromBeingSought() {
    assertIsExecutedBeside(inSlotOf("payments"), new Operation.SeekGroup("payments", "ledger", 0));
  }

  @Test
  void aConsumerCannotKeepANodeFromBeingDrained() {
    assertIsExecutedBeside(inSlotOf("node 4"), new Operation.DrainNode(4, true));
  }

  private static String inSlotOf(String subject) {
    return Stream.iterate(0, i -> i + 1)
        .map(i -> "clicks" + i)
        .filter(name -> Math.floorMod(name.hashCode() - subject.hashCode(), SLOTS) == 0)
        .findFirst()
        .orElseThrow();
  }

  /** Mallory makes 4,000 calls a second, where security.md allows 5,000. */
  private void assertIsExecutedBeside(String topic, Operation command) {
    Operation ensure = new Operation.EnsureGroup(topic, "g", GroupSettings.DEFAULT);
    RawClient mallory =
        new RawClient(cluster, "mallory", cluster.leaderOf(Ids.CONTROLLER_LOG)).greet();
    mallory.onReply =
        reply -> {
          if (reply instanceof Reply.Answer(_, Result.Issued issued)) {
            mallory.send(new Request.Call(1, ensure, Optional.of(issued.ticket())));
          }
        };
    repeat(() -> mallory.send(new Request.Call(1, ensure)));
    cluster.world().runFor(2 * SECOND);

    long began = cluster.world().now();
    Result result = cluster.admin().call(command);
    long millis = (cluster.world().now() - began) / MILLISECOND;

    assertThat(mallory.closed).as("mallory stayed within its limits").isFalse();
    assertThat(result)
        .as(
            "after %d ms, in which it was overtaken %d times",
            millis, cluster.marks().getOrDefault("controller.command_overtaken", 0L))
        .isInstanceOf(Result.Done.class);
    assertThat(millis).isLessThan(5_000);
  }

  private void repeat(Runnable call) {
    call.run();
    cluster.world().after(MILLISECOND / 2, () -> repeat(call));
  }
}
