package dev.braid.system;

import static io.grpc.Status.Code.NOT_FOUND;
import static io.grpc.Status.Code.UNAVAILABLE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.gateway.grpc.v1.Batch;
import dev.braid.gateway.grpc.v1.Binding;
import dev.braid.gateway.grpc.v1.ConsumeRequest;
import dev.braid.gateway.grpc.v1.ConsumeResponse;
import dev.braid.gateway.grpc.v1.ProduceRequest;
import dev.braid.gateway.grpc.v1.VouchRequest;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.system.GrpcClients.Client;
import dev.braid.system.GrpcClients.Consuming;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a client of the gRPC API keeps when it loses its stream. */
@Tag("slow")
class GrpcReconnectionIT {
  @RegisterExtension final TestCluster cluster = new TestCluster();
  @RegisterExtension final GrpcClients clients = new GrpcClients(cluster);

  @Test
  void aBoundStreamCreatesNothingAndEntersNoNamesake() {
    Client client = start(1);
    var open = ProduceRequest.Open.newBuilder().setTopic("pay").setName("a");
    var join = ConsumeRequest.Join.newBuilder().setTopic("pay").setGroup("books");
    open.setBinding(client.open(open).next().getBinding());
    join.setBinding(client.join(join).call().next().getBinding());
    assertThat(client.open(open).next().getBinding()).isEqualTo(open.getBinding());
    assertThat(client.join(join).call().next().getBinding()).isEqualTo(join.getBinding());
    Binding foreign = join.getBinding().toBuilder().setCluster(7).build();
    assertThat(client.open(open.clone().setBinding(foreign)).end()).isEqualTo(UNAVAILABLE);
    assertThat(client.join(join.clone().setBinding(foreign)).call().end()).isEqualTo(UNAVAILABLE);

    cluster.admin.deleteGroup("pay", "books");
    assertThat(client.join(join).call().end()).isEqualTo(NOT_FOUND);
    assertThat(cluster.admin.cluster().groups()).isEmpty();
    client.join("books").call().next();
    assertThat(client.join(join).call().end()).isEqualTo(NOT_FOUND);
    cluster.admin.deleteTopic("pay");
    cluster.admin.createTopic("pay", 1, TopicSettings.DEFAULT);
    assertThat(client.open(open).end()).isEqualTo(NOT_FOUND);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aBatchStaysWithItsWorkerWhileAnotherGatewayVouches(boolean isKilled) {
    Consuming first = start(3).join("books");
    ConsumeResponse welcome = first.call().next();
    Client other = clients.connect(2, null);
    String id = other.produce("a").store(1, 10).getId();
    first.nextBatch();
    var inherited = CompletableFuture.supplyAsync(other.join("books")::nextBatch);
    Future<?> vouching =
        other.vouch(
            VouchRequest.newBuilder()
                .setGroup("books")
                .setBinding(welcome.getBinding())
                .setSecret(welcome.getSecret())
                .build());

    if (isKilled) {
      cluster.processes.node(1).kill();
    } else {
      first.heartbeats().cancel(false);
    }
    assertThat(first.call().status().isOk()).isFalse();
    Wait.millis(6_000);
    assertThat(inherited).isNotDone();
    vouching.cancel(false);
    assertThat(inherited.join().getDeliveries(0).getId()).isEqualTo(id);
  }

  @Test
  void aVoucherThatStandsByHoldsNothing() {
    Client client = start(3);
    Consuming first = client.join("books");
    ConsumeResponse welcome = first.call().next();
    String id = client.produce("a").store(1, 10).getId();
    first.nextBatch();
    var standby = VouchRequest.newBuilder().setGroup("books").setStandby(true);
    standby.setBinding(welcome.getBinding()).setSecret(welcome.getSecret());
    var _ = clients.connect(2, null).vouch(standby.setPingsVouchMillis(600_000).build());

    first.heartbeats().cancel(false);
    first.call().close();
    assertThat(client.join("books").nextBatch().getDeliveries(0).getId()).isEqualTo(id);
  }

  @Test
  void aWorkersOwnGatewayVouchesForItButDoesNotStandBy() {
    Client client = start(1);
    ConsumeResponse welcome = client.join("books").call().next();
    var request = VouchRequest.newBuilder().setGroup("books");
    request.setBinding(welcome.getBinding()).setSecret(welcome.getSecret());
    client.vouchOnce(request.build()).next();

    var standby = client.vouchOnce(request.setStandby(true).build());
    assertThat(standby.end()).isEqualTo(UNAVAILABLE);
    assertThat(standby.status().getDescription()).contains("own gateway");
  }

  @Test
  void aBatchThatIsRenewedForAWholeTimeoutIsWithdrawn() {
    Client client = start(1);
    client.produce("a").store(1, 10);
    var join = ConsumeRequest.Join.newBuilder().setTopic("pay").setGroup("books");
    Consuming worker = client.join(join.setHandlerTimeoutMillis(2_000));
    Batch batch = worker.nextBatch();

    for (int renewals = 0; worker.renew(batch).hasBeginByMillis(); renewals++) {
      assertThat(renewals).as("renewals, at least 100 ms apart").isLessThan(100);
      Wait.millis(100);
    }
    worker.heartbeats().cancel(false);
    assertThat(worker.call().end()).isEqualTo(UNAVAILABLE);
    assertThat(client.join("books").nextBatch().getDeliveries(0).getAttempt()).isEqualTo(1);
  }

  @Test
  void aGatewayThatStopsWaitsForASlowBatch() throws InterruptedException {
    Consuming first = start(3).join("books");
    Client other = clients.connect(2, null);
    other.produce("a").store(1, 10);
    Batch slow = first.nextBatch();
    Consuming second = other.join("books");
    Thread stopping = Thread.startVirtualThread(cluster.processes.node(1)::stop);
    Wait.millis(8_000);
    first.succeed(slow.getId());
    stopping.join();

    String next = other.produce("a").store(2, 10).getId();
    assertThat(second.nextBatch().getDeliveries(0).getId()).isEqualTo(next);
  }

  @Test
  void aGatewayThatReachesNoOtherNodeWarnsItsWorkerAndLetsItGo() {
    Client client = start(3);
    client.produce("a").store(1, 10);
    Consuming worker = client.join("books");
    worker.nextBatch();
    cluster.processes.node(2).pause();
    cluster.processes.node(3).pause();

    worker.call().next(ConsumeResponse::getUnleased);
    assertThat(worker.call().status().getDescription()).contains("cannot reach most");
  }

  private Client start(int nodes) {
    cluster.start(nodes, Map.of("grpc", "on"));
    cluster.admin.createTopic("pay", 1, TopicSettings.DEFAULT);
    return clients.connect(null);
  }
}
