package dev.braid.broker.load;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.broker.Tuning;
import dev.braid.protocol.model.Message;
import dev.braid.protocol.model.MessageId;
import dev.braid.protocol.model.Records;
import dev.braid.protocol.port.Clock;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** A lane that has been quiet, and then has one step of far more than its worker can take. */
class CliffHeatTest {
  private static final byte[] RECORD =
      Records.encode(new MessageId(1, 0), Message.of("key", "order", new byte[16]));

  @Test
  void aCliffIsBelievedInOneStep() {
    assertThat(isBelieved(2_000, Clock.MILLISECOND / 50)).isTrue();
  }

  @Test
  void aBatchForASlowWorkerIsNot() {
    assertThat(isBelieved(200, Clock.MILLISECOND)).isFalse();
  }

  @Test
  void theReasonSaysHowBriefItWas() {
    assertThat(alarm(2_000, Clock.MILLISECOND / 50).orElseThrow().reason())
        .startsWith("200000 messages a second for 10 ms");
  }

  private static boolean isBelieved(int messages, long costNanos) {
    return alarm(messages, costNanos).isPresent();
  }

  private static Optional<HotLaneDetector.Alarm> alarm(int messages, long costNanos) {
    Meter meter = new Meter(0);
    for (int step = 1; step <= 100; step++) {
      for (int i = 0; i < (step < 100 ? 1 : messages); i++) {
        meter.offer(0, RECORD, 0, RECORD.length, false);
      }
      meter.advance(step * Meter.STEP_NANOS);
    }
    return HotLaneDetector.of(meter, costNanos, Tuning.DEFAULT).alarm(true);
  }
}
