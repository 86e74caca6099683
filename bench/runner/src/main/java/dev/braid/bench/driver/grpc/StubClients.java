package dev.braid.bench.driver.grpc;

import com.google.protobuf.UnsafeByteOperations;
import dev.braid.bench.driver.Clients;
import dev.braid.bench.driver.Target;
import dev.braid.bench.history.Send;
import dev.braid.bench.workload.Workload;
import dev.braid.gateway.grpc.v1.Batch;
import dev.braid.gateway.grpc.v1.BraidGrpc;
import dev.braid.gateway.grpc.v1.ConsumeRequest;
import dev.braid.gateway.grpc.v1.ConsumeResponse;
import dev.braid.gateway.grpc.v1.Delivery;
import dev.braid.gateway.grpc.v1.Message;
import dev.braid.gateway.grpc.v1.ProduceRequest;
import dev.braid.gateway.grpc.v1.ProduceResponse;
import io.grpc.stub.StreamObserver;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;

/** The least that {@code braid.proto} asks of a client, on gRPC's Java stubs. It never gives up. */
record StubClients(Gateways gateways) implements Clients {
  private static final int REQUEST_RECORDS = 100;

  @Override
  public Sender sender() {
    StubSender sender = new StubSender(gateways);
    sender.start();
    return sender;
  }

  @Override
  public Reader reader(Workload.Group group, String name, boolean freezable, Sink sink) {
    var join =
        ConsumeRequest.Join.newBuilder()
            .setTopic(Target.TOPIC)
            .setGroup(group.name())
            .setWorkerName(name)
            .setMaxBatch(batchOf(group.handler()))
            .setConcurrency(group.handler().concurrency());
    StubReader reader = new StubReader(gateways, join.build(), group.handler().batch(), sink);
    reader.start();
    return reader;
  }

  /** A handler of single messages is called in a loop: a round trip for each would be absurd. */
  private static int batchOf(Workload.Handler handler) {
    return handler.batch() == 1 && handler.concurrency() == 1 ? 0 : handler.batch();
  }

  private static final class StubSender extends Gateways.Stream<ProduceRequest, ProduceResponse>
      implements Sender {
    private record Pending(ProduceRequest.Record record, Receipt receipt) {}

    private final String session = UUID.randomUUID().toString();
    private final CompletableFuture<Long> producerId = new CompletableFuture<>();
    private final Map<Long, Pending> unacknowledged = new LinkedHashMap<>();
    private final Queue<Pending> unsent = new ArrayDeque<>();
    private long nextNumber;

    /** 0 until the stream is open. */
    private long stamp;

    StubSender(Gateways gateways) {
      gateways.super();
    }

    @Override
    void begin(BraidGrpc.BraidStub stub, StreamObserver<ProduceResponse> responses) {
      stamp = 0;
      unsent.clear();
      unsent.addAll(unacknowledged.values());
      requests = stub.produce(responses);
      var open = ProduceRequest.Open.newBuilder().setTopic(Target.TOPIC).setSession(session);
      requests.onNext(ProduceRequest.newBuilder().setOpen(open).build());
    }

    @Override
    public void awaitReady() {
      producerId.join();
    }

    @Override
    public void send(String key, String subKey, byte[] payload, Receipt receipt) {
      var message =
          Message.newBuilder()
              .setKey(key)
              .setSubKey(subKey)
              .setValue(UnsafeByteOperations.unsafeWrap(payload));
      loop.execute(() -> enqueue(message, receipt));
    }

    private void enqueue(Message.Builder message, Receipt receipt) {
      var record = ProduceRequest.Record.newBuilder().setNumber(nextNumber).setMessage(message);
      Pending pending = new Pending(record.build(), receipt);
      progressAt = unacknowledged.isEmpty() ? System.nanoTime() : progressAt;
      unacknowledged.put(nextNumber++, pending);
      unsent.add(pending);
      if (unsent.size() == 1) {
        loop.execute(this::write);
      }
    }

    private void write() {
      while (stamp != 0 && !unsent.isEmpty()) {
        ProduceRequest.Builder request = ProduceRequest.newBuilder().setStamp(stamp);
        while (!unsent.isEmpty() && request.getRecordsCount() < REQUEST_RECORDS) {
          request.addRecords(unsent.remove().record());
        }
        requests.onNext(request.build());
      }
    }

    @Override
    void onResponse(ProduceResponse response) {
      stamp = response.getStamp();
      if (!response.getProducerId().isEmpty()) {
        producerId.complete(Long.parseUnsignedLong(response.getProducerId(), 16));
      }
      response.getStoredList().forEach(this::settle);
      response.getDuplicatesList().forEach(this::settle);
      write();
    }

    private void settle(long number) {
      progressAt = System.nanoTime();
      int id = Clients.fingerprint(producerId.join(), number);
      unacknowledged.remove(number).receipt().settle(Send.Outcome.ACKED, id);
    }

    @Override
    boolean onTick() {
      return !unacknowledged.isEmpty();
    }

    @Override
    public Routing routing() {
      return null;
    }

    @Override
    public void abort() {
      loop.execute(
          () -> {
            disconnect();
            unacknowledged.values().forEach(it -> it.receipt().settle(Send.Outcome.UNKNOWN, 0));
          });
    }

    @Override
    public void close() {
      abort(); // The workload closes only a producer whose orders are over.
    }
  }

  private static final class StubReader extends Gateways.Stream<ConsumeRequest, ConsumeResponse>
      implements SteadyReader {
    private final ConsumeRequest.Join join;
    private final int callSize;
    private final Sink sink;
    private final Executor handlers;
    private final CompletableFuture<Void> joined = new CompletableFuture<>();

    StubReader(Gateways gateways, ConsumeRequest.Join join, int callSize, Sink sink) {
      gateways.super();
      this.join = join;
      this.callSize = callSize;
      this.sink = sink;
      this.handlers = Executors.newFixedThreadPool(join.getConcurrency());
    }

    private static long nowMillis() {
      return System.nanoTime() / 1_000_000;
    }

    private void write(ConsumeRequest.Builder request) {
      requests.onNext(request.setClockMillis(nowMillis()).build());
    }

    @Override
    void begin(BraidGrpc.BraidStub stub, StreamObserver<ConsumeResponse> responses) {
      requests = stub.consume(responses);
      write(ConsumeRequest.newBuilder().setJoin(join));
    }

    @Override
    public void awaitReady() {
      joined.join();
    }

    @Override
    void onResponse(ConsumeResponse response) {
      progressAt = System.nanoTime();
      joined.complete(null);
      StreamObserver<ConsumeRequest> origin = requests;
      if (response.hasBatch()) {
        handlers.execute(
            () -> {
              ConsumeRequest.Result result = handle(response.getBatch());
              loop.execute(() -> report(origin, result));
            });
      }
    }

    private void report(StreamObserver<ConsumeRequest> origin, ConsumeRequest.Result result) {
      if (origin == requests) {
        write(ConsumeRequest.newBuilder().setResult(result));
      }
    }

    private ConsumeRequest.Result handle(Batch batch) {
      var result = ConsumeRequest.Result.newBuilder().setBatchId(batch.getId());
      if (nowMillis() >= batch.getBeginByMillis()) {
        return result.setExpired(ConsumeRequest.Expired.getDefaultInstance()).build();
      }
      List<Received> all = batch.getDeliveriesList().stream().map(StubReader::received).toList();
      for (int from = 0; from < all.size(); from += callSize) {
        sink.handle(all.subList(from, Math.min(all.size(), from + callSize)));
      }
      return result.setHandled(ConsumeRequest.Handled.getDefaultInstance()).build();
    }

    private static Received received(Delivery delivery) {
      Message message = delivery.getMessage();
      return new Received(
          message.getKey(),
          message.getSubKey(),
          message.getValue().toByteArray(),
          delivery.getLane(),
          delivery.getOffset(),
          BridgedClients.fingerprint(delivery.getId()));
    }

    @Override
    boolean onTick() {
      write(ConsumeRequest.newBuilder());
      return true;
    }
  }
}
