package dev.braid.broker.health;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

/** A sale has just begun, and echoes are late. The figures are kilobytes in each tick. */
class InboundLoadTest {
  private final InboundLoad load = new InboundLoad();

  InboundLoadTest() {
    for (int i = 0; i < 20; i++) {
      load.onFrame(new byte[80_000]);
      load.tick(true);
    }
  }

  /** As they came to a leader that lost a tenth of its packets. */
  @Test
  void whatLostPacketsHeldUpIsNoSurge() {
    receive(3, 61, 0, 3, 5, 45, 0, 0, 415, 1, 0, 0, 637, 1, 1, 0, 292, 0, 81, 1, 4, 0, 216);

    assertThat(load.isSwamping()).isFalse();
  }

  @Test
  void aSteadyFloodIs() {
    receive(300, 300, 300);

    assertThat(load.isSwamping()).isTrue();
  }

  @Test
  void soAreTheLargeEntriesOfAFloodedLog() {
    receive(400, 0, 0, 400);
    load.onEntries(List.of(new byte[400_000]));

    assertThat(load.isSwamping()).isTrue();
  }

  /** Once, the echoes from all three peers are lost together. The sale goes on as it was. */
  @Test
  void aJamByChanceIsNoSurgeTenSecondsLater() {
    load.onJam();
    for (int i = 0; i < 200; i++) {
      receive(80);
    }

    assertThat(load.isSwamping()).isFalse();
  }

  private void receive(int... kilobytes) {
    for (int each : kilobytes) {
      load.onFrame(new byte[1_000 * each]);
      load.tick(false);
    }
  }
}
