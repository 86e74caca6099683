package dev.braid.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.braid.client.core.Contact;
import dev.braid.client.core.FakeHost;
import dev.braid.client.core.producer.MapFetcher;
import dev.braid.protocol.model.Message;
import dev.braid.protocol.port.Clock;
import dev.braid.protocol.wire.Request;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A send that followed a failed one would make the replay of that one pass for a duplicate. */
@Timeout(30)
class BufferedNamedProducerTest {
  private static final Message ROW = Message.of("merchant", "order", new byte[1]);

  private final FakeHost fake = new FakeHost();

  @Test
  void aNumberThatDoesNotRiseStopsIt() {
    NamedProducer producer = start(ProducerOptions.DEFAULT);
    var unused = producer.send(5, ROW);

    assertThatThrownBy(() -> producer.send(5, ROW))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessage("number 5 does not rise: this producer has sent 5");
    assertStopped(producer);
  }

  @Test
  void soDoesAFullBuffer() {
    NamedProducer producer =
        start(ProducerOptions.DEFAULT.withBufferBytes(1).withMaxBlock(Duration.ZERO));
    var unused = producer.send(1, ROW);

    assertThatThrownBy(() -> producer.send(2, ROW)).hasMessageContaining("buffer is full");
    assertStopped(producer);
  }

  /** Any allocation may throw. Here a reading of the clock stands for one. */
  @Test
  void soDoesAnErrorBeforeTheMessageIsEncoded() {
    NamedProducer producer = start(ProducerOptions.DEFAULT);
    fake.onClockRead = BufferedNamedProducerTest::runOutOfMemory;
    assertThatThrownBy(() -> producer.send(1, ROW)).isInstanceOf(OutOfMemoryError.class);
    fake.onClockRead = () -> {};

    assertStopped(producer);
    assertThatThrownBy(producer::flush).hasMessageContaining("the send of number 1 failed");
  }

  @Test
  void anErrorOnTheWayToTheLoopFailsEverySend() {
    NamedProducer producer = start(ProducerOptions.DEFAULT);
    var earlier = producer.send(1, ROW);
    runTasks(); // Or the next send would share its task.
    fake.onExecute = BufferedNamedProducerTest::runOutOfMemory;
    assertThatThrownBy(() -> producer.send(2, ROW)).isInstanceOf(OutOfMemoryError.class);
    fake.onExecute = () -> {};
    List.copyOf(fake.timers).forEach(Runnable::run); // The caller could not tell the loop.
    runTasks();

    assertThat(earlier).isCompletedExceptionally();
    assertStopped(producer);
    producer.close();
  }

  @Test
  void anErrorOnTheLoopFailsTheSendsThatAreOnTheirWay() {
    NamedProducer producer = start(ProducerOptions.DEFAULT);
    var onTheirWay = List.of(producer.send(1, ROW), producer.send(2, ROW));
    fake.onClockRead = BufferedNamedProducerTest::runOutOfMemory;
    fake.tasks.remove().run();
    fake.onClockRead = () -> {};
    runTasks();

    assertThat(onTheirWay).allMatch(sent -> sent.isCompletedExceptionally());
    assertStopped(producer);
    producer.close();
  }

  @Test
  void aDeadlineFailsEverySendAndTheFlush() {
    NamedProducer producer = start(ProducerOptions.DEFAULT);
    var first = producer.send(1, ROW);
    fake.now += 59 * Clock.SECOND;
    var other = producer.send(2, Message.of("another", "order", new byte[1]));
    runTasks();
    fake.now += 2 * Clock.SECOND;
    while (!first.isDone()) {
      fake.timers.remove().run();
    }

    assertThat(other).isCompletedExceptionally();
    assertThatThrownBy(producer::flush).hasMessageContaining("the deadline passed");
    assertStopped(producer);
  }

  private static void runOutOfMemory() {
    throw new OutOfMemoryError();
  }

  private static void assertStopped(NamedProducer producer) {
    assertThatThrownBy(() -> producer.send(100, ROW))
        .isInstanceOf(SendException.class)
        .hasMessageContaining("the producer has stopped");
  }

  private void runTasks() {
    while (!fake.tasks.isEmpty()) {
      fake.tasks.remove().run();
    }
  }

  private NamedProducer start(ProducerOptions options) {
    Contact contact = new Contact(List.of(FakeProducers.SEED), "");
    MapFetcher maps = new MapFetcher(fake.host, contact);
    Request.Claim claim = new Request.Claim("t", "outbox");
    return new BufferedNamedProducer(fake.host, maps, contact, "", claim, options, new HashSet<>());
  }
}
