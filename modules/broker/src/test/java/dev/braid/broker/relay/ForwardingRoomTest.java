package dev.braid.broker.relay;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ForwardingRoomTest {
  private static final long BYTES = 1_000;

  private final ForwardingRoom room = new ForwardingRoom(() -> BYTES);
  private final List<ForwardingRoom.Charge> charges = new ArrayList<>();

  @Test
  void onePrincipalTakesHalfOverAnyNumberOfConnections() {
    long taken = 0;
    for (int i = 0; i < 200; i++) {
      taken += fillAConnection("mallory");
    }

    assertThat(taken).isEqualTo(BYTES / 2);
    assertThat(room.chargeTo("checkout").hasRoom()).isTrue();
  }

  @Test
  void aFullConnectionLeavesRoomForItsPrincipalsOthers() {
    fillAConnection("checkout");

    assertThat(fillAConnection("checkout")).isPositive();
  }

  @Test
  void whatIsLetGoIsFreeAgain() {
    long first = fillAConnection("checkout");
    charges.forEach(charge -> charge.set(0));

    assertThat(fillAConnection("checkout")).isEqualTo(first);
  }

  private long fillAConnection(String principal) {
    ForwardingRoom.Charge charge = room.chargeTo(principal);
    charges.add(charge);
    long held = 0;
    while (charge.hasRoom()) {
      charge.set(++held);
    }
    return held;
  }
}
