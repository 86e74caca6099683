package dev.braid.client.core.producer;

import static dev.braid.protocol.port.Clock.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import java.util.function.IntUnaryOperator;
import org.junit.jupiter.api.Test;

/** Each replacement costs a handshake, so only a relay that is itself slow may cause one. */
class RelayTripsTest {
  @Test
  void oneSlowLeaderIsNotBlamedOnItsRelay() {
    assertThat(replacements(5, node -> node == 0 ? 500 : 10, 10)).isZero();
    assertThat(replacements(1, node -> 500, 10)).isZero();
  }

  @Test
  void oneThatStallsNowAndThenIsReplaced() {
    Random random = new Random(1);
    assertThat(replacements(9, node -> random.nextInt(3) == 0 ? 40 : 10, 10)).isPositive();
  }

  @Test
  void norIsASlowCluster() {
    assertThat(replacements(5, node -> 500, 400)).isZero();
  }

  @Test
  void aDistrictThatIsSlowThroughAnyRelayIsTriedEverMoreRarely() {
    assertThat(replacements(5, node -> 100, 10)).isBetween(5, 10);
  }

  /** In ten minutes, with a hundred answers a second. */
  private static int replacements(int nodes, IntUnaryOperator millisByNode, int otherMillis) {
    RelayTrips trips = new RelayTrips();
    int replaced = 0;
    for (int i = 0; i < 60_000; i++) {
      long nanos = millisByNode.applyAsInt(i % nodes) * MILLISECOND;
      long now = i * (10 * MILLISECOND);
      replaced += trips.onTrip(i % nodes, nanos, otherMillis * MILLISECOND, now) ? 1 : 0;
    }
    return replaced;
  }
}
