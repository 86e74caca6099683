package dev.braid.gateway.kafka;

import static java.util.Objects.requireNonNull;

import dev.braid.api.Message;
import dev.braid.api.MessageId;
import dev.braid.api.ProducerOptions;
import dev.braid.api.SendException;
import dev.braid.client.core.producer.NamedProducerCore;
import dev.braid.client.core.producer.NumberedSend;
import dev.braid.client.core.producer.ProducerCore;
import dev.braid.client.core.producer.Send;
import dev.braid.gateway.Caller;
import dev.braid.protocol.model.Records;
import dev.braid.protocol.port.Clock;
import dev.braid.protocol.port.Loop;
import dev.braid.protocol.wire.Problem;
import dev.braid.protocol.wire.Reply;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.function.Consumer;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * Stores one connection's batches for one topic, in order.
 *
 * <p>A trusted client's idempotent batches go through a named producer, so that a retry at any node
 * finds its first copy. All others go through an ordinary producer, and every retry is stored.
 *
 * <p>Invariant: a record is acknowledged only if it has just been stored, or a log has matched its
 * fingerprint, or it has been read back. A log that says only "this number has been passed" is not
 * believed, since that rests on the client never skipping or reusing a number. If such a record is
 * not found, it is stored again, under a new ID, but only while its client can still be waiting for
 * it. A client that has given up on it may have stored later records through another node.
 */
final class TopicWriter {
  /** Exactly one is called, unless the connection closes first. */
  interface Listener {
    void onStored();

    void onRejected(Rejection rejection);
  }

  /** For how long a retry is recognised. Longer than the clients' default delivery timeouts. */
  static final long MEMORY_MILLIS = 10 * 60_000;

  /** The connection is then closed, and the client sends again. */
  private static final long DEADLINE_NANOS = 60 * Clock.SECOND;

  /** For the connection on which a producer asks for its topic's map. */
  private static final int LOOKUP_BYTES = 32 << 10;

  private static final int DIRECT_CONNECTIONS = ProducerOptions.DEFAULT.directConnections();

  private final KafkaConnection connection;
  private final PortThread thread;
  private final PortThread.Tenant tenant;
  private final Loop loop;
  private final String topic;
  private final boolean trusted;

  /** Batches that need another producer than those in flight, and so wait for them to end. */
  private final Queue<Write> waiting = new ArrayDeque<>();

  private final Queue<Write> inFlight = new ArrayDeque<>();

  /** The client's producer in its latest batch, and the sequence that is due from it. */
  private @Nullable ProducerEpoch latestProducer;

  private int dueSequence;

  /** Each is null until it is needed. */
  private @Nullable Named named;

  private @Nullable Ordinary ordinary;

  /** Once set, it answers every batch: none may be stored ahead of one that failed. */
  private @Nullable Rejection failure;

  private boolean closed;

  TopicWriter(KafkaConnection connection, PortThread thread, String topic, boolean trusted) {
    this.connection = connection;
    this.thread = thread;
    this.tenant = thread.tenantOf(connection.caller());
    this.loop = thread.host.loop();
    this.topic = topic;
    this.trusted = trusted;
  }

  /**
   * @param timeoutNanos how long the client will wait for the answer
   */
  void write(Batch batch, long timeoutNanos, Listener listener) {
    ProducerEpoch producer = trusted ? batch.producer() : null;
    Rejection rejection = producer == null ? batch.rejection() : checkSequence(producer, batch);
    rejection = failure != null ? failure : rejection;
    if (rejection != null) {
      listener.onRejected(rejection);
    } else {
      waiting.add(new Write(producer, batch, timeoutNanos, listener));
      advance();
    }
  }

  /**
   * As in Kafka, the batches behind a rejected one are refused too. The client renumbers them, and
   * would otherwise have them stored twice. A new epoch must begin at 0, since the Java client may
   * send a fresh batch ahead of the renumbered ones. A connection may begin anywhere.
   */
  private @Nullable Rejection checkSequence(ProducerEpoch producer, Batch batch) {
    int sequence = batch.baseSequence();
    int due = producer.equals(latestProducer) ? dueSequence : 0;
    if (latestProducer != null && sequence > due) {
      return new Rejection(Errors.OUT_OF_ORDER_SEQUENCE_NUMBER, "expected " + due);
    }
    latestProducer = producer;
    dueSequence = sequence;
    if (sequence >= ProducerEpoch.MAX_SEQUENCE - batch.records().size()) {
      return new Rejection(Errors.UNKNOWN_PRODUCER_ID, "the producer needs a new epoch");
    }
    dueSequence += batch.records().size();
    return batch.rejection();
  }

  /** Never called from within a producer's callback, since it may stop that producer. */
  private void advance() {
    while (!inFlight.isEmpty() && inFlight.element().unsettled == 0) {
      inFlight.remove().listener.onStored();
    }
    while (!waiting.isEmpty() && (inFlight.isEmpty() || canFollow(waiting.element()))) {
      Write write = waiting.remove();
      if (write.producer != null && (named == null || !named.accepts(write))) {
        stopNamed();
        named = new Named(write.producer);
      }
      inFlight.add(write);
      write.send();
    }
  }

  private boolean canFollow(Write write) {
    return write.producer == null
        ? inFlight.element().producer == null
        : inFlight.element().producer != null && requireNonNull(named).accepts(write);
  }

  /** A producer's first lookup outlives a closed connection, so it is charged until it ends. */
  private Consumer<Optional<Problem>> chargeForLookup() {
    tenant.memory().charge(LOOKUP_BYTES);
    return problem -> {
      tenant.memory().release(LOOKUP_BYTES);
      problem.ifPresent(it -> fail(problem, it.message()));
    };
  }

  private void fail(Optional<Problem> problem, String reason) {
    if (closed) {
      return;
    }
    Rejection rejection = problem.flatMap(Rejection::of).orElse(null);
    failure = rejection;
    if (rejection == null) {
      connection.close("a write failed: " + reason);
    } else {
      inFlight.forEach(write -> write.listener.onRejected(rejection));
      waiting.forEach(write -> write.listener.onRejected(rejection));
      close();
      connection.closeSoon(reason);
    }
  }

  void close() {
    closed = true;
    waiting.clear();
    inFlight.clear();
    stopNamed();
    if (ordinary != null) {
      ordinary.core.stop("the client has gone");
    }
  }

  private void stopNamed() {
    if (named != null) {
      named.core.stop("the client has gone");
    }
  }

  /** One batch on its way. */
  private final class Write {
    /** Null if its sequence numbers are not used. */
    final @Nullable ProducerEpoch producer;

    final int baseSequence;
    final long timeoutNanos;
    final long receivedAt = loop.nanos();
    final Listener listener;
    List<Batch.Entry> unsent;
    int unsettled;

    Write(@Nullable ProducerEpoch producer, Batch batch, long timeoutNanos, Listener listener) {
      this.producer = producer;
      this.baseSequence = batch.baseSequence();
      this.timeoutNanos = timeoutNanos;
      this.listener = listener;
      this.unsent = batch.records();
      this.unsettled = unsent.size();
    }

    void send() {
      for (int i = 0; i < unsent.size(); i++) {
        if (producer == null) {
          store(unsent.get(i).message(), loop.nanos() + DEADLINE_NANOS);
        } else {
          requireNonNull(named).send(this, baseSequence + i, unsent.get(i));
        }
      }
      unsent = List.of();
    }

    void storeAgain(Message message) {
      long deadline = receivedAt + Math.min(timeoutNanos, DEADLINE_NANOS);
      if (loop.nanos() < deadline) {
        store(message, deadline);
      } else {
        fail(Optional.empty(), "its request has timed out");
      }
    }

    private void store(Message message, long deadline) {
      if (!closed) {
        ordinary = ordinary == null ? new Ordinary() : ordinary;
        ordinary.send(this, message, deadline);
      }
    }

    void settleOne() {
      if (--unsettled == 0) {
        loop.execute(TopicWriter.this::advance);
      }
    }
  }

  /** A producer with a fresh ID, whose every send is stored. */
  private final class Ordinary {
    final Caller.Identity identity = connection.caller().newIdentity();
    final ProducerCore core =
        new ProducerCore(thread.host, identity.bootstrap(), topic, DIRECT_CONNECTIONS);
    long counter;
    boolean failed;

    Ordinary() {
      core.start(tenant.maps(), DEADLINE_NANOS, chargeForLookup());
    }

    void send(Write write, Message message, long deadline) {
      byte[] record = Records.encode(new MessageId(identity.id(), counter++), message);
      core.send(
          new Send(record, deadline) {
            @Override
            protected void saved() {
              write.settleOne();
            }

            @Override
            protected void failed(String reason) {
              onFailed(reason);
            }
          });
    }

    void onFailed(String reason) {
      if (!failed) {
        failed = true;
        loop.execute(() -> fail(core.rejection(), reason));
      }
    }
  }

  /** The producer that stands for one producer ID and epoch of the client's, at every node. */
  private final class Named {
    final ProducerEpoch producer;
    final long id;
    final NamedProducerCore core;
    final List<Numbered> failed = new ArrayList<>();
    boolean conflicted;
    int nextSequence;

    Named(ProducerEpoch producer) {
      Caller.Identity identity = connection.caller().namedProducer(topic, producer.name());
      this.producer = producer;
      this.id = identity.id();
      this.core =
          new NamedProducerCore(
              thread.host, identity.bootstrap(), topic, DIRECT_CONNECTIONS, MEMORY_MILLIS);
      core.start(tenant.maps(), DEADLINE_NANOS, chargeForLookup());
    }

    boolean accepts(Write write) {
      return !conflicted && producer.equals(write.producer) && write.baseSequence >= nextSequence;
    }

    void send(Write write, int sequence, Batch.Entry entry) {
      nextSequence = sequence + 1;
      long number = producer.number(sequence, entry.checksum());
      core.send(new Numbered(this, write, new MessageId(id, number), entry.message()));
    }

    void onFailed(Numbered send, SendException cause) {
      conflicted |= cause.outcome() == SendException.Outcome.CONFLICT;
      failed.add(send);
      if (failed.size() == 1) {
        loop.execute(() -> onStopped(requireNonNull(cause.getMessage())));
      }
    }

    /** After a conflict, each of the sends that it stopped may or may not be stored. */
    void onStopped(String reason) {
      if (conflicted) {
        failed.forEach(Numbered::verify);
        failed.clear();
      } else {
        fail(core.rejection(), reason);
      }
    }
  }

  private final class Numbered extends NumberedSend implements RecordFinder.Doubt {
    final Named producer;
    final Write write;

    Numbered(Named producer, Write write, MessageId id, Message message) {
      super(id, message, loop.nanos() + DEADLINE_NANOS);
      this.producer = producer;
      this.write = write;
    }

    @Override
    protected void onSaved(Reply.NamedSaved acknowledgement) {
      switch (acknowledgement.outcome()) {
        case STORED, DUPLICATE -> write.settleOne();
        case UNVERIFIED_DUPLICATE -> verify();
      }
    }

    @Override
    protected void onFailed(SendException cause) {
      producer.onFailed(this, cause);
    }

    void verify() {
      tenant.finder().find(topic, this, write.timeoutNanos);
    }

    @Override
    public boolean isAbandoned() {
      return closed;
    }

    @Override
    public void onFound() {
      write.settleOne();
    }

    @Override
    public void onNotFound() {
      write.storeAgain(message());
    }
  }
}
