package dev.braid.client.core.producer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.protocol.port.Clock;
import org.junit.jupiter.api.Test;

class StampsTest {
  private static final Clock STOPPED =
      new Clock() {
        @Override
        public long nanos() {
          return 0;
        }

        @Override
        public long wallMillis() {
          return 0;
        }
      };

  @Test
  void twoNodesOutvoteAWrongFirstWelcome() {
    Stamps stamps = new Stamps(STOPPED);
    stamps.onWelcome(1, 3_601_000);
    assertThat(stamps.areSet()).isTrue();

    stamps.onWelcome(2, 1_000);
    stamps.onWelcome(3, 1_000);

    assertThat(stamps.nowIn(1)).isEqualTo(1_000);
  }
}
