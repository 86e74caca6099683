package dev.braid.system;

import static dev.braid.system.Tricks.tokenIn;
import static io.grpc.Status.Code.ALREADY_EXISTS;
import static io.grpc.Status.Code.INVALID_ARGUMENT;
import static io.grpc.Status.Code.NOT_FOUND;
import static io.grpc.Status.Code.PERMISSION_DENIED;
import static io.grpc.Status.Code.RESOURCE_EXHAUSTED;
import static io.grpc.Status.Code.UNAUTHENTICATED;
import static io.grpc.Status.Code.UNAVAILABLE;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.braid.api.Address;
import dev.braid.api.NamedProducer;
import dev.braid.api.TopicSettings;
import dev.braid.gateway.GatewayPort;
import dev.braid.gateway.grpc.v1.Batch;
import dev.braid.gateway.grpc.v1.BraidGrpc;
import dev.braid.gateway.grpc.v1.ConsumeRequest;
import dev.braid.gateway.grpc.v1.ConsumeResponse;
import dev.braid.gateway.grpc.v1.Message;
import dev.braid.gateway.grpc.v1.ProduceRequest;
import dev.braid.gateway.grpc.v1.ProduceResponse;
import dev.braid.net.Tls;
import dev.braid.protocol.model.Identities;
import dev.braid.server.local.Launch;
import dev.braid.server.security.Authority;
import io.grpc.Grpc;
import io.grpc.InsecureChannelCredentials;
import io.grpc.ManagedChannel;
import io.grpc.TlsChannelCredentials;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** What {@code braid.proto} says, through raw streams. */
class GrpcIT {
  private static final Map<String, String> GRPC_ON = Map.of("grpc", "on");
  private static final long CLIENT_MILLIS = 1_000_000;

  @RegisterExtension final TestCluster cluster = new TestCluster();

  private final List<ManagedChannel> channels = new ArrayList<>();
  private final ScheduledExecutorService heartbeats = Executors.newScheduledThreadPool(1);
  private Authority authority;

  @AfterEach
  void disconnect() {
    heartbeats.shutdownNow();
    channels.forEach(ManagedChannel::shutdownNow);
  }

  @Test
  void theCallersPrincipalIsHeldToTheRules() throws IOException {
    startSecure(GRPC_ON, "allow shop produce pay", "allow ledger consume pay group books");
    Client shop = connect(authority.client("shop"));
    Path ledgerFolder = authority.token("ledger");
    Client ledger = connect(ledgerFolder).withToken(tokenIn(ledgerFolder));
    Wait.until(() -> assertThat(ledger.open("pay", "probe").poll()).isPresent());

    assertThat(shop.produce("a").store(1, 10).getStoredList()).containsExactly(1L);
    assertThat(shop.open("vault", "a").end()).isEqualTo(PERMISSION_DENIED);
    assertThat(shop.join("books").end()).isEqualTo(PERMISSION_DENIED);
    assertThat(ledger.produce("a").send(1, 10).end()).isEqualTo(PERMISSION_DENIED);
    assertThat(ledger.join("audit").end()).isEqualTo(PERMISSION_DENIED);
    for (String token : List.of("", "braid_wrong", Identities.onBehalfOf(Authority.ADMIN))) {
      assertThat(ledger.withToken(token).open("pay", "a").end()).isEqualTo(UNAUTHENTICATED);
    }
    Client impostor = shop.withToken(Identities.onBehalfOf(Authority.ADMIN));
    assertThat(impostor.open("vault", "a").end()).isEqualTo(UNAUTHENTICATED);
    assertThat(connect(null).open("pay", "a").end()).as("without TLS").isEqualTo(UNAVAILABLE);

    var worker = keepAlive(ledger.join("books"));
    assertThat(nextBatch(worker).getDeliveriesCount()).isOne();
    authority.rotate("ledger");
    authority.retireOldTokens("ledger");
    assertThat(worker.end()).isEqualTo(UNAUTHENTICATED);
  }

  @Test
  void aRenewedCertificateIsServedWithoutARestart() {
    startSecure(GRPC_ON);
    Path admin = authority.client(Authority.ADMIN);
    var renewed = Tls.read(authority.rotate("node-1")).certificate();
    Wait.until(
        () -> assertThat(connect(admin).open("pay", "a").gatewayCertificate()).isEqualTo(renewed));
  }

  @Test
  void aRateQuotaHoldsThroughTheGateway() {
    startSecure(GRPC_ON, "quota shop produce-rate 500KiB", "allow shop produce pay");
    Client shop = connect(authority.client("shop"));
    Wait.until(() -> assertThat(shop.open("pay", "probe").poll()).isPresent());
    Producing producing = shop.produce("a");
    long began = System.nanoTime();
    for (int number = 0; number < 300; number++) {
      producing.send(number, 10 << 10);
    }
    for (int stored = 0; stored < 300; ) {
      stored += producing.call.next().getStoredCount();
    }
    assertThat(System.nanoTime() - began).isGreaterThan(TimeUnit.SECONDS.toNanos(3));
  }

  @Test
  void onePrincipalCannotTakeAllTheMemoryNorStrangersAllTheSockets() throws IOException {
    startSecure(
        Map.of("grpc", "on", "memory-budget", "48MiB"),
        "allow shop produce pay",
        "allow hog produce pay");
    Client hog = connect(authority.client("hog"));
    Wait.until(() -> assertThat(hog.open("pay", "probe").poll()).isPresent());
    List<GrpcCall<?, ?>> held = new ArrayList<>();
    for (var call = hog.open("pay", "a"); call.poll().isPresent(); call = hog.open("pay", "a")) {
      assertThat(held).hasSizeLessThan(100);
      held.add(call);
    }
    assertThat(hog.open("pay", "a").end()).isEqualTo(RESOURCE_EXHAUSTED);
    held.removeLast().close();
    assertThat(hog.produce("b").send(1, 1_000_000).end()).isEqualTo(RESOURCE_EXHAUSTED);

    Producing shop = connect(authority.client("shop")).produce("a");
    try (Socket stranger = new Socket(gateway().host(), gateway().port())) {
      stranger.setSoTimeout((int) Wait.LIMIT.toMillis());
      stranger.getInputStream().readAllBytes();
    }
    assertThat(shop.store(1, 1_000_000).getStoredList()).containsExactly(1L);

    held.forEach(GrpcCall::close);
    assertThat(hog.produce("b").store(1, 1_000_000).getStoredList()).containsExactly(1L);
  }

  @Test
  void aStreamThatIsCancelledAsItStartsIsStillCharged() {
    cluster.start(3, Map.of("grpc", "on", "memory-budget", "48MiB"));
    cluster.admin.createTopic("pay", 1, TopicSettings.DEFAULT);
    Client client = connect(null);
    client.produce("a");
    cluster.processes.node(2).pause(); // A map needs a majority.
    cluster.processes.node(3).pause();

    Wait.until(
        () -> {
          for (int i = 0; i < 20; i++) {
            try (var _ = client.open("pay", "a")) {
              Wait.millis(10);
            }
          }
          var tooLong = client.open("pay", "a".repeat(201));
          assertThat(tooLong.end()).isEqualTo(RESOURCE_EXHAUSTED);
        });
  }

  @Test
  void aNameIsOneProducerInEveryClientAndBadRequestsStoreNothing() {
    Client client = startOpen();
    String javaId;
    try (NamedProducer java = cluster.braid.namedProducer("pay", "outbox")) {
      var message = dev.braid.api.Message.of("merchant", "order", new byte[10]);
      javaId = java.send(1, message).join().id().toString();
    }
    Producing replay = client.produce("outbox");
    assertThat(replay.opened.getProducerId() + "-1").isEqualTo(javaId);
    assertThat(replay.store(1, 10).getDuplicatesList()).containsExactly(1L);
    assertThat(client.produce("outbox").send(1, 11).end()).isEqualTo(ALREADY_EXISTS);

    assertThat(client.open("nowhere", "a").end()).isEqualTo(NOT_FOUND);
    assertThat(client.open("pay", "").end()).isEqualTo(INVALID_ARGUMENT);
    for (var bad : List.of(record(2, 10), record(3, (1 << 20) + 1), record(-1, 10))) {
      Producing producing = client.produce("outbox");
      producing.call.send(producing.request().addRecords(record(2, 10)).addRecords(bad).build());
      assertThat(producing.call.end()).isEqualTo(INVALID_ARGUMENT);
    }
    Producing late = client.produce("outbox");
    long old = late.opened.getStamp() - TimeUnit.SECONDS.toNanos(61);
    late.call.send(late.request().setStamp(old).addRecords(record(2, 10)).build());
    assertThat(late.call.end()).isEqualTo(UNAVAILABLE);

    assertThat(replay.store(2, 12).getStoredList()).containsExactly(2L);
  }

  @Test
  void aBatchComesAgainUntilItIsHandledAndLeavesASilentWorker() {
    Client client = startOpen();
    client.produce("a").store(1, 10);
    var silent = client.join("books");
    var beat = heartbeats.scheduleAtFixedRate(() -> beat(silent), 0, 100, TimeUnit.MILLISECONDS);

    Batch first = nextBatch(silent);
    assertThat(first.getBeginByMillis()).isBetween(CLIENT_MILLIS, CLIENT_MILLIS + 4_000);
    answer(silent, result(first).setExpired(ConsumeRequest.Expired.getDefaultInstance()));
    Batch second = nextBatch(silent);
    assertThat(second.getDeliveriesList()).isEqualTo(first.getDeliveriesList());
    answer(silent, result(second).setError("the database is down"));
    assertThat(nextBatch(silent).getDeliveries(0).getAttempt()).isEqualTo(2);

    var heir = keepAlive(client.join("books"));
    var inherited = CompletableFuture.supplyAsync(() -> nextBatch(heir));
    Wait.millis(5_000);
    assertThat(inherited).as("while the first worker is alive and has the batch").isNotDone();
    beat.cancel(false);
    assertThat(silent.end()).isEqualTo(UNAVAILABLE);
    assertThat(inherited.join().getDeliveries(0).getId()).isEqualTo(first.getDeliveries(0).getId());
    answer(heir, result(inherited.join()).setBatchId(99).setError("no such batch"));
    assertThat(heir.end()).isEqualTo(INVALID_ARGUMENT);
  }

  @Test
  void aNodeWithThePortOffLoadsNoneOfItsLibraries(@TempDir Path folder) throws IOException {
    Path loaded = folder.resolve("classes");
    cluster.start(1, Launch.DEFAULT.withJvmFlags(_ -> List.of("-Xlog:class+load:" + loaded)));
    assertThat(Files.readAllLines(loaded))
        .anyMatch(line -> line.contains("dev.braid.broker.node.Broker "))
        .noneMatch(line -> line.matches(".* (io.grpc|com.google|dev.braid.gateway.GatewayT).*"));
  }

  private Client startOpen() {
    cluster.start(1, GRPC_ON);
    cluster.admin.createTopic("pay", 1, TopicSettings.DEFAULT);
    return connect(null);
  }

  private void startSecure(Map<String, String> settings, String... rules) {
    authority = cluster.startSecure(1, settings);
    cluster.admin.createTopic("pay", 1, TopicSettings.DEFAULT);
    cluster.admin.createTopic("vault", 1, TopicSettings.DEFAULT);
    List.of(rules).forEach(authority::addRule);
  }

  private Address gateway() {
    GatewayPort port =
        GatewayPort.ALL.stream().filter(it -> it.setting().equals("grpc")).findAny().orElseThrow();
    return cluster.processes.addressesOf(port).getFirst();
  }

  /** In plain text, if the folder is null. */
  private Client connect(Path credentials) {
    try {
      var tls = TlsChannelCredentials.newBuilder();
      if (credentials != null) {
        tls.trustManager(credentials.resolve(Tls.AUTHORITY).toFile());
        Path certificate = credentials.resolve(Tls.CERTIFICATE);
        if (Files.exists(certificate)) {
          tls.keyManager(certificate.toFile(), credentials.resolve(Tls.KEY).toFile());
        }
      }
      var chosen = credentials == null ? InsecureChannelCredentials.create() : tls.build();
      channels.add(Grpc.newChannelBuilder(gateway().toString(), chosen).build());
      return new Client(channels.getLast(), "");
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private GrpcCall<ConsumeRequest, ConsumeResponse> keepAlive(
      GrpcCall<ConsumeRequest, ConsumeResponse> call) {
    var _ = heartbeats.scheduleAtFixedRate(() -> beat(call), 0, 100, TimeUnit.MILLISECONDS);
    return call;
  }

  private static void beat(GrpcCall<ConsumeRequest, ConsumeResponse> call) {
    call.send(consumeRequest().build());
  }

  private static ConsumeRequest.Builder consumeRequest() {
    return ConsumeRequest.newBuilder().setClockMillis(CLIENT_MILLIS);
  }

  private static ConsumeRequest.Result.Builder result(Batch batch) {
    return ConsumeRequest.Result.newBuilder().setBatchId(batch.getId());
  }

  private static void answer(
      GrpcCall<ConsumeRequest, ConsumeResponse> call, ConsumeRequest.Result.Builder result) {
    call.send(consumeRequest().setResult(result).build());
  }

  private static Batch nextBatch(GrpcCall<ConsumeRequest, ConsumeResponse> call) {
    long deadline = System.nanoTime() + Wait.LIMIT.toNanos();
    for (ConsumeResponse response = call.next(); ; response = call.next()) {
      if (response.hasBatch()) {
        return response.getBatch();
      }
      assertThat(System.nanoTime() - deadline).as("a batch in time").isNegative();
    }
  }

  private static ProduceRequest.Record record(long number, int bytes) {
    var message = Message.newBuilder().setKey("merchant").setSubKey("order");
    return ProduceRequest.Record.newBuilder()
        .setNumber(number)
        .setMessage(message.setValue(ByteString.copyFrom(new byte[bytes])))
        .build();
  }

  private record Client(ManagedChannel channel, String token) {
    Client withToken(String other) {
      return new Client(channel, other);
    }

    GrpcCall<ProduceRequest, ProduceResponse> open(String topic, String name) {
      var open = ProduceRequest.Open.newBuilder().setTopic(topic).setName(name);
      return new GrpcCall<>(channel, BraidGrpc.getProduceMethod(), token)
          .send(ProduceRequest.newBuilder().setOpen(open).build());
    }

    Producing produce(String name) {
      var call = open("pay", name);
      return new Producing(call, call.next());
    }

    GrpcCall<ConsumeRequest, ConsumeResponse> join(String group) {
      var join = ConsumeRequest.Join.newBuilder().setTopic("pay").setGroup(group);
      return new GrpcCall<>(channel, BraidGrpc.getConsumeMethod(), token)
          .send(consumeRequest().setJoin(join).build());
    }
  }

  private record Producing(GrpcCall<ProduceRequest, ProduceResponse> call, ProduceResponse opened) {
    ProduceRequest.Builder request() {
      return ProduceRequest.newBuilder().setStamp(opened.getStamp());
    }

    GrpcCall<ProduceRequest, ProduceResponse> send(long number, int bytes) {
      return call.send(request().addRecords(record(number, bytes)).build());
    }

    /** Returns the response that acknowledges it. */
    ProduceResponse store(long number, int bytes) {
      ProduceResponse response = send(number, bytes).next();
      while (response.getStoredCount() + response.getDuplicatesCount() == 0) {
        response = call.next();
      }
      return response;
    }
  }
}
