package dev.braid.client;

import static dev.braid.client.LaneConnection.LANE;
import static dev.braid.protocol.port.Clock.SECOND;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;
import static org.assertj.core.api.Assertions.assertThatNullPointerException;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.braid.client.core.FakeHost;
import dev.braid.protocol.model.Message;
import dev.braid.protocol.model.MessageId;
import dev.braid.protocol.model.Records;
import dev.braid.protocol.wire.AppendsReader;
import dev.braid.protocol.wire.Refusal;
import dev.braid.protocol.wire.Reply;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** One order's sends, whose values are their tags. Past the first 1,024 they wait as bytes. */
@Timeout(60)
class SendListenerTest {
  private static final int SENDS = 3_000;
  private static final List<Long> ALL = LongStream.range(0, SENDS).boxed().toList();

  private final FakeHost fake = new FakeHost();
  private final LaneConnection wire = new LaneConnection(fake);
  private final List<Long> saved = new ArrayList<>();
  private final List<MessageId> ids = new ArrayList<>();
  private final List<Long> failed = new ArrayList<>();
  private final List<Long> failedValues = new ArrayList<>();
  private Producer producer =
      wire.connect(ProducerOptions.DEFAULT.withDeadline(Duration.ofSeconds(1)));
  private Runnable afterSave = () -> {};
  private Consumer<SendException> afterFailure = failure -> {};

  private final SendListener listener =
      new SendListener() {
        @Override
        public void onSaved(long tag, MessageId id) {
          saved.add(tag);
          ids.add(id);
          afterSave.run();
        }

        @Override
        public void onFailed(long tag, Message message, SendException failure) {
          failed.add(tag);
          failedValues.add(Long.valueOf(new String(message.value(), UTF_8)));
          afterFailure.accept(failure);
        }
      };

  @Test
  void eachSendKeepsItsTagAndIdThroughTheBacklog() {
    ALL.forEach(this::send);
    comeUp();

    List<MessageId> stored = new ArrayList<>();
    for (var frame : wire.frames) {
      for (AppendsReader it = frame.reader(); it.next(); ) {
        stored.add(Records.id(it.bytes(), it.recordAt(), it.recordLength()));
      }
    }
    assertThat(saved).isEqualTo(ALL);
    assertThat(ids).isEqualTo(stored.stream().distinct().toList());
    assertThat(failed).isEmpty();
  }

  @Test
  void futuresAndListenersShareABacklog() {
    for (long tag : ALL) {
      if (tag % 3 == 0) {
        var unused = producer.send(message(tag)).thenRun(() -> saved.add(tag));
      } else {
        send(tag);
      }
    }
    comeUp();

    assertThat(saved).isEqualTo(ALL);
  }

  @Test
  void aResendIsAnsweredToTheListenerEvenIfItsFutureIsCancelled() {
    afterFailure = failure -> producer.resend(failure).cancel(false);
    ALL.forEach(this::send);
    expire();
    comeUp();

    assertThat(failed).isEqualTo(ALL).isEqualTo(failedValues);
    assertThat(saved).isEqualTo(ALL);
    assertThat(wire.appended).isEqualTo(ALL.stream().map(String::valueOf).toList());
  }

  @Test
  void aListenerMayGiveUpEachFailureAsItHearsOfIt() {
    afterFailure = failure -> producer.resume("sale", "order");
    ALL.forEach(this::send);
    expire();
    assertThat(failed).isEqualTo(ALL);

    wire.isUp = true;
    runTimers(); // Those that were in doubt are now kept in vain.
    send(SENDS);
    fake.runTasks();
    runTimers();
    assertThat(saved).containsExactly((long) SENDS);
  }

  @Test
  void aSendThatThrowsIsHeardOfOnlyOnceItIsResent() {
    producer =
        wire.connect(ProducerOptions.DEFAULT.withBufferBytes(100).withMaxBlock(Duration.ZERO));
    wire.isUp = true;
    send(0);
    SendException full = catchThrowableOfType(SendException.class, () -> send(1));
    fake.runTasks();
    assertThat(saved).containsExactly(0L);

    var resent = producer.resend(full);
    fake.runTasks();
    assertThat(saved).containsExactly(0L, 1L);
    assertThat(resent).isCompletedWithValue(ids.get(1));
    assertThat(failed).isEmpty();
  }

  @Test
  void aListenerThatThrowsStopsNothing() {
    afterSave =
        () -> {
          throw new AssertionError("of the application");
        };
    wire.isUp = true;
    send(0);
    send(1);
    fake.runTasks();
    send(2);
    fake.runTasks();

    assertThat(saved).containsExactly(0L, 1L, 2L);
    producer.flush();
  }

  @Test
  void anAbortAnswersEachOnce() {
    ALL.forEach(this::send);
    fake.runTasks();
    producer.abort();
    fake.runTasks();

    assertThat(failed).isEqualTo(ALL).isEqualTo(failedValues);
    assertThatExceptionOfType(SendException.class).isThrownBy(() -> send(SENDS));
  }

  @Test
  void soDoesAnErrorOnTheLoop() {
    ALL.forEach(this::send);
    fake.runTasks();
    wire.error = new OutOfMemoryError();
    comeUp();

    assertThat(failed).isEqualTo(ALL);
  }

  @Test
  void aMissingListenerIsRefusedAtOnce() {
    assertThatNullPointerException().isThrownBy(() -> producer.send(message(0), null, 0));
    wire.isUp = true;
    send(1);
    fake.runTasks();
    assertThat(wire.appended).containsExactly("1");
  }

  private void send(long tag) {
    producer.send(message(tag), listener, tag);
  }

  private static Message message(long tag) {
    return Message.of("sale", "order", Long.toString(tag).getBytes(UTF_8));
  }

  private void expire() {
    fake.runTasks();
    fake.now += 2 * SECOND;
    runTimers();
  }

  /** The lane has lost all so far, and now takes it again. */
  private void comeUp() {
    fake.runTasks();
    wire.isUp = true;
    AppendsReader last = wire.frames.get(wire.frames.size() - 1).reader();
    assertThat(last.next()).isTrue();
    wire.answer(new Reply.Refused(LANE, last.sequence(), last.round(), new Refusal.Busy("full")));
    runTimers();
  }

  private void runTimers() {
    List<Runnable> due = List.copyOf(fake.timers);
    fake.timers.clear();
    due.forEach(Runnable::run);
    fake.runTasks();
  }
}
