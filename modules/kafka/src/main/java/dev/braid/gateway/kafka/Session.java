package dev.braid.gateway.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.braid.gateway.kafka.KafkaConnection.Response;
import dev.braid.protocol.port.Clock;
import dev.braid.protocol.port.MemoryAccount;
import java.nio.ByteBuffer;
import java.security.SecureRandom;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.InitProducerIdResponseData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceRequestData.PartitionProduceData;
import org.apache.kafka.common.message.ProduceRequestData.TopicProduceData;
import org.apache.kafka.common.message.SaslAuthenticateRequestData;
import org.apache.kafka.common.message.SaslAuthenticateResponseData;
import org.apache.kafka.common.message.SaslHandshakeRequestData;
import org.apache.kafka.common.message.SaslHandshakeResponseData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.requests.RequestHeader;

/** Answers the requests of one connection. */
final class Session {
  /**
   * The clients whose sequence numbers are used to drop retries, by the name and version that they
   * give in ApiVersions. Add one only with a case in {@code GatewayFaultsTest}.
   */
  static final Set<String> TRUSTED_CLIENTS = Set.of("apache-kafka-java 4.4.0", "librdkafka 2.0.2");

  static final int MAX_TOPICS = 256;

  private static final String SASL_MECHANISM = "PLAIN";
  private static final SecureRandom PRODUCER_IDS = new SecureRandom();

  /** A topic's producer, with its map and its connections to nodes. */
  private static final int WRITER_BYTES = 32 << 10;

  /** A rejected request's cost stays charged so long, which limits the rate of bombs. */
  private static final long PENALTY_NANOS = Clock.SECOND;

  private final KafkaConnection connection;
  private final PortThread thread;
  private final TopicLookup topics;
  private final Map<String, TopicWriter> writers = new HashMap<>();
  private boolean trusted;
  private boolean sendsWithoutAcks;

  Session(KafkaConnection connection, PortThread thread) {
    this.connection = connection;
    this.thread = thread;
    this.topics = new TopicLookup(connection, thread);
  }

  boolean sendsWithoutAcks() {
    return sendsWithoutAcks;
  }

  boolean isLookingUpTopics() {
    return topics.isBusy();
  }

  void handle(KafkaRequest request, Response response) {
    RequestHeader header = request.header();
    Consumer<ApiMessage> answer = body -> response.complete(KafkaRequest.encode(header, body));
    switch (request.body()) {
      case ApiVersionsRequestData it -> {
        trusted =
            TRUSTED_CLIENTS.contains(it.clientSoftwareName() + " " + it.clientSoftwareVersion());
        response.complete(request.versionsResponse());
      }
      case SaslHandshakeRequestData it -> answer.accept(handshake(it));
      case SaslAuthenticateRequestData it -> answer.accept(authenticate(it));
      case ApiMessage _ when !connection.hasAuthenticated() && !connection.authenticate("") ->
          connection.close("it has not authenticated");
      case MetadataRequestData it -> topics.describe(it, !writers.isEmpty(), answer);
      case InitProducerIdRequestData it -> answer.accept(newProducerId(it));
      case ProduceRequestData it -> produce(it, response, answer);
      case FindCoordinatorRequestData it -> answer.accept(Refusals.of(it, header.apiVersion()));
      case FetchRequestData it -> answer.accept(Refusals.of(it));
      default -> throw new IllegalStateException(header.apiKey() + " is parsed but not served");
    }
  }

  private static SaslHandshakeResponseData handshake(SaslHandshakeRequestData request) {
    boolean known = request.mechanism().equals(SASL_MECHANISM);
    return new SaslHandshakeResponseData()
        .setMechanisms(List.of(SASL_MECHANISM))
        .setErrorCode((known ? Errors.NONE : Errors.UNSUPPORTED_SASL_MECHANISM).code());
  }

  /** PLAIN's password is a token, which names the principal. The user name is ignored. */
  private SaslAuthenticateResponseData authenticate(SaslAuthenticateRequestData request) {
    String plain = new String(request.authBytes(), UTF_8);
    String password = plain.substring(plain.lastIndexOf('\0') + 1);
    SaslAuthenticateResponseData response = new SaslAuthenticateResponseData();
    if (connection.hasAuthenticated()) {
      return response.setErrorCode(Errors.ILLEGAL_SASL_STATE.code());
    } else if (connection.authenticate(password)) {
      return response;
    }
    return response
        .setErrorCode(Errors.SASL_AUTHENTICATION_FAILED.code())
        .setErrorMessage("the password must be a token that Braid's access rules know");
  }

  /** Nothing is recorded: the ID only becomes part of a producer's name. */
  private static InitProducerIdResponseData newProducerId(InitProducerIdRequestData request) {
    return request.transactionalId() != null
        ? Refusals.ofTransactionalId()
        : new InitProducerIdResponseData().setProducerId(PRODUCER_IDS.nextLong() >>> 1);
  }

  private void produce(ProduceRequestData request, Response response, Consumer<ApiMessage> answer) {
    boolean acks = request.acks() != 0;
    sendsWithoutAcks |= !acks;
    ProduceAnswer results =
        new ProduceAnswer(acks ? answer : _ -> response.complete(ByteBuffer.allocate(0)));
    BatchDecoder decoder = new BatchDecoder(thread.decompressor);
    for (TopicProduceData topic : request.topicData()) {
      for (PartitionProduceData partition : topic.partitionData()) {
        TopicWriter.Listener result = results.expect(topic.name(), partition.index());
        try {
          TopicWriter writer = writerOf(request, topic.name(), partition.index());
          Batch batch =
              decoder.decode(
                  partition.records() instanceof MemoryRecords it ? it : MemoryRecords.EMPTY);
          writer.write(batch, request.timeoutMs() * Clock.MILLISECOND, result);
        } catch (Rejection rejection) {
          result.onRejected(rejection);
        }
      }
    }
    response.hold(decoder.costBytes());
    results.endOfRequest();
    if (results.hasRejection()) {
      MemoryAccount memory = thread.tenantOf(connection.caller()).memory();
      long penaltyBytes = decoder.costBytes();
      memory.charge(penaltyBytes);
      thread.host.loop().schedule(PENALTY_NANOS, () -> memory.release(penaltyBytes));
    }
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
      } else if (writers.size() == MAX_TOPICS) {
        throw new Rejection(
            Errors.POLICY_VIOLATION, "a connection may write to " + MAX_TOPICS + " topics");
      }
      connection.charge(WRITER_BYTES);
      writer = new TopicWriter(connection, thread, topic, trusted);
      writers.put(topic, writer);
    }
    return writer;
  }

  void close() {
    topics.close();
    writers.values().forEach(TopicWriter::close);
    writers.clear();
  }
}
