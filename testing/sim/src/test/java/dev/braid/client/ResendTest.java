package dev.braid.client;

import static dev.braid.protocol.port.Clock.MILLISECOND;
import static dev.braid.protocol.port.Clock.SECOND;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.braid.client.SendException.Outcome;
import dev.braid.client.core.Contact;
import dev.braid.client.core.producer.MapFetcher;
import dev.braid.protocol.model.Delivery;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.Message;
import dev.braid.protocol.model.MessageId;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.protocol.port.Host;
import dev.braid.protocol.wire.Operation;
import dev.braid.protocol.wire.Result;
import dev.braid.sim.cluster.SimCluster;
import dev.braid.sim.cluster.SimNode;
import dev.braid.sim.world.Machine;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** A send ends as unknown, and is resent. It keeps its ID, and is stored once. */
class ResendTest {
  private static final String TOPIC = "payments";
  private static final long LONGER_THAN_A_LANE_REMEMBERS = 300 * SECOND;

  enum Lost {
    REQUEST,
    ANSWER
  }

  enum Meanwhile {
    NOTHING,
    SPLIT,
    FAILOVER,
    ANOTHER_ORDER
  }

  private final SimCluster cluster = SimCluster.start(3);
  private final Machine machine = cluster.client("application");
  private final List<Machine> nodes = cluster.nodes().stream().map(SimNode::machine).toList();
  private final long lane = createTopic();
  private final Producer producer = connect();

  @ParameterizedTest
  @CsvSource({
    "REQUEST, NOTHING", "ANSWER, NOTHING",
    "REQUEST, SPLIT", "ANSWER, SPLIT",
    "REQUEST, FAILOVER", "ANSWER, FAILOVER",
    "REQUEST, ANOTHER_ORDER", "ANSWER, ANOTHER_ORDER"
  })
  void itIsStoredOnce(Lost lost, Meanwhile meanwhile) {
    SendException failure = sendInDoubt(lost, "paid");
    switch (meanwhile) {
      case NOTHING -> {}
      case SPLIT -> cluster.admin().split(lane, 2);
      case FAILOVER -> restartEachNode();
      case ANOTHER_ORDER -> {
        cluster.world().network().heal();
        cluster.world().runFor(5 * SECOND);
        assertThat(answered(producer.send(Message.of("merchant", "other", new byte[0]))))
            .isCompleted();
      }
    }
    cluster.world().network().heal();

    assertThat(resendUntilSaved(failure)).isEqualTo(failure.id());
    assertThat(stored()).map(Delivery::id).containsExactly(failure.id());
  }

  @ParameterizedTest
  @EnumSource
  void aResendThatFailsInTurnIsStillStoredOnce(Lost lost) {
    SendException failure = sendInDoubt(lost, "paid");
    for (int i = 0; i < 3; i++) {
      failure = failureOf(producer.resend(failure));
      assertThat(failure.outcome()).isEqualTo(Outcome.UNKNOWN);
    }
    cluster.world().network().heal();

    assertThat(stored(resendUntilSaved(failure))).hasSize(1);
  }

  @ParameterizedTest
  @EnumSource
  void anEqualMessageIsAnotherPayment(Lost lost) {
    SendException first = sendInDoubt(lost, "paid 5.00");
    SendException second =
        catchThrowableOfType(SendException.class, () -> producer.send(event("paid 5.00")));
    cluster.world().network().heal();
    List<MessageId> saved = List.of(resendUntilSaved(first), resendUntilSaved(second));

    assertThat(saved).doesNotHaveDuplicates();
    assertThat(stored()).map(Delivery::id).isEqualTo(saved);
  }

  /** The producer asks the lane as soon as it can, and remembers the answer. */
  @ParameterizedTest
  @EnumSource
  void itMayComeLongAfterTheLaneHasForgotten(Lost lost) {
    SendException failure = sendInDoubt(lost, "paid");
    cluster.world().network().heal();
    cluster.world().runFor(LONGER_THAN_A_LANE_REMEMBERS);

    assertThat(stored(resendUntilSaved(failure))).hasSize(1);
  }

  @ParameterizedTest
  @CsvSource({"NOTHING", "SPLIT"})
  void itIsRefusedIfTheLaneForgotBeforeItCouldBeAsked(Meanwhile meanwhile) {
    SendException failure = sendInDoubt(Lost.ANSWER, "paid");
    if (meanwhile == Meanwhile.SPLIT) {
      cluster.admin().split(lane, 2);
    }
    cluster.world().runFor(LONGER_THAN_A_LANE_REMEMBERS);
    cluster.world().network().heal();
    cluster.world().runFor(10 * SECOND);

    SendException last = failureOf(producer.resend(failure));
    assertThat(last).hasMessage("unknown: its lane can no longer tell whether it is stored");
    assertThat(last.isRetriable()).isFalse();
    assertThatIllegalStateException().isThrownBy(() -> producer.resend(last));
    assertThat(stored()).hasSize(1);

    producer.resume("merchant", "order");
    assertThat(answered(producer.send(event("closed")))).isCompleted();
  }

  @Test
  void aSendToADeletedTopicIsNotRetriable() {
    cluster.admin().call(new Operation.DeleteTopic(TOPIC), Result.Done.class);
    cluster.world().runFor(SECOND);

    assertThat(failureOf(producer.send(event("paid"))).isRetriable()).isFalse();
  }

  private SendException sendInDoubt(Lost lost, String value) {
    nodes.forEach(node -> cluster.world().network().cut(node, machine));
    if (lost == Lost.REQUEST) {
      nodes.forEach(node -> cluster.world().network().cut(machine, node));
    }
    SendException failure = failureOf(producer.send(event(value)));
    assertThat(failure.outcome()).isEqualTo(Outcome.UNKNOWN);
    assertThat(stored()).hasSize(lost == Lost.ANSWER ? 1 : 0);
    return failure;
  }

  private void restartEachNode() {
    for (SimNode node : cluster.nodes()) {
      node.machine().kill();
      cluster.world().runFor(2 * SECOND);
      node.start();
      cluster.await("the cluster is whole", cluster::isWhole);
    }
  }

  private MessageId resendUntilSaved(SendException failure) {
    var resent = answered(producer.resend(failure));
    return resent.isCompletedExceptionally() ? resendUntilSaved(failureOf(resent)) : resent.join();
  }

  private SendException failureOf(CompletableFuture<MessageId> sent) {
    return (SendException) answered(sent).exceptionNow();
  }

  private <T> CompletableFuture<T> answered(CompletableFuture<T> future) {
    cluster.await("it is answered", future::isDone);
    cluster.world().runFor(MILLISECOND);
    return future;
  }

  private List<Delivery> stored(MessageId id) {
    assertThat(stored()).allMatch(it -> it.id().equals(id));
    return stored();
  }

  private List<Delivery> stored() {
    return cluster.admin().view().lanes().stream()
        .sorted(Comparator.comparingInt(LaneInfo::epoch))
        .flatMap(it -> cluster.admin().read(it.id()).stream())
        .filter(it -> it.message().subKey().equals("order"))
        .toList();
  }

  private static Message event(String value) {
    return Message.of("merchant", "order", value.getBytes(UTF_8));
  }

  private long createTopic() {
    cluster.admin().createTopic(TOPIC, 1, TopicSettings.DEFAULT.withSplitting(false));
    return cluster.admin().openLanes(TOPIC).getFirst().id();
  }

  private Producer connect() {
    Host host = machine.boot();
    Contact contact = new Contact(nodes.stream().map(Machine::address).toList(), "");
    ProducerOptions options = ProducerOptions.DEFAULT.withDeadline(Duration.ofSeconds(2));
    MapFetcher maps = new MapFetcher(host, contact);
    Producer started =
        new BufferedProducer(host, maps, contact, TOPIC, 1, options, new HashSet<>());
    answered(started.ready()).join();
    cluster.world().runFor(SECOND);
    return started;
  }
}
