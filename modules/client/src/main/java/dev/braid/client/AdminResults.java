package dev.braid.client;

import dev.braid.protocol.wire.Problem;
import dev.braid.protocol.wire.Result;
import java.util.concurrent.CompletableFuture;

/** Waits for an admin's operation, and turns its failure into an exception. */
final class AdminResults {
  private AdminResults() {}

  static Result await(CompletableFuture<Result> result) {
    if (!Waits.await(result, Long.MAX_VALUE) && result.cancel(false)) {
      throw interrupted("interrupted, and the operation may have been carried out");
    }
    return result.join();
  }

  static BraidException interrupted(String message) {
    return new BraidException(new Problem(Problem.Code.UNAVAILABLE, message));
  }

  static <T extends Result> T expect(Result result, Class<T> type) {
    if (!type.isInstance(result)) {
      throw new BraidException(Result.problemOf(result));
    }
    return type.cast(result);
  }
}
