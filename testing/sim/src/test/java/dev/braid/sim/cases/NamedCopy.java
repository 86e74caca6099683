package dev.braid.sim.cases;

import static dev.braid.protocol.port.Clock.SECOND;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.braid.client.SendException;
import dev.braid.client.core.Contact;
import dev.braid.client.core.producer.NamedProducerCore;
import dev.braid.client.core.producer.NumberedSend;
import dev.braid.client.core.producer.ProducerBudget;
import dev.braid.client.core.producer.ProducerCore;
import dev.braid.protocol.model.Identities;
import dev.braid.protocol.model.Message;
import dev.braid.protocol.port.Host;
import dev.braid.protocol.wire.NumberOutcome;
import dev.braid.protocol.wire.Numbering;
import dev.braid.protocol.wire.Request;
import dev.braid.sim.cluster.SimCluster;
import dev.braid.sim.world.Machine;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongFunction;
import java.util.stream.LongStream;

/** One run of an application with a named producer. It has its map when the constructor returns. */
final class NamedCopy {
  private final SimCluster cluster;
  final Machine machine;
  private final Host host;
  private final NamedProducerCore core;

  /** A forger would find a name whose ID is another's. */
  long id;

  /** The last failure's, if any. */
  String complaint;

  boolean isReplaying;
  long deadlineNanos = 10 * SECOND;

  NamedCopy(SimCluster cluster, String principal, String topic, String name) {
    this(cluster, principal, topic, name, Numbering.MAX_MEMORY_MILLIS);
  }

  NamedCopy(SimCluster cluster, String principal, String topic, String name, long memoryMillis) {
    this(cluster, principal, principal, topic, name, memoryMillis, 32);
  }

  /**
   * @param holder whose names the principal has
   * @param connections to so many nodes, which relay to the rest
   */
  NamedCopy(
      SimCluster cluster,
      String principal,
      String holder,
      String topic,
      String name,
      long memoryMillis,
      int connections) {
    this.cluster = cluster;
    this.machine = cluster.client("c" + cluster.clients().size());
    if (!principal.isEmpty()) {
      machine.certify(principal);
    }
    this.host = machine.boot();
    var seeds =
        new Contact(cluster.nodes().stream().map(it -> it.machine().address()).toList(), "")
            .withProof(new Request.Claim(topic, name));
    var router = new ProducerCore(host, seeds, topic, new ProducerBudget(connections));
    this.id = Identities.ofNamedProducer(holder, topic, name);
    this.core = new NamedProducerCore(router, Identities.ownerOf(holder), memoryMillis);
    List<Object> started = new ArrayList<>();
    host.loop().execute(() -> router.start(10 * SECOND, started::add));
    cluster.await("it has its map", () -> !started.isEmpty());
  }

  static Message message(String subKey, String value) {
    return Message.of("merchant-" + subKey, subKey, value.getBytes(UTF_8));
  }

  static List<Long> range(long from, long to) {
    return LongStream.range(from, to).boxed().toList();
  }

  void setAside() {
    host.loop().execute(() -> core.setAside(reason -> complaint = reason));
  }

  List<Object> sendRows(long from, long to) {
    return send(from, to, number -> message("o" + number, "" + number));
  }

  /** Returns the outcome of each send's acknowledgement or failure. */
  List<Object> send(long from, long to, LongFunction<Message> rows) {
    Map<Long, Object> outcomes = begin(from, to, rows);
    cluster.await("all are answered", () -> outcomes.size() == to - from);
    return List.copyOf(outcomes.values());
  }

  /** The outcomes are added as they come. */
  Map<Long, Object> begin(long from, long to, LongFunction<Message> rows) {
    Map<Long, Object> outcomes = new TreeMap<>();
    for (long number : range(from, to)) {
      NumberedSend send =
          new NumberedSend(id, number, rows.apply(number), host.loop().nanos() + deadlineNanos) {
            @Override
            protected boolean takesUnproved() {
              return isReplaying;
            }

            @Override
            protected void onSaved(NumberOutcome outcome) {
              outcomes.put(number, outcome);
            }

            @Override
            protected void onFailed(boolean isConflict, String reason) {
              outcomes.put(
                  number,
                  isConflict ? SendException.Outcome.NOT_WRITTEN : SendException.Outcome.UNKNOWN);
              complaint = reason;
            }
          };
      host.loop().execute(() -> core.send(send));
    }
    return outcomes;
  }
}
