package dev.braid.gateway;

import dev.braid.client.ProducerOptions;
import dev.braid.client.core.Call;
import dev.braid.client.core.Contact;
import dev.braid.client.core.producer.NamedProducerCore;
import dev.braid.client.core.producer.NumberedSend;
import dev.braid.client.core.producer.ProducerBudget;
import dev.braid.client.core.producer.ProducerCore;
import dev.braid.net.FailStop;
import dev.braid.protocol.model.Identities;
import dev.braid.protocol.port.Host;
import dev.braid.protocol.wire.Numbering;
import dev.braid.protocol.wire.Operation;
import dev.braid.protocol.wire.Problem;
import dev.braid.protocol.wire.Request;
import dev.braid.protocol.wire.Result;
import java.util.Optional;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One copy of a caller's named producer: the same producer as any other of that principal, topic
 * and name. It is used only on its gateway thread, and its first failed send stops it.
 */
public final class GatewayProducer {
  private static final Logger LOG = LoggerFactory.getLogger(GatewayProducer.class);

  private final FailStop guard;
  private final Contact contact;
  private final String topic;
  private final String name;
  private final boolean isSession;
  private final ProducerCore router;
  private final NamedProducerCore core;
  private long id;
  private boolean answered;

  /**
   * @param memoryMillis for how long after a send the lanes recognise a replay of it
   */
  public GatewayProducer(Host host, Caller caller, String topic, String name, long memoryMillis) {
    this.guard = new FailStop(host, () -> host.loop().execute(this::onBroken));
    this.contact = caller.bootstrap();
    this.topic = topic;
    this.name = name;
    this.isSession = memoryMillis < Numbering.MAX_MEMORY_MILLIS;
    this.id = Identities.ofNamedProducer(caller.principal(), topic, name);
    this.router =
        new ProducerCore(
            guard.host(),
            contact.withProof(new Request.Claim(topic, name)),
            topic,
            new ProducerBudget(ProducerOptions.DEFAULT.directConnections()));
    this.core = new NamedProducerCore(router, Identities.ownerOf(caller.principal()), memoryMillis);
  }

  /** 0 until it has started. */
  public int topicId() {
    return router.topicId();
  }

  /** That of the topic's settings, once it has started. */
  public String subKeyHeader() {
    return router.subKeyHeader();
  }

  /**
   * What its sends must be made with. Unless it is a session's, an alias changes it at the start.
   */
  public long id() {
    return id;
  }

  /**
   * Checks that the caller may produce to the topic, and fetches the topic's map. It calls back
   * exactly once, even if it is stopped meanwhile. A problem stops it.
   */
  public void start(long timeoutNanos, Consumer<Optional<Problem>> done) {
    Call.start(
        guard.host(),
        contact,
        new Operation.IdentifyProducer(topic),
        timeoutNanos,
        result -> {
          if (result instanceof Result.Failed failed) {
            answer(Optional.of(failed.problem()), done);
          } else {
            if (!isSession && result instanceof Result.Principal(String holder)) {
              id = Identities.ofNamedProducer(holder, topic, name);
              core.setOwner(Identities.ownerOf(holder));
            }
            router.start(timeoutNanos, problem -> answer(problem, done));
          }
        });
  }

  private void answer(Optional<Problem> problem, Consumer<Optional<Problem>> done) {
    if (!answered) {
      answered = true;
      problem.ifPresent(it -> stop(it.message()));
      done.accept(problem);
    }
  }

  /** Numbers must rise. See {@link NamedProducerCore#send}. */
  public void send(NumberedSend send) {
    if (guard.failure() != null) {
      stop("the gateway failed");
    }
    guard.failOnError(() -> core.send(send));
  }

  /** See {@link NamedProducerCore#setAside}. */
  public void setAside(Consumer<String> onStopped) {
    guard.failOnError(() -> core.setAside(onStopped));
  }

  /** See {@link NamedProducerCore#quotaRefusals}. */
  public long quotaRefusals() {
    return core.quotaRefusals();
  }

  /** Fails whatever is unanswered, and every later send. */
  public void stop(String reason) {
    core.stop(reason);
  }

  private void onBroken() {
    LOG.error("a gateway's producer failed", guard.failure());
    stop("the gateway failed");
  }
}
