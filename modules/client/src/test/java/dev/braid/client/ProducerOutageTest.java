package dev.braid.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.client.core.FakeHost;
import dev.braid.protocol.Limits;
import dev.braid.protocol.model.Ids;
import dev.braid.protocol.model.Message;
import dev.braid.protocol.model.MessageId;
import dev.braid.protocol.model.Range;
import dev.braid.protocol.model.Records;
import dev.braid.protocol.model.Routes;
import dev.braid.protocol.port.Clock;
import dev.braid.protocol.wire.Reply;
import dev.braid.protocol.wire.Result;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** One of a producer's two lanes never answers, as when its log is down. */
class ProducerOutageTest {
  private static final long SILENT_LANE = Ids.of(1, 1);
  private static final long WORKING_LANE = Ids.of(3, 1);
  private static final String SILENT_KEY = keyIn(Range.ALL.part(0, 2));
  private static final String WORKING_KEY = keyIn(Range.ALL.part(1, 2));

  private final FakeHost fake = new FakeHost();
  private final Producer producer =
      FakeProducers.on(fake, ProducerOptions.DEFAULT.withBufferBytes(1 << 30));

  @BeforeEach
  void connect() {
    runTasks();
    Routes routes =
        new Routes(
            List.of(
                new Routes.ToLane(SILENT_LANE, 0, Range.ALL.part(0, 2)),
                new Routes.ToLane(WORKING_LANE, 0, Range.ALL.part(1, 2))),
            List.of(new Routes.ToLog(1, 1, 1, List.of(1))),
            List.of(new Routes.ToNode(1, FakeProducers.SEED)));
    answer(new Reply.Answer(1, new Result.TopicMap(1, 1, List.of(), routes)));
    answer(new Reply.Welcome(Limits.PROTOCOL_VERSION, 1, 1, 0, 0));
  }

  /** Otherwise the heap would fill with all that other lanes saved during the outage. */
  @Test
  void aSavedSendIsLetGoWhileAnEarlierOneIsUnanswered() {
    var unanswered = send(SILENT_KEY, 0);
    var saved = new WeakReference<>(send(WORKING_KEY, 0));
    runTasks();
    byte[] record =
        Records.encode(producer.id(), 1, fake.host.loop().nanos(), message(WORKING_KEY, 0));
    answer(Reply.Acks.of(WORKING_LANE, 1, Records.digest(0, record, 0, record.length), false));
    runTasks();

    System.gc();
    assertThat(saved.get()).isNull();
    assertThat(unanswered).isNotDone();
    producer.abort();
  }

  /**
   * A search of all that wait, for each that fails, would hold the shared loop for many minutes.
   */
  @Test
  @Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void aFullBufferFailsWhileAnotherWaitsForTheLoop() {
    int count = 300_000;
    var failing = IntStream.range(0, count).mapToObj(order -> send(SILENT_KEY, order)).toList();
    runTasks();
    List<CompletableFuture<MessageId>> sameOrders = new ArrayList<>();
    List<CompletableFuture<MessageId>> otherOrders = new ArrayList<>();
    for (int order = 0; order < count; order++) {
      sameOrders.add(send(SILENT_KEY, order));
      otherOrders.add(send(WORKING_KEY, order));
    }

    fake.now += 3_600 * Clock.SECOND;
    while (!failing.get(0).isDone()) {
      fake.timers.remove().run();
    }
    assertThat(failing).allMatch(CompletableFuture::isCompletedExceptionally);
    assertThat(sameOrders).allMatch(CompletableFuture::isCompletedExceptionally);
    assertThat(otherOrders).noneMatch(CompletableFuture::isDone);

    runTasks();
    producer.abort();
    runTasks();
    assertThat(otherOrders).allMatch(CompletableFuture::isDone);
    producer.flush();
  }

  private CompletableFuture<MessageId> send(String key, int order) {
    return producer.send(message(key, order));
  }

  private static Message message(String key, int order) {
    return Message.of(key, "order-" + order, new byte[0]);
  }

  private void answer(Reply reply) {
    fake.dialled.get(fake.dialled.size() - 1).onFrame(fake, Reply.CODEC.encode(reply));
  }

  private void runTasks() {
    while (!fake.tasks.isEmpty()) {
      fake.tasks.remove().run();
    }
  }

  private static String keyIn(Range range) {
    return IntStream.iterate(0, i -> i + 1)
        .mapToObj(i -> "merchant-" + i)
        .filter(key -> range.overlaps(Range.ofKey(key)))
        .findFirst()
        .orElseThrow();
  }
}
