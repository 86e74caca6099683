package dev.braid.broker.seal;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.broker.BrokerSettings;
import dev.braid.broker.Tuning;
import dev.braid.broker.cluster.NodeContext;
import dev.braid.broker.cluster.PeerMessage;
import dev.braid.broker.lead.Term;
import dev.braid.log.LogSettings;
import dev.braid.log.Marks;
import dev.braid.protocol.port.Host;
import dev.braid.protocol.port.Loop;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

/**
 * Each reason why a lane does not move, alone. In {@code ReliefTest} they stand in for one another.
 */
class SheddingTest {
  private final StillLoop loop = new StillLoop();
  private final Strain strain = new Strain();
  private double load;
  private final MoveAdmission admission = new MoveAdmission(term(), strain, () -> load);

  @Test
  void onlyALogWithUnderHalfTheLoadIsOfferedLanes() {
    assertThat(takersOf(4_000, new PeerMessage.Load(2, 1_900, false))).containsOnlyKeys(2);
    assertThat(takersOf(4_000, new PeerMessage.Load(2, 2_100, false))).isEmpty();
  }

  @Test
  void aLogThatIsLateItselfIsOfferedNone() {
    assertThat(takersOf(4_000, new PeerMessage.Load(2, 100, true))).isEmpty();
  }

  private Map<Integer, Double> takersOf(double ownLoad, PeerMessage.Load other) {
    return new LoadShedder(term(), null, null, null, () -> List.of(other)).takers(ownLoad);
  }

  @Test
  void aLogThatWasBehindTakesNothingUntilItHasRested() {
    for (int beat = 0; beat < 4; beat++) {
      strain.onBeat(100, 100, true);
    }
    for (int beat = 0; beat < 4; beat++) {
      strain.onBeat(100, 0, false);
    }
    assertThat(strain.isBehind()).isFalse();
    assertThat(admission.admit(1)).isFalse();

    for (int beat = 0; beat < 20; beat++) {
      strain.onBeat(100, 0, false);
    }
    assertThat(admission.admit(1)).isTrue();
  }

  @Test
  void aBusyLogTakesNothing() {
    load = Tuning.DEFAULT.laneMessagesPerSecond() / 2.0;
    assertThat(admission.admit(1)).isFalse();
  }

  @Test
  void lanesThatAskTogetherFillOnlyHalfOfWhatWasOnceTooMuch() {
    admission.onTooMuch(4_000);
    assertThat(admission.admit(900)).isTrue();
    assertThat(admission.admit(900)).isTrue();
    assertThat(admission.admit(900)).isFalse();
    assertThat(admission.admit(10)).as("a trickle").isTrue();
  }

  @Test
  void whatWasTooMuchIsTriedAgainInTime() {
    admission.onTooMuch(4_000);
    assertThat(admission.admit(3_900)).isFalse();
    loop.now += 600 * Loop.SECOND;
    assertThat(admission.admit(3_900)).isTrue();
  }

  private Term term() {
    var settings = new BrokerSettings(null, List.of(), 0, LogSettings.DEFAULT, Tuning.DEFAULT);
    var node =
        new NodeContext(
            new Host(loop, null, new Random(1)),
            settings,
            null,
            new Marks(),
            null,
            null,
            null,
            null);
    return new Term(node, 1, 1, null, null, null, null);
  }

  /** Its timers never fire, so a lane that was let in is still arriving. */
  private static final class StillLoop implements Loop {
    long now = 1;

    @Override
    public void execute(Runnable task) {}

    @Override
    public void schedule(long delayNanos, Runnable task) {}

    @Override
    public long nanos() {
      return now;
    }

    @Override
    public long wallMillis() {
      return now / MILLISECOND;
    }
  }
}
