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
import dev.braid.protocol.wire.Ticket;
import dev.braid.sim.cluster.SimCluster;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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

  /** It always has a fresh ticket. If hostile, it also keeps being overtaken, with a stale one. */
  @ParameterizedTest(name = "hostile: {0}")
  @ValueSource(booleans = {false, true})
  void anOwnerCannotKeepItsTopicFromBeingDeleted(boolean hostile) {
    RawClient.enforce(cluster, "allow admin administer *", "allow mallory administer clicks");
    Operation seek = new Operation.SeekGroup("clicks", "g", 0);
    RawClient mallory =
        new RawClient(cluster, "mallory", cluster.leaderOf(Ids.CONTROLLER_LOG)).greet();
    Deque<Ticket> stale = new ArrayDeque<>();
    mallory.onReply =
        reply -> {
          if (reply instanceof Reply.Answer(long call, Result.Issued issued) && call == 1) {
            mallory.send(new Request.Call(2, seek, Optional.of(issued.ticket())));
          } else if (reply instanceof Reply.Answer(_, Result.Issued issued)) {
            stale.add(issued.ticket());
          }
        };
    mallory.send(new Request.Call(3, seek));
    repeat(11 * MILLISECOND, () -> mallory.send(new Request.Call(1, seek)));
    repeat(
        500 * MILLISECOND,
        () -> {
          if (hostile && !stale.isEmpty()) {
            var other = new Operation.DeleteGroup("clicks", "g" + cluster.world().now());
            mallory.send(new Request.Call(3, other, Optional.of(stale.poll())));
          }
        });
    cluster.world().network().impair(cluster.admin().machine(), 20 * MILLISECOND, 0);

    assertIsExecutedBeside(mallory, new Operation.DeleteTopic("clicks"));
  }

  @Test
  void manyCommandsAboutOneTopicAtOnceAreAllAnswered() {
    List<Result> results = new ArrayList<>();
    for (int i = 0; i < 100; i++) {
      cluster
          .admin()
          .start(new Operation.LimitGroup("payments", "ledger", 60_000 + i), results::add);
    }
    cluster.world().runFor(5 * SECOND);

    assertThat(results).hasSize(100).allMatch(Result.Done.class::isInstance);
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
    repeat(MILLISECOND / 2, () -> mallory.send(new Request.Call(1, ensure)));
    assertIsExecutedBeside(mallory, command);
  }

  private void assertIsExecutedBeside(RawClient mallory, Operation command) {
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

  private void repeat(long nanos, Runnable call) {
    call.run();
    cluster.world().after(nanos, () -> repeat(nanos, call));
  }
}
