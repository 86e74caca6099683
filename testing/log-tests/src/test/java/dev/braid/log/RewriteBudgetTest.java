package dev.braid.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.log.store.RewriteBudget;
import org.junit.jupiter.api.Test;

/** Two loops borrow from one disk. */
class RewriteBudgetTest {
  private static final DiskSpace SPACE = new DiskSpace(800, 0);

  private final RewriteBudget one = new RewriteBudget();
  private final RewriteBudget other = one.forAnotherLoop();

  @Test
  void ofTwoThatEachFoundThemselvesAloneOnlyOneBorrows() {
    assertThat(one.availableBytes(SPACE)).isEqualTo(700);
    assertThat(other.availableBytes(SPACE)).isEqualTo(700);

    assertThat(one.borrow(null, 700)).isPresent();

    assertThat(other.borrow(null, 700)).isEmpty();
  }

  @Test
  void aLoanCountsOnTheOtherLoopUntilItIsRepaid() {
    RewriteBudget.Loan loan = one.borrow(null, 50).orElseThrow();
    assertThat(other.availableBytes(SPACE)).isEqualTo(150);

    loan.repay();
    loan.repay();

    assertThat(other.availableBytes(SPACE)).isEqualTo(700);
    assertThat(other.borrow(null, 700)).isPresent();
  }
}
