package dev.braid.broker.group;

import java.util.ArrayDeque;

/** The pages of one slice that its worker has yet to handle, against how much it will hold. */
final class Credit {
  /** What even an empty page counts for, so that their number is bounded too. */
  private static final int PAGE_OVERHEAD_BYTES = 256;

  private static final class Debt {
    long to;
    int bytes;
  }

  private final ArrayDeque<Debt> debts = new ArrayDeque<>();
  private long owedBytes;
  private int limitBytes = 1;

  void setLimit(int bytes) {
    limitBytes = bytes;
  }

  int limitBytes() {
    return limitBytes;
  }

  /** 1 or more when there is none left. */
  double used() {
    return (double) owedBytes / limitBytes;
  }

  void spend(long to, int bytes) {
    debts.add(new Debt());
    set(debts.getLast(), to, bytes);
  }

  /** Replaces what was guessed of a page before it was read. */
  void correct(long guessedTo, long to, int bytes) {
    debts.stream().filter(it -> it.to == guessedTo).forEach(it -> set(it, to, bytes));
  }

  private void set(Debt debt, long to, int bytes) {
    owedBytes += bytes + PAGE_OVERHEAD_BYTES - debt.bytes;
    debt.to = to;
    debt.bytes = bytes + PAGE_OVERHEAD_BYTES;
  }

  void repayUpTo(long offset) {
    while (!debts.isEmpty() && debts.getFirst().to <= offset) {
      owedBytes -= debts.removeFirst().bytes;
    }
  }

  void repayBeyond(long offset) {
    while (!debts.isEmpty() && debts.getLast().to > offset) {
      owedBytes -= debts.removeLast().bytes;
    }
  }
}
