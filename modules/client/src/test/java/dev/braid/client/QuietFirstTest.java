package dev.braid.client;

import static dev.braid.client.LaneConnection.LANE;
import static dev.braid.protocol.port.Clock.SECOND;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.braid.client.core.FakeHost;
import dev.braid.protocol.model.Message;
import dev.braid.protocol.model.MessageId;
import dev.braid.protocol.model.Records;
import dev.braid.protocol.wire.AppendsReader;
import dev.braid.protocol.wire.Problem;
import dev.braid.protocol.wire.Refusal;
import dev.braid.protocol.wire.Reply;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A sale and other keys share a producer and its one lane, whose window takes 1,024 sends. */
@Timeout(60)
class QuietFirstTest {
  private static final int WINDOW = 1_024;

  private final FakeHost fake = new FakeHost();
  private final LaneConnection wire = new LaneConnection(fake);
  private final Map<String, Integer> counts = new HashMap<>();
  private final List<CompletableFuture<MessageId>> sent = new ArrayList<>();
  private final List<String> answered = new ArrayList<>();
  private Producer producer = wire.connect(ProducerOptions.DEFAULT);

  @Test
  void aLaneMateOvertakesTheBacklog() {
    send("sale", 5_000);
    send("quiet", 1);
    comeUp();

    assertThat(wire.appended.indexOf("quiet-0")).isEqualTo(WINDOW + 1);
    assertThat(of("sale", wire.appended)).isEqualTo(values("sale", 5_000));
  }

  @Test
  void eachSendKeepsItsIdThroughTheBacklog() {
    send("sale", 5_000);
    comeUp();

    List<MessageId> stored = new ArrayList<>();
    for (var frame : wire.frames) {
      for (AppendsReader it = frame.reader(); it.next(); ) {
        stored.add(Records.id(it.bytes(), it.recordAt(), it.recordLength()));
      }
    }
    assertThat(sent.stream().map(it -> it.getNow(null)).toList())
        .isEqualTo(stored.stream().distinct().toList());
  }

  @Test
  void aKeyThatStopsSurgingStaysBehindItsBacklog() {
    send("sale", 5_000);
    calmDown("sale");
    comeUp();

    assertThat(wire.appended).isEqualTo(values("sale", counts.get("sale")));
    assertThat(answered).isEqualTo(wire.appended);
  }

  @Test
  void otherKeysCannotStarveASurge() {
    send("sale", 5_000);
    IntStream.range(0, 3_000).forEach(i -> send("quiet" + i, 1));
    comeUp();

    assertThat(of("sale", wire.appended.subList(WINDOW + 1, WINDOW + 4_001))).hasSize(1_000);
  }

  @Test
  void anAbortAnswersTheBacklog() {
    send("sale", 2_000);
    producer.abort();
    fake.runTasks();

    assertThat(answered).isEqualTo(values("sale", 2_000));
  }

  @Test
  void aSurgeLeavesAnEighthOfTheBuffer() {
    producer = connectWithBuffer(1 << 20);
    assertThatExceptionOfType(SendException.class).isThrownBy(() -> send("sale", 10_000));
    int ofSale = sent.size();

    assertThatExceptionOfType(SendException.class).isThrownBy(this::fillWithQuietKeys);
    assertThat(sent.size() - ofSale).isBetween(ofSale / 8, ofSale / 6);
  }

  @Test
  void aSurgeMayUseTheLastEighthIfItHasLessThanThat() {
    producer = connectWithBuffer(1 << 20);
    send("sale", 100);
    IntStream.range(0, 5_500).forEach(i -> send("quiet" + i, 1));
    send("sale", 100);

    int before = sent.size();
    assertThatExceptionOfType(SendException.class).isThrownBy(this::fillWithQuietKeys);
    assertThat(sent.size() - before).as("it was in the last eighth").isLessThan(before / 8);
  }

  @Test
  void aSurgeThatWaitsForRoomGetsItsEighthAheadOfOtherKeys() throws InterruptedException {
    producer = wire.connect(ProducerOptions.DEFAULT.withBufferBytes(1 << 20));
    send("sale", 100);
    Thread others = startAndSeeItWait(this::sendOtherKeysUntilClosed);
    Thread sale = startAndSeeItWait(() -> sendOnly("sale", "one more"));
    fake.runTasks();
    acknowledgeUpTo(0);

    sale.join();
    assertThat(others.isAlive()).isTrue();
    producer.abort();
    others.join();
  }

  /** If the second got the only room, it would keep it while it waited for the first. */
  @Test
  void aKeyMayBeginToSurgeWhileItsSendsWaitForRoom() throws InterruptedException {
    producer = wire.connect(ProducerOptions.DEFAULT.withBufferBytes(100));
    wire.isUp = true;
    IntStream.range(0, 38).forEach(i -> send("sale", 1));
    sendOnly("sale", "takes the room");
    Thread usual = startAndSeeItWait(() -> sendOnly("sale", "the fortieth"));
    Thread surge = startAndSeeItWait(() -> sendOnly("sale", "one too many"));

    fake.runTasks();
    usual.join(20_000);
    assertThat(usual.isAlive()).isFalse();
    fake.runTasks();
    surge.join();
    fake.runTasks();
    assertThat(wire.appended).endsWith("takes the room", "the fortieth", "one too many");
  }

  @Test
  void aBacklogFailsInOrderAndIsResentInOrder() {
    producer = wire.connect(ProducerOptions.DEFAULT.withDeadline(Duration.ofSeconds(1)));
    for (int i = 0; i < 3_000; i++) {
      Message message = Message.of("sale", "order", ("sale-" + i).getBytes(UTF_8));
      sent.add(FakeProducers.sendUntilSaved(producer, message, () -> {}));
      if (i == 2_900) {
        fake.runTasks(); // So the last are still on their way when the others fail.
      }
    }
    fake.now += 2 * SECOND;
    runTimers();
    comeUp();

    assertThat(wire.appended).isEqualTo(values("sale", 3_000));
    assertThat(sent).allSatisfy(it -> assertThat(it).isCompleted());
  }

  @Test
  void aSendThatWasOvertakenFailsAtItsOwnDeadline() {
    send("sale", 2_000);
    fake.now += 30 * SECOND;
    send("quiet", 1);
    acknowledgeUpTo(WINDOW - 1);
    acknowledgeUpTo(WINDOW);
    assertThat(answered).hasSize(WINDOW + 1);

    fake.now += 31 * SECOND;
    runTimers();
    assertThat(sent).allMatch(CompletableFuture::isDone);
  }

  @Test
  void aBacklogIsNotWrittenWhenItsTopicIsDeleted() {
    send("sale", 2_000);
    Problem deleted = new Problem(Problem.Code.INVALID, "the topic was deleted");
    wire.answer(new Reply.Refused(LANE, 0, 0, new Refusal.Rejected(deleted)));

    assertThat(answered).isEqualTo(values("sale", 2_000));
    SendException last = failureOf(sent.get(1_999));
    assertThat(last.outcome()).isEqualTo(SendException.Outcome.NOT_WRITTEN);
    assertThat(last.isRetriable()).isFalse();
    assertThat(last.id().counter()).isEqualTo(1_999);
  }

  @Test
  void anErrorOnTheLoopFailsTheBacklogToo() {
    send("sale", 3_000);
    wire.error = new OutOfMemoryError();
    acknowledgeUpTo(9);

    assertThat(answered).isEqualTo(values("sale", 3_000));
    assertThat(sent.subList(10, 3_000)).allMatch(CompletableFuture::isCompletedExceptionally);
    producer.flush();
  }

  @Test
  void aFlushWaitsForTheBacklogAndNotForLaterSends() throws InterruptedException {
    send("sale", 2_000);
    Thread flusher = startAndSeeItWait(producer::flush);
    send("quiet", 1);
    send("sale", 3_000);
    acknowledgeUpTo(WINDOW - 1);
    acknowledgeUpTo(1_999);
    flusher.join(100);
    assertThat(flusher.isAlive()).as("it waits for the last").isTrue();

    acknowledgeUpTo(2_000);
    flusher.join();
  }

  private static Thread startAndSeeItWait(Runnable task) {
    Thread thread = new Thread(task);
    thread.start();
    while (thread.getState() != Thread.State.TIMED_WAITING) {
      Thread.onSpinWait();
    }
    return thread;
  }

  private void sendOtherKeysUntilClosed() {
    assertThatExceptionOfType(SendException.class)
        .isThrownBy(() -> IntStream.range(0, 10_000).forEach(i -> sendOnly("other" + i, "paid")));
  }

  private void sendOnly(String key, String value) {
    var unused = producer.send(Message.of(key, "order", value.getBytes(UTF_8)));
  }

  private Producer connectWithBuffer(long bytes) {
    return wire.connect(ProducerOptions.DEFAULT.withBufferBytes(bytes).withMaxBlock(Duration.ZERO));
  }

  private void fillWithQuietKeys() {
    IntStream.range(0, 10_000).forEach(i -> send("other" + i, 1));
  }

  private void send(String key, int count) {
    for (int i = 0; i < count; i++) {
      String value = key + "-" + (counts.merge(key, 1, Integer::sum) - 1);
      var future = producer.send(Message.of(key, "order", value.getBytes(UTF_8)));
      sent.add(future);
      var unused = future.whenComplete((id, failure) -> answered.add(value));
    }
    fake.runTasks();
  }

  /** Its last sends are no surge. */
  private void calmDown(String key) {
    for (int i = 0; i < 5; i++) {
      fake.now += SECOND;
      send(key, 1);
    }
  }

  /** The lane has lost all so far, and now takes it again. */
  private void comeUp() {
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

  private void acknowledgeUpTo(long sequence) {
    for (var frame : List.copyOf(wire.frames)) {
      for (AppendsReader each = frame.reader(); each.next(); ) {
        if (each.sequence() == sequence) {
          wire.answer(Reply.Acks.of(LANE, sequence, each.digest(), false));
        }
      }
    }
    fake.runTasks();
  }

  private static SendException failureOf(CompletableFuture<MessageId> future) {
    return (SendException) catchThrowableOfType(RuntimeException.class, future::join).getCause();
  }

  private static List<String> of(String key, List<String> values) {
    return values.stream().filter(it -> it.startsWith(key + "-")).toList();
  }

  private static List<String> values(String key, int count) {
    return IntStream.range(0, count).mapToObj(i -> key + "-" + i).toList();
  }
}
