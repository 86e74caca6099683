package dev.braid.system;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.braid.gateway.grpc.v1.Batch;
import dev.braid.gateway.grpc.v1.BraidGrpc;
import dev.braid.gateway.grpc.v1.ConsumeRequest;
import dev.braid.gateway.grpc.v1.ConsumeResponse;
import dev.braid.gateway.grpc.v1.Message;
import dev.braid.gateway.grpc.v1.ProduceRequest;
import dev.braid.gateway.grpc.v1.ProduceResponse;
import dev.braid.gateway.grpc.v1.Receipt;
import dev.braid.gateway.grpc.v1.VouchRequest;
import dev.braid.gateway.grpc.v1.VouchResponse;
import dev.braid.net.Tls;
import io.grpc.Grpc;
import io.grpc.InsecureChannelCredentials;
import io.grpc.ManagedChannel;
import io.grpc.TlsChannelCredentials;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.extension.AfterEachCallback;
import org.junit.jupiter.api.extension.ExtensionContext;

/** Raw gRPC streams to a node of a cluster, for the topic {@code pay}. */
final class GrpcClients implements AfterEachCallback {
  private final TestCluster cluster;
  private final List<ManagedChannel> channels = new ArrayList<>();
  private final ScheduledExecutorService heartbeats = Executors.newScheduledThreadPool(1);

  GrpcClients(TestCluster cluster) {
    this.cluster = cluster;
  }

  @Override
  public void afterEach(ExtensionContext test) {
    heartbeats.shutdownNow();
    channels.forEach(ManagedChannel::shutdownNow);
  }

  /** In plain text, if the folder is null. */
  Client connect(Path credentials) {
    return connect(1, credentials);
  }

  Client connect(int node, Path credentials) {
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
      String gateway = cluster.processes.addressesOf("grpc").get(node - 1).toString();
      channels.add(Grpc.newChannelBuilder(gateway, chosen).directExecutor().build());
      return new Client(channels.getLast(), "");
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** The sum of the gateway's series that begin so. */
  double metric(String prefix) {
    URI page = URI.create(cluster.processes.consoleUrl(1).orElseThrow() + "/metrics");
    try (InputStream in = page.toURL().openStream()) {
      return new String(in.readAllBytes(), StandardCharsets.UTF_8)
          .lines()
          .filter(line -> line.startsWith("braid_gateway_" + prefix))
          .mapToDouble(line -> Double.parseDouble(line.substring(line.lastIndexOf(' '))))
          .reduce(Double::sum)
          .orElseThrow(() -> new AssertionError("no series " + prefix));
    } catch (IOException e) {
      throw new AssertionError(e);
    }
  }

  static ProduceRequest.Record record(long number, String subKey, int bytes) {
    var message = Message.newBuilder().setKey("merchant").setSubKey(subKey);
    return ProduceRequest.Record.newBuilder()
        .setNumber(number)
        .setMessage(message.setValue(ByteString.copyFrom(new byte[bytes])))
        .build();
  }

  static long clockMillis() {
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
  }

  final class Client {
    final ManagedChannel channel;
    private final String token;

    private Client(ManagedChannel channel, String token) {
      this.channel = channel;
      this.token = token;
    }

    Client withToken(String other) {
      return new Client(channel, other);
    }

    GrpcCall<ProduceRequest, ProduceResponse> open(String topic, String name) {
      return open(ProduceRequest.Open.newBuilder().setTopic(topic).setName(name));
    }

    GrpcCall<ProduceRequest, ProduceResponse> open(ProduceRequest.Open.Builder open) {
      return new GrpcCall<>(channel, BraidGrpc.getProduceMethod(), token)
          .send(ProduceRequest.newBuilder().setOpen(open).build());
    }

    Producing produce(String name) {
      var call = open("pay", name);
      return new Producing(call, call.next().getStamp());
    }

    Producing produceInSession(String session) {
      var call = open(ProduceRequest.Open.newBuilder().setTopic("pay").setSession(session));
      return new Producing(call, call.next().getStamp());
    }

    /** The worker sends heartbeats until they are cancelled. */
    Consuming join(String group) {
      return join(ConsumeRequest.Join.newBuilder().setTopic("pay").setGroup(group));
    }

    /** It goes on until it is cancelled. */
    GrpcCall<VouchRequest, VouchResponse> vouchOnce(VouchRequest request) {
      return new GrpcCall<>(channel, BraidGrpc.getVouchMethod(), token).send(request);
    }

    Future<?> vouch(VouchRequest request) {
      var call = vouchOnce(request);
      call.next();
      return heartbeats.scheduleAtFixedRate(
          () -> call.send(request), 0, 250, TimeUnit.MILLISECONDS);
    }

    Consuming join(ConsumeRequest.Join.Builder join) {
      var call = new GrpcCall<>(channel, BraidGrpc.getConsumeMethod(), token);
      call.send(Consuming.request().setJoin(join).build());
      Runnable beat = () -> call.send(Consuming.request().build());
      return new Consuming(
          call, heartbeats.scheduleAtFixedRate(beat, 0, 250, TimeUnit.MILLISECONDS));
    }
  }

  record Producing(GrpcCall<ProduceRequest, ProduceResponse> call, long stamp) {
    GrpcCall<ProduceRequest, ProduceResponse> send(ProduceRequest.Record... records) {
      return call.send(
          ProduceRequest.newBuilder().setStamp(stamp).addAllRecords(List.of(records)).build());
    }

    GrpcCall<ProduceRequest, ProduceResponse> send(long number, int bytes) {
      return send(record(number, "order", bytes));
    }

    Receipt store(long number, int bytes) {
      return send(number, bytes).next(it -> it.getReceiptsCount() > 0).getReceipts(0);
    }
  }

  record Consuming(GrpcCall<ConsumeRequest, ConsumeResponse> call, Future<?> heartbeats) {
    static ConsumeRequest.Builder request() {
      return ConsumeRequest.newBuilder().setClockMillis(clockMillis());
    }

    Batch nextBatch() {
      ByteString whole = ByteString.EMPTY;
      ConsumeResponse response;
      do {
        response = call.next(it -> it.hasBatch() || it.hasPart());
        assertThat(response.getSerializedSize()).isLessThan(33 << 10);
        whole = whole.concat(response.getPart().getData());
      } while (!response.hasBatch() && !response.getPart().getLast());
      try {
        return response.hasBatch() ? response.getBatch() : Batch.parseFrom(whole);
      } catch (InvalidProtocolBufferException e) {
        throw new AssertionError(e);
      }
    }

    void succeed(long batchId) {
      var result = ConsumeRequest.Result.newBuilder().setBatchId(batchId);
      call.send(
          request()
              .setResult(result.setHandled(ConsumeRequest.Handled.getDefaultInstance()))
              .build());
    }

    void fail(Batch batch, boolean poison) {
      var failed = ConsumeRequest.Failed.newBuilder().setError("it failed").setPoison(poison);
      var result = ConsumeRequest.Result.newBuilder().setBatchId(batch.getId()).setFailed(failed);
      call.send(request().setResult(result).build());
    }

    ConsumeResponse.Renewal renew(Batch batch) {
      return call.send(request().setRenew(batch.getId()).build())
          .next(ConsumeResponse::hasRenewal)
          .getRenewal();
    }
  }
}
