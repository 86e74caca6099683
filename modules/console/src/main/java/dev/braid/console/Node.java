package dev.braid.console;

import dev.braid.client.Admin;
import dev.braid.console.metrics.Vitals;
import java.util.concurrent.CompletableFuture;
import javax.net.ssl.SSLSession;

/** The node that serves a console. Its futures complete once the broker's loop gets to them. */
public interface Node {
  /** What a request shows of who sent it. Either part may be null. */
  record Caller(SSLSession session, String authorization) {
    @Override
    public String toString() {
      return "a caller"; // The token must never reach a log.
    }
  }

  enum Admission {
    ALLOWED,
    UNKNOWN,
    FORBIDDEN
  }

  Admission mayObserve(Caller caller);

  Admission mayRead(Caller caller, String topic);

  /** For the audit log: the caller has been told that it may not do this. */
  default void onRefused(Caller caller, String deed) {}

  CompletableFuture<Boolean> isReady();

  CompletableFuture<Vitals> vitals();

  /** A client of the cluster, with the node's own rights: judge the caller first. */
  Admin admin();
}
