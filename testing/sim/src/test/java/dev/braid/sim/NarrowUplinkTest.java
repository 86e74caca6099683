package dev.braid.sim;

import static dev.braid.protocol.port.Clock.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.client.ProducerOptions;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.sim.check.Sent;
import dev.braid.sim.cluster.SimCluster;
import dev.braid.sim.cluster.SimProducer;
import dev.braid.sim.world.SimNetwork;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * A burst queues seconds of traffic on a link that is 60% full. With many lanes each has one send
 * in flight, so no window narrows; if the producer resent what is only queued, it would never catch
 * up.
 */
class NarrowUplinkTest {
  private static final long LINK_BYTES_PER_SECOND = 5_000_000;
  private static final int VALUE_BYTES = 10_000;
  private static final int SENDS_PER_SECOND = 300;

  private final SimCluster cluster = SimCluster.start(3);
  private final List<Sent> sends = new ArrayList<>();
  private SimProducer producer;
  private long freeAt;

  /** The link carries the first burst in 1 s, which is the control, and the second in 3 s. */
  @ParameterizedTest(name = "a burst of {0}, on {1} connections")
  @CsvSource({"500, 32", "1500, 32", "1500, 2"})
  void aProducerCatchesUpAfterABurst(int burst, int connections) {
    cluster.admin().createTopic("payments", 2_000, TopicSettings.DEFAULT.withSplitting(false));
    producer =
        cluster.startProducer(
            "payments", ProducerOptions.DEFAULT.withDirectConnections(connections));
    cluster.await("the producer has its map", producer::isReady);
    cluster.world().network().tap(this::queueOnTheUplink);
    sendSteadily(2);

    for (int i = 0; i < burst; i++) {
      send();
    }
    // The spare 40% of the link would clear the larger burst in 7.5 s.
    sendSteadily(20);
    int firstCalm = sends.size();
    sendSteadily(1);
    List<Sent> calm = List.copyOf(sends.subList(firstCalm, sends.size()));
    sendSteadily(5);

    assertThat(calm.stream().filter(sent -> !sent.isSaved()).count())
        .as("of %d sends made 20 s after the burst, those unanswered 5 s later", calm.size())
        .isZero();
  }

  /** Only what the producer sends is slowed: the answers come back at once. */
  private long queueOnTheUplink(SimNetwork.Frame frame) {
    if (frame.from() != producer.machine()) {
      return 0;
    }
    long now = cluster.world().now();
    freeAt = Math.max(freeAt, now) + SECOND * frame.bytes().length / LINK_BYTES_PER_SECOND;
    return freeAt - now;
  }

  private void sendSteadily(int seconds) {
    for (int i = 0; i < seconds * SENDS_PER_SECOND; i++) {
      send();
      cluster.world().runFor(SECOND / SENDS_PER_SECOND);
    }
  }

  private void send() {
    sends.add(producer.send("m" + sends.size(), "order", VALUE_BYTES));
  }
}
