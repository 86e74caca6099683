package dev.braid.console;

import dev.braid.client.Admin;
import dev.braid.console.metrics.Vitals;
import java.util.concurrent.CompletableFuture;

/** The node that serves a console. Its futures complete once the broker's loop gets to them. */
public interface Node {
  CompletableFuture<Boolean> isReady();

  CompletableFuture<Vitals> vitals();

  /** A client of this node's cluster. */
  Admin admin();
}
