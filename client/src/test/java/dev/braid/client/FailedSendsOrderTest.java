package dev.braid.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.braid.client.core.Contact;
import dev.braid.client.core.FakeHost;
import dev.braid.client.core.MapFetcher;
import dev.braid.protocol.Limits;
import dev.braid.protocol.codec.Checksum;
import dev.braid.protocol.model.Address;
import dev.braid.protocol.model.Ids;
import dev.braid.protocol.model.Message;
import dev.braid.protocol.model.MessageId;
import dev.braid.protocol.model.Range;
import dev.braid.protocol.model.Records;
import dev.braid.protocol.model.Routes;
import dev.braid.protocol.port.Clock;
import dev.braid.protocol.port.Connection;
import dev.braid.protocol.port.Host;
import dev.braid.protocol.wire.Reply;
import dev.braid.protocol.wire.Request;
import dev.braid.protocol.wire.Result;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An outage outlasts the deadline. Whatever the application does next, its order is kept. */
class FailedSendsOrderTest {
  private static final long LANE = Ids.of(1, 1);
  private static final List<String> EVENTS = List.of("authorised", "captured", "refunded");

  private final FakeHost fake = new FakeHost();
  private final Wire wire = new Wire();

  /** One event is the control. */
  @ParameterizedTest(name = "{0} events")
  @ValueSource(ints = {1, 2, 3})
  void eventsThatAreSentAgainAsTheyFailStayInOrder(int count) {
    Producer producer = connect(ProducerOptions.DEFAULT);
    List<String> events = EVENTS.subList(0, count);
    var first = events.stream().map(event -> sendUntilSaved(producer, event)).toList().get(0);
    runTasks();

    timeOut(first);
    runTasks();

    assertThat(wire.appended).containsExactlyElementsOf(events);
  }

  /** With room for both sends, the second fails with the first: that is the control. */
  @ParameterizedTest(name = "a buffer of {0} bytes")
  @ValueSource(longs = {1 << 20, 1})
  @Timeout(30)
  void aSendThatWaitsForRoomFailsWithTheOneAheadOfIt(long bufferBytes) throws Exception {
    // Its wait for room outlasts the deadline, as it does by default, since it begins later.
    Producer producer =
        connect(
            ProducerOptions.DEFAULT.withBufferBytes(bufferBytes).withMaxBlock(Duration.ofDays(1)));
    var first = producer.send(event("authorised"));
    runTasks();
    Thread application = new Thread(() -> sendQuietly(producer, "captured"));
    application.start();
    while (application.isAlive() && application.getState() != Thread.State.TIMED_WAITING) {
      Thread.onSpinWait();
    }

    timeOut(first);
    application.join();
    runTasks();

    assertThat(first).isCompletedExceptionally();
    assertThat(wire.appended).as("sent on, though 'authorised' failed").isEmpty();
  }

  @Test
  void aFailedSubKeyAdmitsOnlyItsFailedMessagesInOrder() {
    Producer producer = connect(ProducerOptions.DEFAULT);
    var first = producer.send(event("authorised"));
    sendQuietly(producer, "captured");
    runTasks();
    timeOut(first);

    for (String event : List.of("refunded", "captured")) {
      assertThatThrownBy(() -> producer.send(event(event))).hasMessageContaining("resume()");
    }
    sendQuietly(producer, "authorised");
    sendQuietly(producer, "refunded");
    sendQuietly(producer, "captured");
    sendQuietly(producer, "refunded");
    runTasks();

    assertThat(wire.appended).containsExactlyElementsOf(EVENTS);
  }

  @Test
  void equalMessagesAreEachAwaited() {
    Producer producer = connect(ProducerOptions.DEFAULT);
    List<String> events = List.of("captured", "captured", "refunded");
    var first = events.stream().map(event -> sendUntilSaved(producer, event)).toList().get(0);
    runTasks();
    timeOut(first);
    runTasks();

    assertThat(wire.appended).containsExactlyElementsOf(events);
  }

  /** With "dimmed" in place of the second "on", it is the control. */
  @ParameterizedTest
  @ValueSource(strings = {"dimmed", "on"})
  void equalMessagesThatWereRefusedAreEachAwaited(String fourth) {
    Producer producer = connect(ProducerOptions.DEFAULT);
    List<String> events = List.of("installed", "on", "off", fourth, "removed");
    var first = producer.send(event("installed"));
    runTasks();
    timeOut(first);
    events.stream().skip(1).forEach(event -> sendQuietly(producer, event));

    events.forEach(event -> sendQuietly(producer, event));
    runTasks();

    assertThat(wire.appended).containsExactlyElementsOf(events);
  }

  @Test
  void resumingASubKeyAcceptsTheGap() {
    Producer producer = connect(ProducerOptions.DEFAULT);
    var first = producer.send(event("authorised"));
    runTasks();
    timeOut(first);

    producer.resume("merchant", "order");
    sendQuietly(producer, "captured");
    runTasks();

    assertThat(wire.appended).containsExactly("captured");
  }

  /** All such values of one length have the same CRC-32C. */
  @Test
  void valuesThatEndInTheirOwnChecksumAreToldApart() {
    Producer producer = connect(ProducerOptions.DEFAULT);
    var first = producer.send(withTrailer("captured"));
    runTasks();
    timeOut(first);

    assertThatThrownBy(() -> producer.send(withTrailer("refunded")))
        .hasMessageContaining("resume()");
  }

  /** UTF-8 stores half of a surrogate pair as '?'. The whole pair is the control. */
  @ParameterizedTest
  @ValueSource(ints = {6, 5})
  void aSubKeyThatIsCutMidCharacterIsPausedToo(int length) {
    String subKey = "gift\uD83C\uDF81".substring(0, length);
    Message captured = Message.of("merchant", subKey, "captured".getBytes(UTF_8));
    Message refunded = Message.of("merchant", subKey, "refunded".getBytes(UTF_8));
    Producer producer = connect(ProducerOptions.DEFAULT);
    var first = producer.send(captured);
    runTasks();
    timeOut(first);

    assertThatThrownBy(() -> producer.send(refunded)).hasMessageContaining("resume()");
    assertThat(producer.send(captured)).isNotDone();
    producer.resume("merchant", subKey);
    assertThat(producer.send(captured)).isNotDone();
  }

  /** Returns the first attempt. */
  private CompletableFuture<MessageId> sendUntilSaved(Producer producer, String event) {
    CompletableFuture<MessageId> attempt = producer.send(event(event));
    var unused = attempt.exceptionallyCompose(failure -> sendUntilSaved(producer, event));
    return attempt;
  }

  private static void sendQuietly(Producer producer, String event) {
    try {
      var unused = producer.send(event(event));
    } catch (SendException refused) {
      // As good as a failed future.
    }
  }

  private static Message event(String name) {
    return Message.of("merchant", "order", name.getBytes(UTF_8));
  }

  private static Message withTrailer(String name) {
    byte[] body = name.getBytes(UTF_8);
    ByteBuffer value = ByteBuffer.allocate(body.length + 4).order(ByteOrder.LITTLE_ENDIAN);
    value.put(body).putInt(Checksum.of(body, 0, body.length));
    return Message.of("merchant", "order", value.array());
  }

  /** What was appended until now is lost in the outage. */
  private void timeOut(CompletableFuture<MessageId> sent) {
    wire.appended.clear();
    fake.now += 61 * Clock.SECOND;
    while (!sent.isDone()) {
      fake.timers.remove().run();
    }
  }

  private Producer connect(ProducerOptions options) {
    Host host = new Host(fake, wire::dial, new Random(1));
    Contact contact = new Contact(List.of(FakeProducers.SEED), "");
    Producer producer =
        new BufferedProducer(
            host, new MapFetcher(host, contact), contact, "t", 1, options, new HashSet<>());
    runTasks();
    Routes routes =
        new Routes(
            List.of(new Routes.ToLane(LANE, 0, Range.ALL)),
            List.of(new Routes.ToLog(1, 1, 1, List.of(1))),
            List.of(new Routes.ToNode(1, FakeProducers.SEED)));
    wire.answer(new Reply.Answer(1, new Result.TopicMap(1, 1, List.of(), routes)));
    wire.answer(new Reply.Welcome(Limits.PROTOCOL_VERSION, 1, 1, 0));
    return producer;
  }

  private void runTasks() {
    while (!fake.tasks.isEmpty()) {
      fake.tasks.remove().run();
    }
  }

  /** Notes the value of each append, in the order in which the lane would store them. */
  private static final class Wire implements Connection {
    final List<String> appended = new ArrayList<>();
    private Listener listener;

    Connection dial(Address address, Listener dialler) {
      listener = dialler;
      return this;
    }

    void answer(Reply reply) {
      listener.onFrame(this, Reply.CODEC.encode(reply));
    }

    @Override
    public void send(byte[] frame) {
      if (Request.CODEC.decode(frame) instanceof Request.Append append) {
        byte[] record = append.record();
        appended.add(new String(Records.message(record, 0, record.length).value(), UTF_8));
      }
    }

    @Override
    public boolean isWritable() {
      return true;
    }

    @Override
    public void expedite() {}

    @Override
    public void close() {}
  }
}
