package dev.braid.examples.spring;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.awaitility.Awaitility.await;

import dev.braid.client.Braid;
import dev.braid.client.Producer;
import dev.braid.junit.BraidNode;
import dev.braid.protocol.model.Message;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.springframework.beans.factory.annotation.Autowired;
import org.springframework.boot.test.context.SpringBootTest;
import org.springframework.test.annotation.DirtiesContext;
import org.springframework.test.context.DynamicPropertyRegistry;
import org.springframework.test.context.DynamicPropertySource;

@SpringBootTest
@DirtiesContext // Otherwise Spring keeps the worker for other classes, after its node has gone.
class SpringLedgerIT {
  @RegisterExtension static final BraidNode NODE = new BraidNode().withTopic("payments");

  @Autowired Braid braid;
  @Autowired Entries entries;

  @DynamicPropertySource
  static void useTheNode(DynamicPropertyRegistry properties) {
    properties.add("braid.seeds", NODE::seeds);
  }

  @Test
  void aPaymentThatComesAgainIsBookedOnce() {
    pay("bakery", "1250 paid");
    awaitBalance("bakery", 1250);

    NODE.run("group", "seek", "payments", "ledger", "--to", "beginning");
    pay("bakery", "-250 refunded");
    awaitBalance("bakery", 1000);
  }

  @Test
  void theLedgerOutlastsARestartOfTheNode() {
    NODE.stop();
    NODE.start();
    pay("florist", "400 paid");
    awaitBalance("florist", 400);
  }

  private void pay(String merchant, String event) {
    try (Producer producer = braid.producer("payments")) {
      producer.send(Message.of(merchant, "order-1", event.getBytes(UTF_8))).join();
    }
  }

  private void awaitBalance(String merchant, long cents) {
    await()
        .atMost(Duration.ofMinutes(2))
        .until(() -> entries.balanceOf(merchant), it -> it == cents);
  }
}
