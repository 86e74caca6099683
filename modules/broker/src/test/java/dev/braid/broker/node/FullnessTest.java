package dev.braid.broker.node;

import static dev.braid.protocol.port.Clock.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.log.Marks;
import dev.braid.protocol.port.Loop;
import java.util.List;
import org.junit.jupiter.api.Test;

class FullnessTest implements Loop {
  private long nanos = SECOND;
  private long own;
  private long front;
  private long log;

  @Test
  void aNodeIsAsFullAsItsFullestLoop() {
    Fullness fullness = new Fullness(this, new Marks());

    assertThat(afterASecond(fullness, 30, 10, 20)).isEqualTo(30);
    assertThat(afterASecond(fullness, 30, 90, 20)).isEqualTo(90);
    assertThat(afterASecond(fullness, 30, 10, 70)).isEqualTo(70);
  }

  private int afterASecond(Fullness fullness, int ownPercent, int frontPercent, int logPercent) {
    nanos += SECOND;
    own += ownPercent * SECOND / 100;
    front += frontPercent * SECOND / 100;
    log += logPercent * SECOND / 100;
    return fullness.sample(0).lately().fullPercent();
  }

  @Override
  public long busyNanos() {
    return own;
  }

  @Override
  public List<Long> helpersBusyNanos() {
    return List.of(front, log);
  }

  @Override
  public long nanos() {
    return nanos;
  }

  @Override
  public long wallMillis() {
    return 0;
  }

  @Override
  public void execute(Runnable task) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void schedule(long delayNanos, Runnable task) {
    throw new UnsupportedOperationException();
  }
}
