package dev.braid.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.protocol.model.Seal;
import org.junit.jupiter.api.Test;

class SaleRehearsalTest {
  @Test
  void itReachesEveryKindOfSeal() {
    assertThat(new SaleRehearsal().play()).extracting(Seal::kind).contains(Seal.Kind.values());
  }
}
