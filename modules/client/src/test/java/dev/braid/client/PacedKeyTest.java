package dev.braid.client;

import static dev.braid.protocol.port.Clock.MILLISECOND;
import static dev.braid.protocol.port.Clock.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import dev.braid.client.core.FakeHost;
import dev.braid.protocol.model.Ids;
import dev.braid.protocol.model.Message;
import dev.braid.protocol.model.Position;
import dev.braid.protocol.model.Range;
import dev.braid.protocol.model.Routes;
import dev.braid.protocol.wire.AcksWriter;
import dev.braid.protocol.wire.AppendsReader;
import dev.braid.protocol.wire.Reply;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Two keys are split, and their log asks for a second between the hot one's sends. */
class PacedKeyTest {
  private final FakeHost fake = new FakeHost();
  private final LaneConnection wire = new LaneConnection(fake);
  private final Producer producer =
      wire.connect(ProducerOptions.DEFAULT.withBufferBytes(64 << 10).withMaxBlock(Duration.ZERO));

  @BeforeEach
  void splitAndPace() {
    long[] cuts =
        LongStream.concat(
                LongStream.of(0, Position.END),
                Stream.of("hot", "large")
                    .map(Range::ofKey)
                    .flatMapToLong(
                        key ->
                            LongStream.of(key.start(), key.start() + key.width() / 2, key.end())))
            .sorted()
            .toArray();
    List<Routes.ToLane> children =
        IntStream.range(0, cuts.length - 1)
            .mapToObj(i -> new Routes.ToLane(Ids.of(2 + i, 1), 1, new Range(cuts[i], cuts[i + 1])))
            .toList();
    var parent = new Reply.Moved.Ended(LaneConnection.LANE, Reply.Moved.Ended.UNSETTLED, 0);
    wire.answer(new Reply.Moved(List.of(parent), 0, new Routes(children, List.of(), List.of())));
    send("hot", 1);
    answerTheLast(1_000_000);
  }

  @Test
  void itsSendsWaitAndNoOtherKeysDo() {
    send("hot", 10);
    assertThat(wire.frames).isEmpty();

    send("quiet", 1);
    assertThat(wire.frames).hasSize(1);
  }

  @Test
  void theyLeaveInTheirTurn() {
    send("hot", 10);
    fake.now += SECOND;
    List.copyOf(fake.timers).forEach(Runnable::run);
    fake.runTasks();

    assertThat(wire.frames).hasSize(1);
    AppendsReader appends = wire.frames.get(0).reader();
    assertThat(List.of(appends.next(), appends.next())).containsExactly(true, false);
  }

  /** Or a pace that is meant to save packets would add some. */
  @Test
  void underAPaceThatHoldsNothingBackTheyStillLinger() {
    send("quiet", 1);
    answerTheLast(0);
    int framesAtOnce = 0;
    for (int i = 0; i < 12; i++) {
      fake.now += 50 * MILLISECOND;
      send("hot", 1);
      framesAtOnce = wire.frames.size();
      List<Runnable> due = List.copyOf(fake.timers);
      fake.timers.clear();
      due.forEach(Runnable::run);
      fake.runTasks();
      assertThat(wire.frames).hasSize(1);
      answerTheLast(2_500, true);
    }

    assertThat(framesAtOnce).isZero();
  }

  @Test
  void anotherSplitKeyNeitherWaitsNorLiftsThePace() {
    send("large", 10);
    assertThat(wire.frames).hasSize(1);
    answerTheLast(0);

    send("hot", 10);
    assertThat(wire.frames).isEmpty();
  }

  @Test
  void anyAnswerFromTheLogMayLiftThePace() {
    send("hot", 10);
    send("quiet", 1);
    answerTheLast(0);

    assertThat(wire.frames).isNotEmpty();
  }

  @Test
  void itsBacklogLeavesRoomInTheBuffer() {
    assertThatExceptionOfType(SendException.class)
        .isThrownBy(() -> send("hot", 1_000))
        .matches(SendException::isRetriable)
        .matches(refusal -> refusal.outcome() == SendException.Outcome.NOT_WRITTEN);

    send("quiet", 20);
    assertThat(wire.frames).hasSize(1);
  }

  private void send(String key, int count) {
    for (int i = 0; i < count; i++) {
      var unused = producer.send(Message.of(key, "order" + i, new byte[100]));
    }
    fake.runTasks();
  }

  private void answerTheLast(long gapMicros) {
    answerTheLast(gapMicros, false);
  }

  private void answerTheLast(long gapMicros, boolean busy) {
    AppendsReader last = wire.frames.get(wire.frames.size() - 1).reader();
    assertThat(last.next()).isTrue();
    wire.frames.clear();
    AcksWriter acks = new AcksWriter().pace(gapMicros);
    wire.answer(acks.add(last.lane(), last.sequence(), last.digest(), busy, 0, null).finish());
    fake.runTasks();
  }
}
