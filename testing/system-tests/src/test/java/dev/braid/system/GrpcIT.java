package dev.braid.system;

import static dev.braid.gateway.grpc.v1.Receipt.Status.STATUS_DUPLICATE;
import static dev.braid.gateway.grpc.v1.Receipt.Status.STATUS_STORED;
import static dev.braid.system.GrpcClients.clockMillis;
import static dev.braid.system.GrpcClients.record;
import static dev.braid.system.Tricks.tokenIn;
import static io.grpc.Status.Code.ABORTED;
import static io.grpc.Status.Code.ALREADY_EXISTS;
import static io.grpc.Status.Code.INVALID_ARGUMENT;
import static io.grpc.Status.Code.NOT_FOUND;
import static io.grpc.Status.Code.PERMISSION_DENIED;
import static io.grpc.Status.Code.UNAUTHENTICATED;
import static io.grpc.Status.Code.UNAVAILABLE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.google.protobuf.BytesValue;
import dev.braid.client.Braid;
import dev.braid.client.NamedProducer;
import dev.braid.gateway.grpc.v1.Batch;
import dev.braid.gateway.grpc.v1.BraidGrpc;
import dev.braid.gateway.grpc.v1.ConsumeRequest;
import dev.braid.gateway.grpc.v1.ConsumeResponse;
import dev.braid.gateway.grpc.v1.ProduceRequest;
import dev.braid.gateway.grpc.v1.ProduceResponse;
import dev.braid.gateway.grpc.v1.Receipt;
import dev.braid.protocol.model.GroupSettings;
import dev.braid.protocol.model.Identities;
import dev.braid.protocol.model.Message;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.server.security.Authority;
import dev.braid.system.GrpcClients.Client;
import dev.braid.system.GrpcClients.Consuming;
import dev.braid.system.GrpcClients.Producing;
import io.grpc.protobuf.ProtoUtils;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** What {@code braid.proto} says, through raw streams. */
class GrpcIT {
  private static final Map<String, String> GRPC_ON = Map.of("grpc", "on");
  private static final String SESSION = "shared by two clones";

  @RegisterExtension final TestCluster cluster = new TestCluster();
  @RegisterExtension final GrpcClients clients = new GrpcClients(cluster);

  @Test
  void theCallersPrincipalIsHeldToTheRules() throws IOException {
    Authority authority = cluster.startSecure(1, GRPC_ON);
    cluster.admin.createTopic("pay", 1, TopicSettings.DEFAULT);
    cluster.admin.createTopic("vault", 1, TopicSettings.DEFAULT);
    authority.addRule("allow shop produce pay");
    authority.addRule("allow ledger consume pay group books");
    Path shopFolder = authority.client("shop");
    Client shop = clients.connect(shopFolder);
    Path ledgerFolder = authority.token("ledger");
    Client ledger = clients.connect(ledgerFolder).withToken(tokenIn(ledgerFolder));
    Wait.until(() -> assertThat(ledger.open("pay", "a").end()).isEqualTo(PERMISSION_DENIED));

    assertThat(shop.produce("a").store(1, 10).getStatus()).isEqualTo(STATUS_STORED);
    assertThat(shop.open("vault", "a").end()).isEqualTo(PERMISSION_DENIED);
    assertThat(shop.join("books").call().end()).isEqualTo(PERMISSION_DENIED);
    assertThat(ledger.join("audit").call().end()).isEqualTo(PERMISSION_DENIED);
    String asAdmin = Identities.onBehalfOf(Authority.ADMIN);
    for (String token : List.of("", "braid_wrong", asAdmin)) {
      assertThat(ledger.withToken(token).open("pay", "a").end()).isEqualTo(UNAUTHENTICATED);
    }
    assertThat(shop.withToken(asAdmin).open("vault", "a").end()).isEqualTo(UNAUTHENTICATED);
    var onTheNativePort = Braid.builder().seeds(cluster.processes.seeds()).credentials(shopFolder);
    try (Braid impostor = onTheNativePort.token(asAdmin).build()) {
      assertThatThrownBy(() -> impostor.admin().deleteTopic("vault"))
          .hasMessageContaining("unknown token");
    }
    assertThat(clients.connect(null).open("pay", "a").end()).as("no TLS").isEqualTo(UNAVAILABLE);

    assertThat(cluster.processes.node(1).log()).content().containsPattern("AUDIT: .* gateway");
    Consuming worker = ledger.join("books");
    assertThat(worker.nextBatch().getDeliveriesCount()).isOne();
    Path next = authority.rules().resolveSibling("next");
    Files.writeString(next, Files.readString(authority.rules()).replaceAll("token ledger.*", ""));
    Files.move(next, authority.rules(), StandardCopyOption.ATOMIC_MOVE);
    assertThat(worker.call().end()).isEqualTo(UNAUTHENTICATED);
  }

  @Test
  void aBadOutputFailsItsBatchAndAWorkerKeepsToItsOutputTopics() {
    Client client = start();
    cluster.admin.createTopic("out", 1, TopicSettings.DEFAULT);
    client.produce("outbox").store(1, 10);
    var join =
        ConsumeRequest.Join.newBuilder().setTopic("pay").setGroup("fraud").addOutputTopics("out");
    Consuming worker = client.join(join);
    join.setBinding(worker.call().next(ConsumeResponse::hasBinding).getBinding());

    long batch = worker.nextBatch().getId();
    forward(worker, batch, 0, "out");
    forward(worker, batch, 0, "undeclared");
    worker.succeed(batch);
    Batch again = worker.nextBatch();
    assertThat(again.getDeliveries(0).getAttempt()).isEqualTo(2);
    forward(worker, again.getId(), 0, "out");
    worker.succeed(again.getId());
    Consuming reader = client.join(ConsumeRequest.Join.newBuilder().setTopic("out").setGroup("g"));
    assertThat(reader.nextBatch().getDeliveriesList())
        .map(it -> it.getMessage().getKey())
        .containsExactly("batch " + again.getId());

    client.produce("outbox").store(2, 10);
    forward(worker, worker.nextBatch().getId(), 1, "out");
    assertThat(worker.call().end()).isEqualTo(INVALID_ARGUMENT);
    cluster.admin.deleteTopic("out");
    cluster.admin.createTopic("out", 1, TopicSettings.DEFAULT);
    assertThat(client.join(join).call().end()).isEqualTo(NOT_FOUND);
  }

  private static void forward(Consuming worker, long batch, int input, String topic) {
    var output = ConsumeRequest.Output.newBuilder().setInput(input).setTopic(topic);
    output.getMessageBuilder().setKey("batch " + batch);
    var outputs = ConsumeRequest.Outputs.newBuilder().setBatchId(batch).addOutputs(output);
    worker.call().send(Consuming.request().setOutputs(outputs).build());
  }

  @Test
  void aNameIsOneProducerInEveryClientAndBadRequestsStoreNothing() {
    Client client = start();
    String javaId;
    try (NamedProducer java = cluster.braid.namedProducer("pay", "outbox")) {
      javaId = java.send(1, Message.of("merchant", "order", new byte[10])).join().id().toString();
    }
    Producing replay = client.produce("outbox");
    Receipt receipt = replay.store(1, 10);
    assertThat(receipt.getId()).isEqualTo(javaId).matches(".+-1-.+");
    assertThat(receipt.getStatus()).isEqualTo(STATUS_DUPLICATE);
    var changed = client.produce("outbox").send(1, 11);
    assertThat(changed.next(ProduceResponse::hasConflict).getConflict()).isOne();
    assertThat(changed.end()).isEqualTo(ALREADY_EXISTS);

    assertThat(client.open("nowhere", "a").end()).isEqualTo(NOT_FOUND);
    assertThat(client.open("pay", "").end()).isEqualTo(INVALID_ARGUMENT);
    assertThat(client.join("no such\nname").call().end()).isEqualTo(INVALID_ARGUMENT);
    for (var bad :
        List.of(record(2, "", 1), record(3, "", 1 << 20), record(3, "é".repeat(513), 1))) {
      assertThat(client.produce("outbox").send(record(2, "", 9), bad).end())
          .isEqualTo(INVALID_ARGUMENT);
    }
    assertThat(client.produce("outbox").send(2, 2 << 20).end()).isEqualTo(INVALID_ARGUMENT);
    var empties = Collections.nCopies(500_000, ProduceRequest.Record.getDefaultInstance());
    var bomb = client.produce("outbox").send(empties.toArray(ProduceRequest.Record[]::new));
    assertThat(bomb.status().getDescription()).contains("32,768 fields");
    var method = BraidGrpc.getProduceMethod();
    var raw =
        method.toBuilder(
            ProtoUtils.marshaller(BytesValue.getDefaultInstance()), method.getResponseMarshaller());
    var garbage = BytesValue.of(ByteString.fromHex("ffffff"));
    assertThat(new GrpcCall<>(client.channel, raw.build(), "").send(garbage).end())
        .isEqualTo(INVALID_ARGUMENT);
    Producing late = client.produce("outbox");
    long old = late.stamp() - TimeUnit.SECONDS.toNanos(61);
    assertThat(new Producing(late.call(), old).send(2, 10).end()).isEqualTo(UNAVAILABLE);

    assertThat(replay.store(2, 12).getStatus()).isEqualTo(STATUS_STORED);
    assertThat(clients.metric("messages_total")).isEqualTo(2);
    assertThat(clients.metric("errors_total{code=\"NOT_FOUND\"")).isOne();
    replay.call().close();
    Wait.until(() -> assertThat(clients.metric("clients")).isZero());
    Wait.until(() -> assertThat(clients.metric("memory_bytes")).isZero());
  }

  /** After a split, a lane can compare only a producer's first and last records. */
  @Test
  void aCloneGetsNoReceiptForWhatIsNotStoredThoughATrueResendDoes() {
    Client client = start();
    Producing original = client.produceInSession(SESSION);
    for (int number = 0; number < 6; number++) {
      original.store(number, 10);
    }
    long lane = cluster.admin.cluster().lanes().getFirst().id();
    cluster.admin.splitLane(lane, 6);

    var clone = client.produceInSession(SESSION).send(2, 11);
    for (var response = clone.poll(); response.isPresent(); response = clone.poll()) {
      assertThat(response.get().getReceiptsList()).isEmpty();
    }
    assertThat(clone.end()).isEqualTo(ABORTED);
    assertThat(client.produceInSession(SESSION).store(2, 10).getStatus())
        .isEqualTo(STATUS_DUPLICATE);
  }

  @Test
  void aLateBatchIsRenewedAndLeavesOnlyASilentWorker() {
    Client client = start();
    Producing producing = client.produce("a");
    String id = producing.store(1, 1_000_000).getId();
    producing.call().close();
    Consuming first = client.join("books");
    Batch batch = first.nextBatch();
    assertThat(batch.getDeliveries(0).getId()).isEqualTo(id);

    Consuming second = client.join("books");
    var inherited = CompletableFuture.supplyAsync(second::nextBatch);
    Wait.millis(3_000);
    long askedAt = clockMillis();
    assertThat(batch.getBeginByMillis()).isLessThan(askedAt);
    assertThat(first.renew(batch).getBeginByMillis()).isBetween(askedAt, clockMillis() + 2_000);
    assertThat(inherited).as("while the first worker is alive and has the batch").isNotDone();

    first.heartbeats().cancel(false);
    assertThat(first.call().end()).isEqualTo(UNAVAILABLE);
    assertThat(inherited.join().getDeliveries(0).getId()).isEqualTo(id);
    second.succeed(99);
    assertThat(second.call().end()).isEqualTo(INVALID_ARGUMENT);
    Wait.until(() -> assertThat(clients.metric("memory_bytes")).isZero());
  }

  @Test
  void onlyDeclaredPoisonCountsTowardsALimitOnAttempts() {
    Client client = start();
    cluster.admin.ensureGroup("pay", "books", GroupSettings.DEFAULT);
    cluster.admin.setDeadLetters("pay", "books", "dead", 2);
    var deadLetter = new CompletableFuture<Message>();
    cluster.braid.worker("dead", "reader", it -> deadLetter.complete(it.message()));
    Producing producing = client.produce("a");
    producing.send(record(0, "bad", 7));
    Consuming worker = client.join("books");

    long deadline = System.nanoTime() + TimeUnit.SECONDS.toNanos(50);
    boolean wasDeclared = false;
    for (int number = 1; !deadLetter.isDone() && System.nanoTime() - deadline < 0; number++) {
      producing.store(number, 10); // A worker that fails on everything is not believed.
      Batch batch = worker.nextBatch();
      if (batch.getDeliveriesList().stream().anyMatch(it -> it.getOffset() == 0)) {
        wasDeclared |= batch.getDeliveries(0).getAttempt() > 4;
        worker.fail(batch, wasDeclared);
      } else {
        worker.succeed(batch.getId());
      }
      Wait.millis(20);
    }
    assertThat(wasDeclared).as("it outlasted four ordinary failures").isTrue();
    assertThat(deadLetter.thenApply(Message::subKey)).isCompletedWithValue("bad");
  }

  private Client start() {
    cluster.start(1, GRPC_ON);
    cluster.admin.createTopic("pay", 1, TopicSettings.DEFAULT);
    return clients.connect(null);
  }
}
