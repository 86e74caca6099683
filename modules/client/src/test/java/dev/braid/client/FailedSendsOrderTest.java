package dev.braid.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.braid.client.core.FakeHost;
import dev.braid.protocol.codec.Checksum;
import dev.braid.protocol.model.Message;
import dev.braid.protocol.model.MessageId;
import dev.braid.protocol.port.Clock;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An outage outlasts the deadline. Whatever the application does next, its order is kept. */
class FailedSendsOrderTest {
  private static final List<String> EVENTS = List.of("authorised", "captured", "refunded");

  private final FakeHost fake = new FakeHost();
  private final LaneConnection wire = new LaneConnection(fake);

  /** One event is the control. */
  @ParameterizedTest(name = "{0} events")
  @ValueSource(ints = {1, 2, 3})
  void eventsThatAreSentAgainAsTheyFailStayInOrder(int count) {
    Producer producer = connect(ProducerOptions.DEFAULT);
    List<String> events = EVENTS.subList(0, count);
    var first = events.stream().map(event -> sendUntilSaved(producer, event)).toList().get(0);
    runTasks();

    timeOut(first);
    endOutage();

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
    endOutage();

    assertThat(first).isCompletedExceptionally();
    assertThat(wire.appended).as("sent on, though 'authorised' failed").doesNotContain("captured");
  }

  @Test
  void aFailedSubKeyAdmitsOnlyItsFailedMessagesInOrder() {
    Producer producer = connect(ProducerOptions.DEFAULT);
    var first = producer.send(event("authorised"));
    var second = producer.send(event("captured"));
    runTasks();
    timeOut(first);

    SendException refunded = refusalOf(() -> producer.send(event("refunded")));
    assertThat(refunded).hasMessageContaining("resume()");
    assertThatThrownBy(() -> producer.resend(failureOf(second))).hasMessageContaining("resume()");
    assertThat(producer.resend(failureOf(first))).isNotDone();
    assertThatThrownBy(() -> producer.resend(refunded)).hasMessageContaining("resume()");
    assertThat(producer.resend(failureOf(second))).isNotDone();
    assertThat(producer.resend(refunded)).isNotDone();
    endOutage();

    assertThat(wire.appended).containsExactlyElementsOf(EVENTS);
  }

  @Test
  void equalMessagesAreEachAwaited() {
    Producer producer = connect(ProducerOptions.DEFAULT);
    List<String> events = List.of("captured", "captured", "refunded");
    var first = events.stream().map(event -> sendUntilSaved(producer, event)).toList().get(0);
    runTasks();
    timeOut(first);
    endOutage();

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
    var refused =
        events.stream().skip(1).map(event -> refusalOf(() -> producer.send(event(event)))).toList();

    assertThat(producer.resend(failureOf(first))).isNotDone();
    refused.forEach(failure -> assertThat(producer.resend(failure)).isNotDone());
    endOutage();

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
    endOutage();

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

  /** Half of a surrogate pair cannot be sent: see {@code MessageTest}. */
  @Test
  void aSubKeyWithASurrogatePairIsPausedToo() {
    String subKey = "gift\uD83C\uDF81";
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

  /** The last two fail with the first, and the application hears of them only afterwards. */
  @Test
  void resumingGivesUpOnlyTheFailuresThatHaveBeenReported() {
    Producer producer = connect(ProducerOptions.DEFAULT);
    var sends = EVENTS.stream().map(event -> producer.send(event(event))).toList();
    var unused =
        sends
            .get(0)
            .whenComplete(
                (id, failure) -> {
                  producer.resume("merchant", "order");
                  sendQuietly(producer, "closed");
                });
    runTasks();
    timeOut(sends.get(0));
    endOutage();

    assertThat(wire.appended).doesNotContain("closed");
  }

  @Test
  void aFailureIsResentOnceAndOnlyByItsOwnProducer() {
    Producer producer = connect(ProducerOptions.DEFAULT);
    var first = producer.send(event("authorised"));
    runTasks();
    timeOut(first);
    SendException failure = failureOf(first);
    Producer other = FakeProducers.on(new FakeHost(), ProducerOptions.DEFAULT);

    assertThatIllegalStateException().isThrownBy(() -> other.resend(failure));
    var second = producer.resend(failure);
    assertThatIllegalStateException().isThrownBy(() -> producer.resend(failure));
    runTasks();
    timeOut(second);
    assertThatIllegalStateException().isThrownBy(() -> producer.resend(failure));
    producer.resume("merchant", "order");
    assertThatIllegalStateException().isThrownBy(() -> producer.resend(failureOf(second)));
  }

  /** What the Javadoc advised before there was a {@code resend}. */
  @Test
  void aRetryWithSendFailsAtOnceAndSaysWhatToDo() {
    Producer producer = connect(ProducerOptions.DEFAULT);
    var first = producer.send(event("authorised"));
    var retried = first.exceptionallyCompose(failure -> producer.send(event("authorised")));
    runTasks();
    timeOut(first);

    assertThatThrownBy(retried::join).hasMessageContaining("resend()");
  }

  @Test
  void aSendInDoubtHoldsItsRoomUntilItIsSettled() {
    Producer producer =
        connect(ProducerOptions.DEFAULT.withBufferBytes(1).withMaxBlock(Duration.ZERO));
    var first = producer.send(event("authorised"));
    runTasks();
    timeOut(first);

    SendException full = refusalOf(() -> producer.send(Message.of("other", "", new byte[0])));
    assertThat(full).hasMessageContaining("buffer is full");
    endOutage();
    assertThat(producer.resend(full)).isNotDone();
  }

  @Test
  void aMessageThatMayBeStoredIsNeverCalledNotWrittenByItsResend() {
    Producer producer = connect(ProducerOptions.DEFAULT);
    var sends = EVENTS.stream().map(event -> producer.send(event(event))).toList();
    runTasks();
    timeOut(sends.get(0));

    SendException early = refusalOf(() -> producer.resend(failureOf(sends.get(1))));
    var again = producer.resend(failureOf(sends.get(0)));
    runTasks();
    timeOut(again);
    producer.abort();
    SendException closed = refusalOf(() -> producer.resend(early));

    assertThat(List.of(early, failureOf(again), closed))
        .allMatch(failure -> failure.outcome() == SendException.Outcome.UNKNOWN);
  }

  @Test
  void nothingFollowsASendThatAnErrorHasStruck() {
    Producer producer = connect(ProducerOptions.DEFAULT);
    wire.error = new OutOfMemoryError();
    var sends = EVENTS.stream().map(event -> producer.send(event(event))).toList();
    endOutage();

    assertThat(wire.appended).isEmpty();
    assertThat(sends).allMatch(CompletableFuture::isCompletedExceptionally);
    assertThat(failureOf(sends.get(0))).hasMessageContaining("OutOfMemoryError");
    assertThat(refusalOf(() -> producer.send(event("closed"))).isRetriable()).isFalse();
  }

  /** Any allocation may throw. Here a reading of the clock stands for one. */
  @ParameterizedTest(name = "after {0} readings")
  @ValueSource(ints = {0, 1})
  void nothingFollowsAResendThatAnErrorHasStruck(int readings) {
    Producer producer = connect(ProducerOptions.DEFAULT);
    var first = producer.send(event("authorised"));
    runTasks();
    timeOut(first);
    int[] left = {readings};
    fake.onClockRead =
        () -> {
          if (left[0]-- == 0) {
            throw new OutOfMemoryError();
          }
        };

    assertThatThrownBy(() -> producer.resend(failureOf(first))).isInstanceOf(Error.class);
    sendQuietly(producer, "captured");
    endOutage();

    assertThat(wire.appended).doesNotContain("captured");
  }

  @ParameterizedTest(name = "the callback resends: {0}")
  @ValueSource(booleans = {true, false})
  @Timeout(30)
  void anotherThreadsSendDuringACallbackFollowsItsFailure(boolean resends) {
    Producer producer = connect(ProducerOptions.DEFAULT);
    var first = producer.send(event("authorised"));
    List<CompletableFuture<MessageId>> later = new ArrayList<>();
    var unused =
        first.exceptionallyCompose(
            failure -> {
              later.add(
                  CompletableFuture.supplyAsync(() -> producer.send(event("captured"))).join());
              return resends ? producer.resend((SendException) failure) : first;
            });
    runTasks();
    timeOut(first);

    assertThat(later.get(0).isDone()).isEqualTo(!resends);
    if (!resends) {
      assertThat(producer.resend(failureOf(first))).isNotDone();
      assertThat(producer.resend(failureOf(later.get(0)))).isNotDone();
    }
    endOutage();
    assertThat(wire.appended).containsExactly("authorised", "captured");
  }

  @Test
  @Timeout(30)
  void resumingDoesNotGiveUpASendThatIsHeld() {
    Producer producer = connect(ProducerOptions.DEFAULT);
    var first = producer.send(event("authorised"));
    List<CompletableFuture<MessageId>> held = new ArrayList<>();
    var unused =
        first.whenComplete(
            (id, failure) -> {
              held.add(
                  CompletableFuture.supplyAsync(() -> producer.send(event("captured"))).join());
              producer.resume("merchant", "order");
              held.add(producer.send(event("refunded")));
            });
    runTasks();
    timeOut(first);
    assertThat(held).hasSize(2).allMatch(CompletableFuture::isCompletedExceptionally);
    held.forEach(sent -> assertThat(producer.resend(failureOf(sent))).isNotDone());
    endOutage();

    assertThat(wire.appended).endsWith("captured", "refunded");
  }

  /** The future is complete, but the callback that tells the application has yet to begin. */
  @Test
  @Timeout(30)
  void aSendFromJustBeforeACallbackNeverFollowsItsGap() {
    Producer producer = connect(ProducerOptions.DEFAULT);
    var first = producer.send(event("authorised"));
    var second =
        first.handle(
            (id, failure) ->
                CompletableFuture.supplyAsync(() -> producer.send(event("captured"))).join());
    var unused = second.thenRun(() -> producer.resume("merchant", "order"));
    runTasks();
    timeOut(first);
    endOutage();

    assertThat(wire.appended).doesNotContain("captured");
    assertThat(failureOf(second.join()).outcome()).isEqualTo(SendException.Outcome.NOT_WRITTEN);
  }

  @Test
  @Timeout(30)
  void aSendFromBeforeAFailureIsReportedNeverFollowsItsGap() {
    Producer producer = connect(ProducerOptions.DEFAULT);
    var first = producer.send(event("authorised"));
    var second = producer.send(event("captured"));
    var third =
        first.handle(
            (id, failure) ->
                CompletableFuture.supplyAsync(() -> producer.send(event("refunded"))).join());
    var unused = second.whenComplete((id, failure) -> producer.resume("merchant", "order"));
    runTasks();
    timeOut(first);
    endOutage();

    assertThat(wire.appended).doesNotContain("refunded");
    assertThat(producer.resend(failureOf(third.join()))).isNotDone();
  }

  /** Returns the first attempt. */
  private CompletableFuture<MessageId> sendUntilSaved(Producer producer, String event) {
    CompletableFuture<MessageId> attempt = producer.send(event(event));
    var unused = FakeProducers.untilSaved(producer, attempt, () -> {});
    return attempt;
  }

  private static SendException failureOf(CompletableFuture<MessageId> sent) {
    return (SendException) sent.handle((id, failure) -> failure).join();
  }

  private static SendException refusalOf(ThrowingCallable send) {
    return catchThrowableOfType(SendException.class, send);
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
    fake.now += 61 * Clock.SECOND;
    while (!sent.isDone()) {
      fake.timers.remove().run();
    }
  }

  /** The producer finds its connection gone, and the lane answers on the next. */
  private void endOutage() {
    runTasks();
    wire.listener.onClosed(wire);
    wire.isUp = true;
    for (int i = 0; i < 10; i++) {
      fake.now += 200 * Clock.MILLISECOND;
      for (int due = fake.timers.size(); due > 0; due--) {
        fake.timers.remove().run();
        runTasks();
      }
    }
  }

  private Producer connect(ProducerOptions options) {
    return wire.connect(options);
  }

  private void runTasks() {
    fake.runTasks();
  }
}
