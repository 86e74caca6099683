package dev.braid.protocol.port;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class MemoryBudgetTest {
  private static final int PAGE = 64 << 10;

  private final MemoryBudget budget = new MemoryBudget(MemoryBudget.DEFAULT_BYTES);

  @Test
  void greedyPrincipalsStayWithinTheBudgetAndLeaveRoomForAnother() {
    for (boolean grew = true; grew; ) {
      grew = false;
      for (int i = 0; i < 20; i++) {
        grew |= budget.account("greedy-" + i).tryCharge(PAGE);
      }
    }
    long held = budget.accounts().stream().mapToLong(MemoryAccount::heldBytes).sum();
    assertThat(held).isBetween(budget.bufferBytes() / 10 * 9, budget.bufferBytes());
    assertThat(budget.account("greedy-0").hasRoomFor(PAGE)).isFalse();
    assertThat(budget.account("modest").hasRoomFor(1 << 20)).isTrue();
  }

  @Test
  void whatOneViewChargesAnotherMayRelease() {
    MemoryAccount loop = budget.account("a");
    MemoryAccount io = loop.newView();
    int frames = 0;
    for (; io.hasRoom(); frames++) {
      io.charge(100);
    }
    assertThat(loop.hasRoomFor(PAGE)).isFalse();
    for (; frames > 0; frames--) {
      loop.release(100);
    }
    assertThat(io.heldBytes()).isLessThan(PAGE);
  }
}
