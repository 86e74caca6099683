package dev.braid.broker.load;

import static dev.braid.protocol.port.Clock.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.api.Message;
import dev.braid.api.MessageId;
import dev.braid.broker.Tuning;
import dev.braid.protocol.model.Range;
import dev.braid.protocol.model.Records;
import java.util.function.IntUnaryOperator;
import org.junit.jupiter.api.Test;

/** A lane whose worker takes 100 messages in each step, unless a test says otherwise. */
class HotLaneDetectorTest {
  private static final byte[] RECORD =
      Records.encode(new MessageId(1, 0), Message.of("key", "order", new byte[16]));

  private final LaneMeter meter = new LaneMeter(0);
  private long costNanos = LaneMeter.STEP_NANOS / 100;
  private boolean shared = true;
  private int keys = 1;
  private long now;

  @Test
  void aCliffIsFoundInOneStep() {
    costNanos = MILLISECOND / 50;
    assertThat(alarms(99, 1)).isFalse();
    assertThat(alarms(1, 2_000)).isTrue();
  }

  @Test
  void oneBatchForASlowWorkerIsNot() {
    costNanos = MILLISECOND;
    assertThat(alarms(99, 1) || alarms(1, 200) || alarms(500, 1)).isFalse();
  }

  @Test
  void aRampIsFoundBeforeItIsTooMuch() {
    assertThat(alarms(100, 5)).isFalse();
    assertThat(alarms(50, step -> 5 + step, 0)).isTrue();
  }

  @Test
  void aRiseOfAllKeysTogetherIsNotExtrapolated() {
    keys = 100;
    assertThat(alarms(100, 5) || alarms(50, step -> 5 + step, 0)).isFalse();
  }

  @Test
  void aStepToHalfOfAWorkerIsNoRamp() {
    assertThat(alarms(100, 5) || alarms(1, 25) || alarms(500, 50)).isFalse();
  }

  @Test
  void theBurstThatFollowsASilenceIsLeftOut() {
    assertThat(alarms(500, 20) || alarms(20, 0) || alarms(2, 220) || alarms(100, 20)).isFalse();
  }

  @Test
  void aLoadThatHasFallenDoesNotHideTheNextRise() {
    assertThat(alarms(500, 20) || alarms(300, 2)).isFalse();
    assertThat(alarms(2, 200)).isTrue();
  }

  @Test
  void theBacklogAfterAFailoverCountsWhenItWasSent() {
    for (int step = 0; step < 12; step++) {
      for (int i = 0; i < 500; i++) {
        meter.offer(0, RECORD, (11 - step) * 110 * MILLISECOND + i * MILLISECOND / 5);
        meter.onSaved();
      }
      assertThat(alarms(1, 0)).isFalse();
    }
  }

  @Test
  void aHotKeyWhoseSendsAreAllHeldUpIsFoundWithinASecond() {
    shared = false;
    assertThat(alarms(100, _ -> 300, 1_000 * MILLISECOND)).isTrue();
  }

  private boolean alarms(int steps, int messagesEach) {
    return alarms(steps, _ -> messagesEach, 0);
  }

  private boolean alarms(int steps, IntUnaryOperator messagesAt, long ageNanos) {
    boolean alarmed = false;
    for (int step = 0; step < steps; step++) {
      for (int i = messagesAt.applyAsInt(step); i > 0; i--) {
        meter.offer(Range.ofKey("key" + i % keys).start(), RECORD, ageNanos);
        meter.onSaved();
      }
      now += LaneMeter.STEP_NANOS;
      meter.advance(now);
      alarmed |= HotLaneDetector.of(meter, costNanos, Tuning.DEFAULT).alarm(shared).isPresent();
    }
    return alarmed;
  }
}
