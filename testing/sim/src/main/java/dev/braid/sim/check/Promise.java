package dev.braid.sim.check;

import dev.braid.sim.world.Violation;
import java.util.function.Supplier;

/** The invariants of the whole system, by the names that a failure prints. */
public enum Promise {
  /** Promise 1: what is acknowledged or delivered has been synced on a majority. */
  SYNCED,
  /** Promise 1: what is acknowledged reaches every group. */
  SAVED,
  /** Promise 1: nothing is deleted before its retention has passed, in true time. */
  RETAINED,
  /** Promise 1: every replica keeps, or gets back, its copy of all that its log retains. */
  COPIED,
  /** Promise 2: a sub-key's first deliveries follow send and acknowledgement order. */
  ORDERED,
  /** Promise 2: nothing is stored after a gap, and a replay skips nothing. */
  NO_GAPS,
  /** Promise 2: unless a worker has failed, no sub-key is in two handler calls at once. */
  ONE_CALL,
  /** Promise 3. */
  PARENTS_FIRST,
  /** Promise 4: one message, one place. */
  ONCE,
  /** Promise 5: a send that failed as "not written" is never stored. */
  NOT_WRITTEN,
  /** Promise 5: while its log has a majority, a write is acknowledged within 5 s. */
  BRIEF,
  /** Promise 7. */
  OWNED,
  /** Promise 8: under steady traffic, nothing grows with age. */
  BOUNDED,
  /** No node joins a cluster that is not its own. */
  FENCED,
  /** Messages leave a disk's reserve alone, but for those in flight. */
  RESERVE,
  /** What is delivered is what was sent. */
  INTACT,
  /** No worker handles a message while another of its group holds a lease on it. */
  LEASED,
  /** Neither a broken worker nor an outage of the database dead-letters a message. */
  ONLY_POISON,

  /** Once faults stop, everything is answered and delivered, lanes merge back and logs heal. */
  RECOVERS;

  public void require(boolean holds, Supplier<String> evidence) {
    if (!holds) {
      Violation.unless(false, name(), evidence);
    }
  }
}
