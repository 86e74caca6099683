package dev.braid.net;

import dev.braid.protocol.Limits;
import dev.braid.protocol.port.BufferLimits;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Bounds the frames that one front has read, and that the node's loop has yet to handle. A
 * principal that is out of credit has no turns on the front, so its bytes stay in the kernel. Each
 * limit may be passed by one frame.
 */
final class ReadCredit {
  /** Several of the node's turns of a fat producer's sends. */
  private static final long PRINCIPAL_BYTES = 256 << 10;

  /** Past this, only a principal with nothing waiting is read. So floods shut nobody out. */
  private static final long CROWDED_BYTES = 1 << 20;

  /** For all fronts together. Past its part of this, a front reads nothing. */
  private static final long NODE_BYTES = 32 << 20;

  /** However little heap is left, one principal cannot take it all. */
  private static final long LEAST_BYTES = 2L * Limits.REQUEST_BYTES;

  /** What a frame takes beside its bytes, so that empty ones count too. */
  private static final int FRAME_OVERHEAD_BYTES = 64;

  /** One principal's clients', or its relays', which could otherwise take all of the credit. */
  final class Account {
    /** The front's. */
    private long owedBytes;

    /** The node's: what it has handled, and has yet to tell the front of. */
    private long handledBytes;

    /** On the front. */
    void charge(byte[] frame) {
      owe(frame.length + FRAME_OVERHEAD_BYTES);
    }

    /** On the node's loop. */
    void onHandled(byte[] frame) {
      if (handledBytes == 0) {
        toRepay.add(this);
      }
      handledBytes += frame.length + FRAME_OVERHEAD_BYTES;
    }

    private void owe(long bytes) {
      owedBytes += bytes;
      totalBytes += bytes;
    }

    private boolean hasCredit() {
      return owedBytes == 0
          ? totalBytes < Math.max(LEAST_BYTES, limits.of(NODE_BYTES) / fronts)
          : owedBytes < PRINCIPAL_BYTES && totalBytes <= limits.of(CROWDED_BYTES);
    }
  }

  private record Repayment(ReadCredit credit, Account account, long bytes) implements Runnable {
    @Override
    public void run() {
      account.owe(-bytes);
      credit.reads.reopen();
    }
  }

  private final PrincipalQueues<ClientTurn> reads;
  private final BufferLimits limits;
  private final int fronts;

  /** The front's. Bounded by the names that the access rules have had. */
  private final Map<PrincipalQueues<ClientTurn>.Line, Account> accounts = new HashMap<>();

  private long totalBytes;

  /** The node's. */
  private final List<Account> toRepay = new ArrayList<>();

  /** For one of so many fronts, which reads in the order of those queues. */
  ReadCredit(PrincipalQueues<ClientTurn> reads, BufferLimits limits, int fronts) {
    this.reads = reads;
    this.limits = limits;
    this.fronts = fronts;
  }

  /** On the front, before any socket of that principal is read. */
  Account accountOf(String principal, boolean ofRelays) {
    return accounts.computeIfAbsent(reads.of(principal).line(ofRelays), this::open);
  }

  private Account open(PrincipalQueues<ClientTurn>.Line line) {
    Account account = new Account();
    line.isOpen = account::hasCredit;
    return account;
  }

  /** On the node's loop: gives back the credit for all that it has handled. */
  void repayThrough(Mailbox toFront) {
    for (Account account : toRepay) {
      toFront.add(new Repayment(this, account, account.handledBytes));
      account.handledBytes = 0;
    }
    toRepay.clear();
  }
}
