package dev.braid.gateway.kafka;

import dev.braid.client.core.Call;
import dev.braid.protocol.wire.Operation;
import dev.braid.protocol.wire.Problem;
import dev.braid.protocol.wire.Result;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Holds one thread's answers to ApiVersions until this node has reached a majority of the
 * controller.
 *
 * <p>Without that it can serve none of them. If it answered ApiVersions, librdkafka would count it
 * as up, and would ask no other node for metadata.
 */
final class QuorumCheck {
  /** Only a majority can say that it does not exist. */
  private static final String NO_TOPIC = "";

  private final PortThread thread;
  private final Set<KafkaConnection> waiting = new LinkedHashSet<>();
  private boolean asking;

  QuorumCheck(PortThread thread) {
    this.thread = thread;
  }

  /** Connections that come together share one question. */
  void add(KafkaConnection connection) {
    waiting.add(connection);
    if (!asking) {
      asking = true;
      Call.start(
          thread.host,
          thread.gateway.nodeBootstrap(),
          new Operation.FetchMap(NO_TOPIC),
          TopicLookup.TIMEOUT_NANOS,
          this::onResult);
    }
  }

  void remove(KafkaConnection connection) {
    waiting.remove(connection);
  }

  private void onResult(Result result) {
    List<KafkaConnection> answered = List.copyOf(waiting);
    waiting.clear();
    asking = false;
    for (KafkaConnection connection : answered) {
      if (Result.problemOf(result).code() == Problem.Code.UNKNOWN_TOPIC) {
        connection.onQuorum();
      } else {
        connection.refuse("this node cannot reach the controller");
      }
    }
  }
}
