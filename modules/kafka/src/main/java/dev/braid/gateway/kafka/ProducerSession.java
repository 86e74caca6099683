package dev.braid.gateway.kafka;

import dev.braid.gateway.kafka.KafkaConnection.Response;
import dev.braid.protocol.port.Clock;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Queue;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.InitProducerIdResponseData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceRequestData.PartitionProduceData;
import org.apache.kafka.common.message.ProduceRequestData.TopicProduceData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.requests.RequestHeader;

/** Answers the requests of one producer's connection. */
final class ProducerSession extends KafkaSession {
  /** Twice librdkafka's longest default pause before a retry. */
  private static final long RETRIES_NANOS = 2 * Clock.SECOND;

  /** A topic's producer, with its map and its connections to nodes. */
  private static final int WRITER_BYTES = 32 << 10;

  /** One batch's place in a response. */
  private static final int RESULT_BYTES = 512;

  private final TopicLookup topics;

  /** The least recently used is first. */
  private final Map<String, TopicWriter> writers = new LinkedHashMap<>(16, 0.75f, true);

  private final EarlyAnswers earlyAnswers = new EarlyAnswers();
  private final Splits splits = new Splits();

  private record Undecoded(String topic, BooleanSupplier write) {}

  /** What is left of the present Produce request. Each batch waits for room to be decoded. */
  private final Queue<Undecoded> batches = new ArrayDeque<>();

  /** Once a batch's header is unreadable, no later batch can be known to be the next. */
  private Rejection unreadable;

  private long retriesEndAt = Long.MAX_VALUE;
  private boolean sendsWithoutAcks;
  private boolean isHangingUp;

  ProducerSession(KafkaConnection connection, PortThread thread) {
    super(connection, thread);
    this.topics = new TopicLookup(connection, thread);
  }

  @Override
  boolean hasBatches() {
    return !batches.isEmpty();
  }

  @Override
  boolean takeBatch() {
    boolean isTaken = batches.element().write().getAsBoolean();
    if (isTaken) {
      batches.poll(); // The connection may have closed.
    }
    return isTaken;
  }

  @Override
  boolean expectsRetry() {
    return !earlyAnswers.isEmpty();
  }

  @Override
  String nextTopic() {
    return batches.isEmpty() ? "" : batches.element().topic();
  }

  @Override
  boolean sendsWithoutAcks() {
    return sendsWithoutAcks;
  }

  @Override
  boolean isHangingUp() {
    return isHangingUp;
  }

  @Override
  boolean isBusy() {
    return topics.isBusy();
  }

  @Override
  void serve(KafkaRequest request, Response response, Consumer<ApiMessage> answer) {
    RequestHeader header = request.header();
    switch (request.body()) {
      case MetadataRequestData it ->
          topics.describe(
              it,
              header.apiVersion(),
              !writers.isEmpty(),
              isLibrdkafka() && TrustedClients.ALL.contains(software()),
              answer);
      case InitProducerIdRequestData it -> answer.accept(newProducerId(it));
      case ProduceRequestData it -> produce(it, request.isWhole(), response, answer);
      case FindCoordinatorRequestData it -> answer.accept(Refusals.of(it, header.apiVersion()));
      case FetchRequestData it -> answer.accept(Refusals.of(it));
      default -> throw new IllegalStateException(header.apiKey() + " is parsed but not served");
    }
  }

  /** Nothing is recorded: the ID only becomes part of a producer's name. */
  private InitProducerIdResponseData newProducerId(InitProducerIdRequestData request) {
    return request.transactionalId() != null
        ? Refusals.ofTransactionalId()
        : new InitProducerIdResponseData()
            .setProducerId(ProducerEpoch.newId(thread.gateway.restoredId()));
  }

  private void produce(
      ProduceRequestData request, boolean isWhole, Response response, Consumer<ApiMessage> answer) {
    boolean acks = request.acks() != 0;
    sendsWithoutAcks |= !acks;
    ProduceAnswer results =
        new ProduceAnswer(
            acks ? answer : _ -> response.complete(ByteBuffer.allocate(0)), this::onRejected);
    long timeoutNanos = acks ? request.timeoutMs() * Clock.MILLISECOND : Long.MAX_VALUE;
    for (TopicProduceData topic : request.topicData()) {
      for (PartitionProduceData partition : topic.partitionData()) {
        response.hold(RESULT_BYTES + topic.name().length());
        TopicWriter.Listener result = results.expect(topic.name(), partition.index());
        batches.add(
            new Undecoded(
                topic.name(),
                () -> {
                  if (!writers.containsKey(topic.name()) && !connection.hasRoomForABatch()) {
                    return false;
                  }
                  BatchDecoder decoder = new BatchDecoder(thread.decompressor);
                  try {
                    TopicWriter writer = writerOf(request, topic.name(), partition.index());
                    return write(
                        writer, batchOf(partition, isWhole), decoder, timeoutNanos, result);
                  } catch (Rejection rejection) {
                    connection.penalise(decoder.costBytes());
                    result.onRejected(rejection);
                    return true;
                  }
                }));
      }
    }
    results.endOfRequest();
  }

  /** False if the batch must wait for room. */
  private boolean write(
      TopicWriter writer,
      KafkaBatch batch,
      BatchDecoder decoder,
      long timeoutNanos,
      TopicWriter.Listener result)
      throws Rejection {
    long now = thread.host.loop().nanos();
    retriesEndAt = Math.min(retriesEndAt, now + RETRIES_NANOS);
    try {
      boolean isTaken = writer.write(batch, decoder, timeoutNanos, result);
      retriesEndAt = batch.sequence() == 0 ? now : retriesEndAt;
      return isTaken;
    } catch (Rejection rejection) {
      if (!isLibrdkafka()) {
        throw splits.check(batch, rejection);
      } else if (batch.producer() != null && mustRetry(writer, rejection, now)) {
        throw new Rejection(SequenceCheck.RETRY_IN_ORDER, rejection.getMessage());
      }
      throw rejection;
    }
  }

  /**
   * After a rejection librdkafka renumbers its batches of every topic, and must be stopped if some
   * are in doubt. So those ahead are answered first, and a new connection gives it time to retry
   * its other topics. Those behind it renumbers unasked, and once they have been retried it would
   * take "out of order" for a fatal error.
   */
  private boolean mustRetry(TopicWriter writer, Rejection rejection, long now) {
    return !writer.hasFailed()
        && (now < retriesEndAt
            || writer.isWriting()
            || rejection.error == Errors.OUT_OF_ORDER_SEQUENCE_NUMBER);
  }

  private void onRejected(Rejection rejection) {
    connection.report(rejection.error.name(), rejection.getMessage());
    if (!earlyAnswers.allowsRejection()) {
      isHangingUp = true;
      thread.host.loop().execute(() -> connection.refuse("it must first retry an earlier batch"));
    }
  }

  private KafkaBatch batchOf(PartitionProduceData partition, boolean isWhole) throws Rejection {
    if (unreadable != null) {
      throw unreadable;
    }
    KafkaBatch batch;
    try {
      batch =
          KafkaBatch.of(
              partition.records() instanceof MemoryRecords it ? it : MemoryRecords.EMPTY, isWhole);
    } catch (Rejection e) {
      unreadable = new Rejection(e.error, "an earlier batch was refused: " + e.getMessage());
      connection.closeSoon();
      throw e;
    }
    if (batch.producer() != null && !TrustedClients.ALL.contains(software())) {
      throw Refusals.ofIdempotence(software());
    } else if (batch.producer() != null && batch.producer().predates(thread.gateway.restoredId())) {
      throw fatal("the cluster has been restored from a backup: start a new producer");
    }
    return batch;
  }

  private TopicWriter writerOf(ProduceRequestData request, String topic, int partition)
      throws Rejection {
    if (request.transactionalId() != null) {
      throw Rejection.invalid(Refusals.NO_TRANSACTIONS);
    } else if (partition != 0) {
      throw new Rejection(Errors.UNKNOWN_TOPIC_OR_PARTITION, "every topic has one partition");
    }
    TopicWriter writer = writers.get(topic);
    if (writer == null) {
      if (!TopicLookup.isValidName(topic)) {
        throw new Rejection(Errors.INVALID_TOPIC_EXCEPTION, "that is not a topic's name");
      } else if (writers.size() == MAX_TOPICS && !dropAnIdleWriter()) {
        throw new Rejection(
            Errors.POLICY_VIOLATION, "a connection may write to " + MAX_TOPICS + " topics at once");
      }
      connection.charge(WRITER_BYTES);
      writer = new TopicWriter(connection, thread, topic, earlyAnswers);
      thread.metrics.clients().incrementAndGet();
      writers.put(topic, writer);
    }
    return writer;
  }

  private boolean dropAnIdleWriter() {
    for (var each = writers.values().iterator(); each.hasNext(); ) {
      TopicWriter writer = each.next();
      if (writer.isIdle()) {
        each.remove();
        writer.close();
        connection.charge(-WRITER_BYTES);
        thread.metrics.clients().decrementAndGet();
        return true;
      }
    }
    return false;
  }

  @Override
  void close() {
    topics.close();
    writers.values().forEach(TopicWriter::close);
    thread.metrics.clients().addAndGet(-writers.size());
    writers.clear();
    batches.clear();
  }
}
