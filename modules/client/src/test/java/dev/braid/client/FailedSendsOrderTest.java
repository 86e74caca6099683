package dev.braid.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.braid.api.Address;
import dev.braid.api.Message;
import dev.braid.api.MessageId;
import dev.braid.api.Producer;
import dev.braid.api.ProducerOptions;
import dev.braid.api.SendException;
import dev.braid.api.SendException.Outcome;
import dev.braid.client.core.Bootstrap;
import dev.braid.client.core.FakeHost;
import dev.braid.client.core.producer.MapFetcher;
import dev.braid.protocol.Limits;
import dev.braid.protocol.codec.Checksum;
import dev.braid.protocol.model.Ids;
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
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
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
    var second = producer.send(event("captured"));
    runTasks();
    timeOut(first);

    SendException third = refusalOf(() -> producer.send(event("refunded")));
    refusalOf(() -> producer.resend(failureOf(second)));
    var unused = producer.resend(failureOf(first));
    refusalOf(() -> producer.resend(third));
    unused = producer.resend(failureOf(second));
    unused = producer.resend(third);
    runTasks();

    assertThat(wire.appended).containsExactlyElementsOf(EVENTS);
    assertThatIllegalStateException().isThrownBy(() -> producer.resend(third));
  }

  /** A producer that knew a retry by its contents stored "on, off, removed". */
  /** The control never reaches the wire, since its sub-key is paused. */
  @Test
  void aMessageThatMayBeStoredStaysUnknownWhenItsResendFails() {
    Producer producer = connect(ProducerOptions.DEFAULT);
    var first = producer.send(event("authorised"));
    var second = producer.send(event("captured"));
    runTasks();
    timeOut(first);
    SendException unsent = refusalOf(() -> producer.send(event("refunded")));
    assertThat(failureOf(second).outcome()).isEqualTo(Outcome.UNKNOWN);

    SendException outOfTurn = refusalOf(() -> producer.resend(failureOf(second)));
    producer.abort();
    runTasks();
    SendException closed =
        catchThrowableOfType(SendException.class, () -> producer.resend(failureOf(first)));

    assertThat(outOfTurn.outcome()).isEqualTo(Outcome.UNKNOWN);
    assertThat(closed.outcome()).isEqualTo(Outcome.UNKNOWN);
    assertThat(catchThrowableOfType(SendException.class, () -> producer.resend(unsent)).outcome())
        .isEqualTo(Outcome.NOT_WRITTEN);
  }

  /** The retry is a send in the failure's callback, of a producer that has just been closed. */
  @Test
  void aRetryThatWasNeverSentIsAsUnknownAsTheAttemptBeforeIt() {
    Producer producer = connect(ProducerOptions.DEFAULT);
    var first = producer.send(event("authorised"));
    var retry =
        first.exceptionallyCompose(
            failure -> {
              producer.abort();
              return producer.send(event("authorised"));
            });
    runTasks();
    timeOut(first);
    runTasks();

    assertThat(retry.handle((id, failure) -> failure.getCause()).join())
        .isInstanceOfSatisfying(
            SendException.class, it -> assertThat(it.outcome()).isEqualTo(Outcome.UNKNOWN));
  }

  @Test
  void aNewMessageIsNotTakenForTheRetryOfAnEqualOne() {
    Producer producer = connect(ProducerOptions.DEFAULT);
    var first = producer.send(event("on"));
    var second = producer.send(event("off"));
    runTasks();
    timeOut(first);

    SendException third = refusalOf(() -> producer.send(event("on")));
    refusalOf(() -> producer.resend(failureOf(second)));
    SendException fourth = refusalOf(() -> producer.send(event("removed")));
    resend(producer, List.of(failureOf(first), failureOf(second), third, fourth));
    runTasks();

    assertThat(wire.appended).containsExactly("on", "off", "on", "removed");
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
    List<SendException> failures = new ArrayList<>(List.of(failureOf(first)));
    events.stream().skip(1).forEach(it -> failures.add(refusalOf(() -> producer.send(event(it)))));
    resend(producer, failures);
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

  @Test
  void resumeDoesNotGiveUpAFailureThatHasYetToBeReported() {
    Producer producer = connect(ProducerOptions.DEFAULT);
    var first = producer.send(event("authorised"));
    var second = producer.send(event("captured"));
    var unused =
        first.whenComplete(
            (id, failure) -> {
              producer.resume("merchant", "order");
              sendQuietly(producer, "refunded");
            });
    runTasks();
    timeOut(second);
    runTasks();
    assertThat(wire.appended).doesNotContain("refunded");

    assertThat(producer.resend(failureOf(second))).isNotDone();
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
    assertThat(producer.resend(failureOf(first))).isNotDone();
    producer.resume("merchant", subKey);
    assertThat(producer.send(captured)).isNotDone();
  }

  /** Returns the first attempt. */
  private CompletableFuture<MessageId> sendUntilSaved(Producer producer, String event) {
    CompletableFuture<MessageId> attempt = producer.send(event(event));
    var unused = attempt.exceptionallyCompose(failure -> sendUntilSaved(producer, event));
    return attempt;
  }

  private static void resend(Producer producer, List<SendException> failures) {
    for (SendException failure : failures) {
      assertThat(producer.resend(failure)).isNotDone();
    }
  }

  private static SendException failureOf(CompletableFuture<MessageId> sent) {
    return (SendException) sent.handle((id, failure) -> failure).join();
  }

  private static SendException refusalOf(ThrowingCallable send) {
    SendException refusal = catchThrowableOfType(SendException.class, send);
    assertThat(refusal).hasMessageContaining("resume()");
    return refusal;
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
    Bootstrap bootstrap = new Bootstrap(List.of(FakeProducers.SEED), "");
    Producer producer =
        new BufferedProducer(
            host, new MapFetcher(host, bootstrap), bootstrap, "t", 1, options, new HashSet<>());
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
