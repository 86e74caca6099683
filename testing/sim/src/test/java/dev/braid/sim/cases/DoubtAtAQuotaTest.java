package dev.braid.sim.cases;

import static dev.braid.protocol.port.Clock.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.protocol.model.TopicSettings;
import dev.braid.protocol.wire.Operation;
import dev.braid.protocol.wire.Result;
import dev.braid.sim.check.Sent;
import dev.braid.sim.cluster.SimProducer;
import dev.braid.sim.cluster.Trap;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Sends whose first attempts are never answered wait at a quota for longer than the window. */
class DoubtAtAQuotaTest {
  private static final TopicSettings OPEN = TopicSettings.DEFAULT.withSplitting(false);
  private static final int TWO_WINDOWS = 240;

  private final Shop shop = new Shop(3, 1, OPEN.withQuotaBytes(10_000));
  private final SimProducer producer = shop.producers.getFirst();
  private final long lane = shop.startingLanes.getFirst().id();

  @BeforeEach
  void fillTheTopic() {
    producer.resendFor(3_600 * SECOND);
    shop.cluster.await("it is saved", producer.send("merchant", "order", 20_000)::isSaved);
    shop.run(2);
  }

  @Test
  void theyAreSavedOnceThereIsRoom() {
    Trap lost = shop.cluster.aim().atAppendsTo(it -> it == lane).drop();
    List<Sent> sends = send();
    shop.run(TWO_WINDOWS);
    assertThat(lost.hasSprung()).isTrue();
    assertThat(sends).extracting(Sent::answer).containsOnly(Sent.Answer.PENDING);

    liftTheQuota();

    assertThat(sends).allMatch(Sent::isSaved);
    shop.cluster.finish();
  }

  @Test
  void aCopyThatComesOnceTheyAreForgottenIsNotSavedAgain() {
    shop.cluster.aim().atAppendsTo(it -> it == lane).hold(2 * TWO_WINDOWS * SECOND);
    List<Sent> sends = send();
    shop.run(TWO_WINDOWS);
    liftTheQuota();
    assertThat(shop.marks("intake.bad_stamp")).isZero();

    shop.run(TWO_WINDOWS);

    assertThat(shop.marks("intake.bad_stamp")).as("the copy's refusals").isPositive();
    assertThat(shop.admin.read(lane)).hasSize(1 + sends.size());
    shop.cluster.finish();
  }

  private List<Sent> send() {
    return Stream.generate(() -> producer.send("merchant", "order")).limit(3).toList();
  }

  private void liftTheQuota() {
    shop.admin.call(new Operation.AlterTopic(Shop.TOPIC, OPEN), Result.Done.class);
    shop.run(5);
  }
}
