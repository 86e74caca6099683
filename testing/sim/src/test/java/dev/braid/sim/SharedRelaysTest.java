package dev.braid.sim;

import static dev.braid.protocol.port.Clock.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.client.ProducerOptions;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.protocol.wire.Request;
import dev.braid.sim.cluster.SimCluster;
import dev.braid.sim.cluster.SimProducer;
import dev.braid.sim.world.Machine;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Six nodes form one district, and all the producers have one machine number. */
class SharedRelaysTest {
  private final SimCluster cluster = SimCluster.start(6);
  private final List<SimProducer> producers = new ArrayList<>();
  private final Map<Machine, Integer> sendsByRelay = new LinkedHashMap<>();

  @Test
  void theyShareARelayAndItsSuccessorAndReturnTogether() {
    startProducers(20);
    Machine first = onlyRelay();

    first.kill();
    sendFor(5);
    assertThat(onlyRelay()).isNotSameAs(first);

    cluster.nodeOn(first).start();
    sendFor(155);
    assertThat(onlyRelay()).isSameAs(first);
    cluster.finish();
  }

  @Test
  void tooManyForOneRelaySpreadOut() {
    startProducers(400);
    sendFor(4);

    assertThat(sendsByRelay.values()).hasSize(6).allMatch(sends -> sends < 200);
    cluster.finish();
  }

  private void startProducers(int count) {
    cluster.admin().createTopic("orders", 12, TopicSettings.DEFAULT.withSplitting(false));
    cluster.worker(cluster.group("orders", "ledger"));
    while (producers.size() < count) {
      Machine machine = cluster.client("producer" + producers.size());
      machine.number(7);
      producers.add(
          cluster.startProducer(
              machine, "orders", ProducerOptions.DEFAULT.withDirectConnections(1)));
    }
    cluster
        .aim()
        .atRequest(
            Request.class, it -> it instanceof Request.Relay || it instanceof Request.Appends)
        .always()
        .then(frame -> sendsByRelay.merge(frame.to(), 1, Integer::sum));
    sendFor(2);
  }

  private Machine onlyRelay() {
    assertThat(sendsByRelay).hasSize(1);
    return sendsByRelay.keySet().iterator().next();
  }

  /** Each sends once a second. The counts are of the last second. */
  private void sendFor(int seconds) {
    for (int second = 0; second < seconds; second++) {
      sendsByRelay.clear();
      for (int i = 0; i < producers.size(); i++) {
        producers.get(i).send("merchant" + (i + second), "order");
        cluster.world().runFor(SECOND / producers.size());
      }
    }
  }
}
