package dev.braid.sim.cases;

import static dev.braid.protocol.port.Clock.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.broker.Tuning;
import dev.braid.client.ProducerOptions;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.wire.Reply;
import dev.braid.sim.check.Sent;
import dev.braid.sim.cluster.SimNode;
import dev.braid.sim.cluster.SimProducer;
import dev.braid.sim.cluster.Trap;
import dev.braid.sim.world.Machine;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/**
 * Two lanes leave a log together. The first one's refusal comes with a {@code Moved} that settles
 * the second, which then refuses nothing that was already on its way.
 */
@Execution(ExecutionMode.CONCURRENT)
class MovedTest {
  /** Far less than the silence after which a producer sends again. */
  private static final long PROMPT_NANOS = 500 * MILLISECOND;

  /** A producer's longest first wait to dial again, its longest pause, and a few round trips. */
  private static final long REDIAL_NANOS = 275 * MILLISECOND;

  private final Shop shop = Shop.byHand(3, 6);
  private final int log = shop.startingLanes.getFirst().log();
  private final List<LaneInfo> lanes =
      shop.startingLanes.stream().filter(lane -> lane.log() == log).toList();
  private final String first = Shop.keysIn(lanes.getFirst().range(), 1).getFirst();
  private final String second = Shop.keysIn(lanes.getLast().range(), 1).getFirst();
  private final Machine leader = shop.cluster.leaderOf(log).machine();

  @Test
  void sendsInDoubtAreSavedOnceAndInOrderThoughTheNewsIsLost() {
    SimProducer producer = connectedProducer(ProducerOptions.DEFAULT);
    shop.world.network().cut(leader, producer.machine());
    List<Sent> written = sendThree(producer, second);
    shop.run(0.02);
    moveBoth();
    Trap lost = atMoved().drop();
    List<Sent> unwritten = sendThree(producer, first);
    List<Sent> behind = sendThree(producer, second);
    shop.cluster.await("the news is lost", lost::hasSprung);
    shop.world.network().heal();
    shop.close();

    assertPrompt(Stream.of(written, unwritten, behind).flatMap(List::stream).toList());
  }

  /** Nothing is then resent to the first lane, so the second must answer for itself. */
  @Test
  void aResendIsAnsweredThoughTheSendThatDrewTheLostNewsHasExpired() {
    SimProducer producer =
        connectedProducer(ProducerOptions.DEFAULT.withDeadline(Duration.ofSeconds(1)));
    moveBoth();
    shop.world.network().cut(producer.machine(), leader);
    Sent expiring = producer.send(first, "order");
    shop.run(0.7);
    List<Sent> sends = sendThree(producer, second);
    Trap lost = atMoved().hold(10 * PROMPT_NANOS);
    shop.world.network().heal();
    shop.cluster.await("it expires", () -> expiring.answer() == Sent.Answer.UNKNOWN);
    assertThat(lost.hasSprung()).isTrue();
    shop.world.network().reset(leader, producer.machine());
    shop.world.runFor(REDIAL_NANOS);

    assertThat(sends).allMatch(Sent::isSaved);
    shop.cluster.finish();
  }

  /** News cannot settle a send so old that it might have been forgotten. Its own refusal can. */
  @Test
  void aProducerWhoseClockHasFallenBehindIsRefusedByEachLane() {
    SimProducer producer = connectedProducer(ProducerOptions.DEFAULT);
    for (SimNode node : shop.cluster.nodes()) {
      node.machine().kill();
      node.machine().skewWallClock(3_600_000);
      node.start();
    }
    shop.world.runFor(2 * Tuning.DEFAULT.producerWindowMillis() * MILLISECOND);
    moveBoth();
    List<Sent> sends = List.of(producer.send(first, "order"), producer.send(second, "order"));
    shop.cluster.finish();

    assertPrompt(sends);
  }

  private SimProducer connectedProducer(ProducerOptions options) {
    SimProducer producer = shop.cluster.startProducer(Shop.TOPIC, options);
    shop.cluster.await("it is connected", producer.send(first, "order")::isSaved);
    return producer;
  }

  private void moveBoth() {
    lanes.forEach(lane -> shop.admin.move(lane.id(), log % 3 + 1));
  }

  private Trap atMoved() {
    return shop.cluster.aim().atReply(Reply.Moved.class, _ -> true);
  }

  private static List<Sent> sendThree(SimProducer producer, String key) {
    return Stream.generate(() -> producer.send(key, "order")).limit(3).toList();
  }

  private static void assertPrompt(List<Sent> sends) {
    assertThat(sends)
        .allSatisfy(
            sent -> {
              assertThat(sent.answer()).isEqualTo(Sent.Answer.SAVED);
              assertThat(sent.waitNanos()).isLessThan(PROMPT_NANOS);
            });
  }
}
