package dev.braid.client;

import java.util.Deque;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentLinkedDeque;

/**
 * Something that happens once, of which callers get futures that cannot change it. It must keep
 * those in order to complete them. So that polling does not leak, once it keeps many it hands out
 * the latest again, unless something waits for that one.
 */
final class Milestone {
  private static final int MOST_UNSHARED = 1_024;

  private final CompletableFuture<Void> outcome;

  /** Not dependents of the outcome, which forgets one that it had no memory to complete. */
  private final Deque<CompletableFuture<Void>> copies = new ConcurrentLinkedDeque<>();

  Milestone(CompletableFuture<Void> outcome) {
    this.outcome = outcome;
    var unused = outcome.whenComplete((nothing, failure) -> completeCopies());
  }

  CompletableFuture<Void> future() {
    CompletableFuture<Void> copy = outcome.isDone() ? null : unfinishedCopy();
    return outcome.isDone() ? outcome.copy() : copy; // It may have been added too late.
  }

  private synchronized CompletableFuture<Void> unfinishedCopy() {
    copies.removeIf(CompletableFuture::isDone);
    if (copies.size() < MOST_UNSHARED || copies.getLast().getNumberOfDependents() > 0) {
      copies.add(new CompletableFuture<>());
    }
    return copies.getLast();
  }

  /** Once the outcome is known. It may be repeated, if the heap was full. */
  void completeCopies() {
    for (CompletableFuture<Void> copy : copies) {
      try {
        copy.complete(outcome.join());
      } catch (CompletionException | CancellationException failure) {
        copy.completeExceptionally(failure);
      }
    }
  }
}
