package dev.braid.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.client.core.Contact;
import dev.braid.client.core.FakeHost;
import dev.braid.client.core.MapFetcher;
import dev.braid.protocol.model.Address;
import dev.braid.protocol.model.Message;
import dev.braid.protocol.port.Host;
import dev.braid.protocol.port.Loop;
import java.util.HashSet;
import org.junit.jupiter.api.Test;

class BufferedProducerTest {
  /** If it were told later, a send made in between could be stored with it still unanswered. */
  @Test
  void aSendOnItsWayToTheLoopFailsTogetherWithTheOneAheadOfIt() {
    FakeHost fake = new FakeHost();
    Host host = fake.host;
    Contact contact = new Contact(Address.parseAll("nowhere:1"), "");
    Producer producer =
        new BufferedProducer(
            host,
            new MapFetcher(host, contact),
            contact,
            "t",
            1,
            ProducerOptions.DEFAULT,
            new HashSet<>());
    var first = producer.send(Message.of("key", "order", new byte[0]));
    while (!fake.tasks.isEmpty()) {
      fake.tasks.remove().run();
    }
    var behind = producer.send(Message.of("key", "order", new byte[0]));
    var unrelated = producer.send(Message.of("key", "other", new byte[0]));

    fake.now += 3_600 * Loop.SECOND;
    while (!first.isDone()) {
      fake.timers.remove().run();
    }
    assertThat(behind).isCompletedExceptionally();
    assertThat(unrelated).isNotDone();
  }
}
