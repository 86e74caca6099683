package dev.braid.client;

import static dev.braid.client.LaneConnection.LANE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.client.core.FakeHost;
import dev.braid.protocol.model.Message;
import dev.braid.protocol.model.MessageId;
import dev.braid.protocol.wire.AppendsReader;
import dev.braid.protocol.wire.Problem;
import dev.braid.protocol.wire.Refusal;
import dev.braid.protocol.wire.Reply;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Sends and their answers travel in batches, and an application cannot tell. */
@Timeout(60)
class BatchingTest {
  private final FakeHost fake = new FakeHost();
  private final LaneConnection wire = new LaneConnection(fake);

  @Test
  void theSendsOfOneTurnShareATaskAndAFrame() {
    Producer producer = wire.connect(ProducerOptions.DEFAULT);
    fake.runTasks();
    wire.isUp = true;
    var sent = send(producer, 100);
    assertThat(fake.tasks).hasSize(1);
    fake.runTasks();

    assertThat(wire.frames).hasSize(1);
    assertThat(wire.appended).isEqualTo(numbers(100));
    assertThat(sent).allSatisfy(it -> assertThat(it).isCompleted());
  }

  @Test
  void moreThanAFrameOrAWindowHoldsStayInOrder() {
    Producer producer = wire.connect(ProducerOptions.DEFAULT);
    wire.isUp = true;
    send(producer, 5_000);
    fake.runTasks();

    assertThat(wire.appended).isEqualTo(numbers(5_000));
  }

  @Test
  void aSendThatIsSavedDoesNotFailWithTheNextInTheSameTurn() {
    var sent = send(wire.connect(ProducerOptions.DEFAULT), 2);
    fake.runTasks();
    acknowledgeUpTo(0);
    Problem deleted = new Problem(Problem.Code.INVALID, "the topic was deleted");
    wire.answer(new Reply.Refused(LANE, 1, 0, new Refusal.Rejected(deleted)));
    fake.runTasks();

    assertThat(sent.get(0)).isCompleted();
    assertThat(sent.get(1)).isCompletedExceptionally();
  }

  @Test
  void aSendThatIsSavedCompletesThoughTheLoopEndsRightAfterAnAbort() {
    Producer producer = wire.connect(ProducerOptions.DEFAULT);
    var sent = send(producer, 1);
    fake.runTasks();
    producer.abort();
    List<Runnable> lastTasks = List.copyOf(fake.tasks);
    acknowledgeUpTo(0);
    lastTasks.forEach(Runnable::run);

    assertThat(sent.get(0)).isCompleted();
  }

  /** A callback cannot wait for room. */
  @Test
  void eachCallbackOfABatchFindsRoomForOneMoreSend() {
    Producer producer = wire.connect(ProducerOptions.DEFAULT.withBufferBytes(2_000));
    var next =
        send(producer, 10).stream()
            .map(sent -> sent.thenCompose(id -> producer.send(message("next"))))
            .toList();
    fake.runTasks();
    acknowledgeUpTo(9);
    fake.runTasks();
    acknowledgeUpTo(19);
    fake.runTasks();

    assertThat(next).allSatisfy(it -> assertThat(it).isCompleted());
  }

  @Test
  void aFlushThatBeginsInTheMiddleOfABatchWaitsForTheRest() throws InterruptedException {
    Producer producer = wire.connect(ProducerOptions.DEFAULT);
    var sent = send(producer, 2);
    Thread flusher = new Thread(producer::flush);
    var waited = sent.get(0).thenApply(id -> waits(flusher));
    fake.runTasks();
    acknowledgeUpTo(1);
    fake.runTasks();
    flusher.join();

    assertThat(waited).isCompletedWithValue(true);
  }

  @Test
  void aLoopThatRacesItsCallerGetsEveryItemOnceAndInOrder() throws Exception {
    ExecutorService loop = Executors.newSingleThreadExecutor();
    List<String> taken = new ArrayList<>();
    List<String> added = numbers(300_000);
    added.forEach(new Batcher<String>(loop, taken::addAll)::add);
    loop.submit(loop::shutdown).get();

    assertThat(taken).isEqualTo(added);
  }

  private static boolean waits(Thread thread) {
    thread.start();
    while (thread.isAlive() && thread.getState() != Thread.State.TIMED_WAITING) {
      Thread.onSpinWait();
    }
    return thread.isAlive();
  }

  /** In one row. */
  private void acknowledgeUpTo(long sequence) {
    for (AppendsReader each = wire.frames.get(wire.frames.size() - 1).reader(); each.next(); ) {
      if (each.sequence() == sequence) {
        wire.answer(Reply.Acks.of(LANE, sequence, each.digest(), false));
      }
    }
  }

  private static List<CompletableFuture<MessageId>> send(Producer producer, int count) {
    return numbers(count).stream().map(it -> producer.send(message(it))).toList();
  }

  private static List<String> numbers(int count) {
    return IntStream.range(0, count).mapToObj(String::valueOf).toList();
  }

  private static Message message(String value) {
    return Message.of("merchant", "order", value.getBytes(UTF_8));
  }
}
