package dev.braid.broker.controller;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.broker.cluster.Change;
import dev.braid.broker.cluster.ClusterClock;
import dev.braid.broker.cluster.Directory;
import dev.braid.broker.cluster.PeerMessage;
import dev.braid.protocol.model.Era;
import dev.braid.protocol.model.GroupSettings;
import dev.braid.protocol.model.ReplicaId;
import dev.braid.protocol.port.Clock;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Every node has restarted, and the controller is up before either log of lanes. */
class StartTimesTest {
  private static final long NOW = 1_800_000_000_000L;

  private final Directory directory = new Directory();
  private final StartTimes starts = new StartTimes(directory, new ClusterClock(new Stopped(), 1));

  StartTimesTest() {
    List<ReplicaId> voters = List.of(new ReplicaId(1, 1));
    for (int log = 1; log <= 2; log++) {
      directory.apply(new Change.LogPlaced(log, voters));
      directory.apply(new Change.LogLed(log, 1, 1, 0, voters));
    }
  }

  @Test
  void aStartAtATimeWaitsToLearnTheEra() {
    assertThat(starts.inLogs(NOW)).isEmpty();
    assertThat(starts.inLogs(GroupSettings.END)).hasValue(GroupSettings.END);

    hear(1, 1);
    hear(2, 1);
    assertThat(starts.inLogs(NOW)).hasValue(Era.logMillis(1, NOW));
  }

  @Test
  void oneLogInTheFirstEraSettlesIt() {
    hear(1, 0);

    assertThat(starts.inLogs(NOW)).hasValue(NOW);
  }

  private void hear(int log, int era) {
    starts.hear(new PeerMessage.Adopted(log, 0, true, List.of(), era, 60_000));
  }

  private static final class Stopped implements Clock {
    @Override
    public long nanos() {
      return 0;
    }

    @Override
    public long wallMillis() {
      return NOW;
    }
  }
}
