package dev.braid.console;

import dev.braid.client.ClusterAdmin;
import dev.braid.console.metrics.NodeSample;
import java.util.concurrent.CompletableFuture;
import javax.net.ssl.SSLSession;
import org.jspecify.annotations.Nullable;

/** The node that serves a console. Its futures complete once the broker's loop gets to them. */
public interface Node {
  /** What a request shows of who sent it. Either part may be null. */
  record Caller(@Nullable SSLSession session, @Nullable String authorization) {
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

  CompletableFuture<Boolean> isReady();

  CompletableFuture<NodeSample> vitals();

  /** A client of the cluster, with the node's own rights: judge the caller first. */
  ClusterAdmin admin();
}
