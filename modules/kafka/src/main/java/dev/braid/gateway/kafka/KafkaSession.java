package dev.braid.gateway.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.braid.gateway.kafka.KafkaConnection.Response;
import java.util.List;
import java.util.function.Consumer;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.SaslAuthenticateRequestData;
import org.apache.kafka.common.message.SaslAuthenticateResponseData;
import org.apache.kafka.common.message.SaslHandshakeRequestData;
import org.apache.kafka.common.message.SaslHandshakeResponseData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;

/** Answers the requests of one connection. Its defaults are for one that brings no batches. */
abstract sealed class KafkaSession permits ProducerSession, ConsumerSession {
  static final String NOT_AUTHENTICATED =
      "it has shown no certificate or token that the rules know";
  static final int MAX_TOPICS = 256;

  private static final String SASL_MECHANISM = "PLAIN";

  final KafkaConnection connection;
  final PortThread thread;

  private String software = "(unnamed)";

  KafkaSession(KafkaConnection connection, PortThread thread) {
    this.connection = connection;
    this.thread = thread;
  }

  /** A request of a client that has authenticated. */
  abstract void serve(KafkaRequest request, Response response, Consumer<ApiMessage> answer);

  /** If so, it is given no request. */
  abstract boolean isBusy();

  abstract void close();

  /** The client's name and version, which an old or a small library does not give. */
  String software() {
    return software;
  }

  boolean isLibrdkafka() {
    return software.contains("rdkafka");
  }

  /** An error after which this client's idempotent producer sends nothing more. */
  Rejection fatal(String reason) {
    return new Rejection(
        isLibrdkafka() ? Errors.OUT_OF_ORDER_SEQUENCE_NUMBER : Errors.PRODUCER_FENCED, reason);
  }

  boolean hasBatches() {
    return false;
  }

  /** False if the batch must wait for room. */
  boolean takeBatch() {
    throw new IllegalStateException("it has no batch");
  }

  /** If so, the connection must read on, though it has no room for a new batch. */
  boolean expectsRetry() {
    return false;
  }

  /** That of the batch that it would take next; or empty. */
  String nextTopic() {
    return "";
  }

  boolean sendsWithoutAcks() {
    return false;
  }

  /** If so, no more responses may be written. */
  boolean isHangingUp() {
    return false;
  }

  void handle(KafkaRequest request, Response response) {
    Consumer<ApiMessage> answer =
        body -> response.complete(KafkaRequest.encode(request.header(), body));
    switch (request.body()) {
      case ApiVersionsRequestData it ->
          response.complete(request.versionsResponse(thread.side, greet(it)));
      case SaslHandshakeRequestData it -> answer.accept(handshake(it));
      case SaslAuthenticateRequestData it -> answer.accept(authenticate(it));
      case ApiMessage _ when !connection.hasAuthenticated() && !connection.authenticate("") ->
          connection.refuse(NOT_AUTHENTICATED);
      default -> serve(request, response, answer);
    }
  }

  /**
   * Whether to offer it a producer ID. An untrusted client is refused at its first batch, where the
   * error has a text; some would take a missing offer as leave to go on without idempotence. But
   * librdkafka shows no such text, and does say that it cannot be idempotent without the offer.
   */
  private boolean greet(ApiVersionsRequestData request) {
    connection.requireQuorum();
    String given = request.clientSoftwareName() + " " + request.clientSoftwareVersion();
    software = given.matches("[!-~]{1,100} [!-~]{1,100}") ? given : software;
    return TrustedClients.ALL.contains(software) || !isLibrdkafka();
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
}
