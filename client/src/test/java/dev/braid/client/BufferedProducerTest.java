package dev.braid.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.client.core.Contact;
import dev.braid.client.core.Maps;
import dev.braid.protocol.model.Address;
import dev.braid.protocol.model.Message;
import dev.braid.protocol.port.Connection;
import dev.braid.protocol.port.Host;
import dev.braid.protocol.port.Loop;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.Queue;
import java.util.Random;
import org.junit.jupiter.api.Test;

class BufferedProducerTest {
  /** A loop that runs only what the test tells it to, and a connection on which nobody answers. */
  private static final class Lagging implements Loop, Connection {
    final Queue<Runnable> tasks = new ArrayDeque<>();
    final Queue<Runnable> timers = new ArrayDeque<>();
    long now = 1;

    @Override
    public void execute(Runnable task) {
      tasks.add(task);
    }

    @Override
    public void schedule(long delayNanos, Runnable task) {
      timers.add(task);
    }

    @Override
    public long nanos() {
      return now;
    }

    @Override
    public long wallMillis() {
      return now / MILLISECOND;
    }

    @Override
    public void send(byte[] frame) {}

    @Override
    public boolean isWritable() {
      return true;
    }

    @Override
    public void expedite() {}

    @Override
    public void close() {}
  }

  /** If it were told later, a send made in between could be stored with it still unanswered. */
  @Test
  void aSendOnItsWayToTheLoopFailsTogetherWithTheOneAheadOfIt() {
    Lagging loop = new Lagging();
    Host host = new Host(loop, (address, listener) -> loop, new Random(1));
    Contact contact = new Contact(Address.parseAll("nowhere:1"), "");
    Producer producer =
        new BufferedProducer(
            host,
            new Maps(host, contact),
            contact,
            "t",
            1,
            ProducerOptions.DEFAULT,
            new HashSet<>());
    var first = producer.send(Message.of("key", "order", new byte[0]));
    while (!loop.tasks.isEmpty()) {
      loop.tasks.remove().run();
    }
    var behind = producer.send(Message.of("key", "order", new byte[0]));
    var unrelated = producer.send(Message.of("key", "other", new byte[0]));

    loop.now += 3_600 * Loop.SECOND;
    while (!first.isDone()) {
      loop.timers.remove().run();
    }
    assertThat(behind).isCompletedExceptionally();
    assertThat(unrelated).isNotDone();
  }
}
