package dev.braid.broker.replica;

import dev.braid.broker.cluster.LogContext;
import dev.braid.broker.load.Surges;
import dev.braid.log.LogMessage;
import dev.braid.log.ReplicaContext;
import dev.braid.log.replica.Replica;
import dev.braid.protocol.model.KeyPast;
import dev.braid.protocol.port.Clock;
import java.util.List;

/**
 * A replica's copy of its leader's {@link Surges}. Without one, a new leader would take a sale that
 * is under way for usual, and a large key for a sale.
 */
final class SharedPasts {
  /** A leader that saves nothing tells nothing, so an older copy is of traffic that has ended. */
  private static final long KEPT_NANOS = 60 * Clock.SECOND;

  private final LogContext node;
  private final ReplicaContext context;
  private List<KeyPast> pasts = List.of();
  private long heardAt;

  SharedPasts(LogContext node, ReplicaContext context) {
    this.node = node;
    this.context = context;
  }

  /** The leader has saved some messages. */
  void tell(Surges surges, Replica replica) {
    List<KeyPast> news = surges.takeNews();
    if (!news.isEmpty() && node.format().get() >= LogMessage.Pasts.FORMAT) {
      var message = new LogMessage.Pasts(news);
      hear(message);
      replica.voters().stream()
          .filter(it -> !it.equals(context.self()))
          .forEach(it -> context.send(it, message));
    }
  }

  void hear(LogMessage.Pasts message) {
    pasts = message.keys();
    heardAt = node.nanos();
  }

  List<KeyPast> latest() {
    return node.nanos() - heardAt < KEPT_NANOS ? pasts : List.of();
  }
}
