package dev.braid.gateway.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.braid.protocol.model.Address;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CertificateFactory;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceRequestData.PartitionProduceData;
import org.apache.kafka.common.message.ProduceRequestData.TopicProduceData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.message.SaslAuthenticateRequestData;
import org.apache.kafka.common.message.SaslAuthenticateResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.requests.RequestUtils;
import org.apache.kafka.common.utils.Utils;

/** Speaks Kafka's protocol, and keeps none of a real client's rules. */
final class RawClient implements AutoCloseable {
  static final short PRODUCE_VERSION = 9;

  private final Socket socket;
  private final Queue<RequestHeader> unanswered = new ArrayDeque<>();

  /** The text of the last answer to a batch. */
  String lastError;

  /** What its batches say that it waits. */
  int timeoutMillis = 2 * (int) KafkaCluster.LIMIT.toMillis();

  RawClient(Address port) throws IOException {
    this(new Socket(port.host(), port.port()));
  }

  private RawClient(Socket socket) throws IOException {
    this.socket = socket;
    socket.setSoTimeout((int) KafkaCluster.LIMIT.toMillis());
    socket.setTcpNoDelay(true);
  }

  static RawClient overTls(Address port, Path authority) throws IOException {
    try (InputStream in = Files.newInputStream(authority)) {
      KeyStore trusted = KeyStore.getInstance(KeyStore.getDefaultType());
      trusted.load(null, null);
      trusted.setCertificateEntry(
          "ca", CertificateFactory.getInstance("X.509").generateCertificate(in));
      TrustManagerFactory trust = TrustManagerFactory.getInstance("PKIX");
      trust.init(trusted);
      SSLContext tls = SSLContext.getInstance("TLS");
      tls.init(null, trust.getTrustManagers(), null);
      return new RawClient(tls.getSocketFactory().createSocket(port.host(), port.port()));
    } catch (GeneralSecurityException e) {
      throw new IOException(e);
    }
  }

  static boolean accepts(Address port, Path authority, String token) {
    try (RawClient client = overTls(port, authority)) {
      return client.authenticate(token) == Errors.NONE;
    } catch (IOException e) {
      return false;
    }
  }

  Errors authenticate(String token) throws IOException {
    send(new SaslAuthenticateRequestData().setAuthBytes(("\0any\0" + token).getBytes(UTF_8)), 2);
    return Errors.forCode(((SaslAuthenticateResponseData) receive()).errorCode());
  }

  RawClient callItself(String name, String version) throws IOException {
    send(
        new ApiVersionsRequestData().setClientSoftwareName(name).setClientSoftwareVersion(version),
        3);
    receive();
    return this;
  }

  /** Each value is its own key too. */
  static MemoryRecords batch(long producer, int sequence, List<String> values) {
    return MemoryRecords.withIdempotentRecords(
        Compression.NONE,
        producer,
        (short) 0,
        sequence,
        values.stream()
            .map(it -> new SimpleRecord(0, it.getBytes(UTF_8), it.getBytes(UTF_8)))
            .toArray(SimpleRecord[]::new));
  }

  static ProduceRequestData request(String topic, MemoryRecords batch) {
    ProduceRequestData request = new ProduceRequestData().setAcks((short) -1).setTimeoutMs(30_000);
    request
        .topicData()
        .add(
            new TopicProduceData()
                .setName(topic)
                .setPartitionData(List.of(new PartitionProduceData().setRecords(batch))));
    return request;
  }

  /** To as many topics as a connection may use. Only the first exists. */
  static ProduceRequestData widestRequest(String topic, MemoryRecords batch) {
    ProduceRequestData request = request(topic, batch);
    TopicProduceData first = request.topicData().iterator().next();
    for (int i = 1; i < KafkaSession.MAX_TOPICS; i++) {
      request.topicData().add(first.duplicate().setName("open-absent-" + i));
    }
    return request;
  }

  /** Sends them all before it reads an answer. */
  List<Errors> produce(String topic, MemoryRecords... batches) throws IOException {
    for (MemoryRecords batch : batches) {
      send(request(topic, batch).setTimeoutMs(timeoutMillis), PRODUCE_VERSION);
    }
    Stream.Builder<Errors> errors = Stream.builder();
    while (!unanswered.isEmpty()) {
      var response = ((ProduceResponseData) receive()).responses().iterator().next();
      lastError = response.partitionResponses().getFirst().errorMessage();
      errors.add(Errors.forCode(response.partitionResponses().getFirst().errorCode()));
    }
    return errors.build().toList();
  }

  /** Sends them again, from the oldest that has timed out, until none does. */
  List<Errors> retry(String topic, MemoryRecords... batches) throws IOException {
    List<Errors> ends = new ArrayList<>();
    while (ends.size() < batches.length) {
      produce(topic, Arrays.copyOfRange(batches, ends.size(), batches.length)).stream()
          .takeWhile(it -> it != Errors.REQUEST_TIMED_OUT)
          .forEach(ends::add);
    }
    return ends;
  }

  void send(ApiMessage request, int version) throws IOException {
    unanswered.add(headerOf(request, version));
    sendFrame(encode(request, version));
  }

  static byte[] encode(ApiMessage request, int version) {
    RequestHeader header = headerOf(request, version);
    return Utils.toArray(
        RequestUtils.serialize(header.data(), header.headerVersion(), request, (short) version));
  }

  private static RequestHeader headerOf(ApiMessage request, int version) {
    return new RequestHeader(ApiKeys.forId(request.apiKey()), (short) version, "raw", 0);
  }

  void sendFrame(byte[] frame) throws IOException {
    writeFrame(socket, frame);
  }

  static void writeFrame(Socket socket, byte[] frame) throws IOException {
    socket
        .getOutputStream()
        .write(ByteBuffer.allocate(4 + frame.length).putInt(frame.length).put(frame).array());
  }

  void sendBytes(byte[] bytes) throws IOException {
    socket.getOutputStream().write(bytes);
  }

  ApiMessage receive() throws IOException {
    return AbstractResponse.parseResponse(ByteBuffer.wrap(receiveFrame()), unanswered.remove())
        .data();
  }

  byte[] receiveFrame() throws IOException {
    return readFrame(socket);
  }

  static byte[] readFrame(Socket socket) throws IOException {
    DataInputStream in = new DataInputStream(socket.getInputStream());
    return in.readNBytes(in.readInt());
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }
}
