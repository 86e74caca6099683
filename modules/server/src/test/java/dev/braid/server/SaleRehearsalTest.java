package dev.braid.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.protocol.model.ClusterView;
import dev.braid.protocol.model.LogInfo;
import dev.braid.protocol.model.Seal;
import org.junit.jupiter.api.Test;

class SaleRehearsalTest {
  private final ClusterView after = new SaleRehearsal(() -> {}).play();

  @Test
  void itHandsOverLogs() {
    assertThat(after.logs()).extracting(LogInfo::leader).containsOnly(1);
  }

  @Test
  void itReachesEveryKindOfSeal() {
    assertThat(after.seals()).extracting(Seal::kind).contains(Seal.Kind.values());
  }
}
