package dev.braid.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.client.Producer;
import dev.braid.protocol.model.Message;
import dev.braid.protocol.model.TopicSettings;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class HandlerIT {
  @RegisterExtension final TestCluster cluster = new TestCluster();

  @Test
  void aMessageOnWhichTheHandlerThrowsIsOfferedAgainBeforeTheNext() {
    cluster.start(1, Map.of());
    cluster.admin.createTopic("payments", 1, TopicSettings.DEFAULT);
    Producer producer = cluster.braid.producer("payments");
    for (byte step = 1; step <= 3; step++) {
      producer.send(Message.of("merchant", "order", new byte[] {step})).join();
    }

    List<Integer> offers = new CopyOnWriteArrayList<>();
    cluster.braid.worker(
        "payments",
        "ledger",
        delivery -> {
          offers.add((int) delivery.message().value()[0]);
          if (offers.size() == 2 || offers.size() == 3) {
            throw new IOException("the ledger is busy");
          }
        });

    Wait.until(() -> assertThat(offers).containsExactly(1, 2, 2, 2, 3));
  }
}
