package dev.braid.broker.lane;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.log.store.Entry;
import dev.braid.protocol.codec.Format;
import dev.braid.protocol.model.Seal;
import java.util.List;
import org.junit.jupiter.api.Test;

class BatchTest {
  @Test
  void aCommandThatNoEntryCanHoldIsLeftOut() {
    Batch batch = new Batch(LogClock.ZERO, Format.CURRENT);

    assertThat(batch.add(sealOf(Entry.MAX_BODY_BYTES / 2))).isTrue();
    assertThat(batch.add(sealOf(Entry.MAX_BODY_BYTES / 2))).isFalse();
    assertThat(batch.size()).isLessThan(Entry.MAX_BODY_BYTES);
  }

  private static Command sealOf(int bytes) {
    return new Command.SealLanes(
        Seal.Kind.SPLIT, List.of(), List.of(), List.of(), List.of(), "x".repeat(bytes));
  }
}
