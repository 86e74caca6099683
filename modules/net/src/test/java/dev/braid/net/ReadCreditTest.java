package dev.braid.net;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.protocol.Limits;
import dev.braid.protocol.port.BufferLimits;
import org.junit.jupiter.api.Test;

/** How much a front reads while the node's loop handles nothing. */
class ReadCreditTest {
  private final PrincipalQueues<ClientTurn> reads = new PrincipalQueues<>(ClientTurn::read);
  private final BufferLimits limits = new BufferLimits();
  private final ReadCredit credit = new ReadCredit(reads, limits, 4);

  @Test
  void evenEmptyFramesUseUpAPrincipalsCredit() {
    assertThat(framesRead("flood", 0)).isBetween(1_000, 5_000);
  }

  @Test
  void relaysLeaveCreditForTheirPrincipalsOtherClients() {
    assertThat(framesRead("busy", true, 16 << 10)).isEqualTo(16);
    assertThat(framesRead("busy", false, 16 << 10)).isEqualTo(16);
  }

  @Test
  void floodsThatCrowdAFrontShutNobodyOut() {
    int frames = 0;
    for (int i = 0; i < 100; i++) {
      frames += framesRead("flood " + i, 16 << 10);
    }
    assertThat(frames).isLessThan(100 + 64);
    assertThat(framesRead("honest", 100)).isOne();
  }

  @Test
  void manyPrincipalsLargeFramesAreBoundedToo() {
    int frames = 0;
    for (int i = 0; i < 100; i++) {
      frames += framesRead("flood " + i, 1 << 20);
    }
    assertThat(frames).isEqualTo(8);
  }

  @Test
  void onAFullHeapOnePrincipalStillLeavesRoom() {
    limits.setScale(0);
    assertThat(framesRead("flood", Limits.REQUEST_BYTES)).isOne();
    assertThat(framesRead("honest", 100)).isOne();
  }

  /** From a socket that always has another. */
  private int framesRead(String principal, int bytes) {
    return framesRead(principal, false, bytes);
  }

  private int framesRead(String principal, boolean isRelay, int bytes) {
    ReadCredit.Account account = credit.accountOf(principal, isRelay);
    var socket =
        new ClientTurn() {
          int frames;

          @Override
          public void read() {
            frames++;
            account.charge(new byte[bytes]);
            reads.of(principal).line(isRelay).add(this, false);
          }

          @Override
          public long queuedAt() {
            return 0;
          }
        };
    reads.of(principal).line(isRelay).add(socket, false);
    reads.reopen();
    reads.serveFor(Long.MAX_VALUE);
    return socket.frames;
  }
}
