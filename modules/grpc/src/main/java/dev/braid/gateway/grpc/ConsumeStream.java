package dev.braid.gateway.grpc;

import static java.util.Objects.requireNonNull;

import dev.braid.api.GroupSettings;
import dev.braid.api.WorkerOptions;
import dev.braid.client.core.worker.HandlerCall;
import dev.braid.client.core.worker.HandlerLimits;
import dev.braid.client.core.worker.WorkerCore;
import dev.braid.gateway.Caller;
import dev.braid.gateway.grpc.v1.Batch;
import dev.braid.gateway.grpc.v1.ConsumeRequest;
import dev.braid.gateway.grpc.v1.ConsumeResponse;
import dev.braid.protocol.Limits;
import dev.braid.protocol.port.Clock;
import dev.braid.protocol.wire.Problem;
import io.grpc.ServerCall;
import io.grpc.Status;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * One call of {@code Consume}, as a worker whose handler is remote: each call of the handler is a
 * batch sent and a result received. So ordering, retries and leases are the Java worker's.
 */
final class ConsumeStream extends ServerStream<ConsumeRequest, ConsumeResponse>
    implements WorkerCore.Owner {
  private static final int MAX_BATCH = 10_000;
  private static final int MAX_CONCURRENCY = 1_024;
  private static final int MIN_BUFFER_BYTES = 64 << 10;
  private static final int DEFAULT_BUFFER_BYTES = 1 << 20;
  private static final int ERROR_CHARS = 500;

  private final Map<Long, HandlerCall> calls = new HashMap<>();
  private final Runnable dispatch = this::dispatch;

  /** Null until the first request. */
  private @Nullable WorkerCore core;

  private int bufferBytes;
  private long reservedBytes;
  private long lastBatchId;
  private boolean joined;
  private boolean dispatchDue;

  /** How the stream ends once the worker has left. */
  private Status afterLeaving = Status.OK;

  /** When the latest request arrived, the client's clock had reached at least its reading. */
  private long heardAt = loop.nanos();

  private long clientMillis;

  ConsumeStream(ServerCall<ConsumeRequest, ConsumeResponse> call, Origin origin) {
    super(call, origin);
  }

  @Override
  void onRequest(ConsumeRequest request) {
    require(request.hasJoin() == (core == null), "join must be in the first request, and no other");
    heardAt = loop.nanos();
    clientMillis = request.getClockMillis();
    switch (request.getRequestCase()) {
      case JOIN -> join(request.getJoin());
      case RESULT -> onResult(request.getResult());
      case LEAVE -> leave();
      case REQUEST_NOT_SET -> sendHeartbeat();
    }
    readNext();
  }

  private void join(ConsumeRequest.Join join) {
    HandlerLimits limits = limitsOf(join);
    Caller.Identity identity = caller.newIdentity();
    var spec =
        new WorkerCore.Spec(
            identity.id(),
            name(join.getWorkerName(), "worker_name", 0),
            name(join.getTopic(), "topic", 1),
            name(join.getGroup(), "group", 1),
            new GroupSettings(join.getStartMillis(), true),
            limits);
    bufferBytes = limits.bufferBytes();
    if (reserveFor(bufferBytes)) {
      core = new WorkerCore(host, identity.bootstrap(), spec, this);
      starting = true;
      core.start(
          START_NANOS,
          () -> {
            starting = false;
            joined = true;
            sendHeartbeat();
          });
    }
  }

  private WorkerCore core() {
    return requireNonNull(core);
  }

  private static HandlerLimits limitsOf(ConsumeRequest.Join join) {
    WorkerOptions java = WorkerOptions.DEFAULT;
    int timeoutMillis = (int) java.handlerTimeout().toMillis();
    return new HandlerLimits(
        option("max_batch", join.getMaxBatch(), java.maxBatch(), 1, MAX_BATCH),
        option("concurrency", join.getConcurrency(), java.concurrency(), 1, MAX_CONCURRENCY),
        Clock.MILLISECOND
            * option(
                "handler_timeout_millis",
                join.getHandlerTimeoutMillis(),
                timeoutMillis,
                1,
                Integer.MAX_VALUE),
        option(
            "buffer_bytes",
            join.getBufferBytes(),
            DEFAULT_BUFFER_BYTES,
            MIN_BUFFER_BYTES,
            java.bufferBytes()));
  }

  private static int option(String field, int given, int fallback, int min, int max) {
    require(given == 0 || (given >= min && given <= max), field + " is " + min + " to " + max);
    return given == 0 ? fallback : given;
  }

  /** Half as much again is for the copy that gRPC makes of a batch. */
  private boolean reserveFor(long heldBytes) {
    long before = reservedBytes;
    reservedBytes = Math.max(bufferBytes, heldBytes) * 3 / 2;
    return reserve(reservedBytes - before);
  }

  private void sendHeartbeat() {
    if (joined && isWritable()) {
      send(ConsumeResponse.getDefaultInstance());
    }
  }

  /** Deferred, so that pages that arrive together share a batch. */
  @Override
  public void wake() {
    if (!dispatchDue) {
      dispatchDue = true;
      loop.execute(dispatch);
    }
  }

  @Override
  public void onReady() {
    if (joined) {
      wake();
    }
  }

  private void dispatch() {
    dispatchDue = false;
    HandlerCall call;
    while (reserveFor(core().inbox().heldBytes())
        && isWritable()
        && (call = core().inbox().begin()) != null) {
      long leaseMillis = Math.floorDiv(call.leasedUntil() - heardAt, Clock.MILLISECOND);
      Batch.Builder batch =
          Batch.newBuilder().setId(++lastBatchId).setBeginByMillis(clientMillis + leaseMillis);
      for (int i = 0; i < call.size(); i++) {
        batch.addDeliveries(Messages.toProto(call.delivery(i)));
      }
      calls.put(lastBatchId, call);
      send(ConsumeResponse.newBuilder().setBatch(batch).build());
    }
  }

  private void onResult(ConsumeRequest.Result result) {
    HandlerCall call = calls.remove(result.getBatchId());
    require(call != null, "no batch with that ID awaits a result");
    switch (result.getOutcomeCase()) {
      case HANDLED -> core().inbox().succeed(call);
      case ERROR -> core().inbox().fail(call, new RemoteFailure(result.getError()));
      case EXPIRED -> core().inbox().cancel(call);
      case OUTCOME_NOT_SET -> throw new IllegalArgumentException("a result needs an outcome");
    }
    wake();
  }

  private void leave() {
    core().inbox().close();
    core().leave();
  }

  /** The client can send no more results, so there is nothing to wait for. */
  @Override
  public void onHalfClose() {
    end(Status.OK);
  }

  @Override
  void onTick() {
    if (loop.nanos() - heardAt > Limits.LEASE_NANOS) {
      end(Status.UNAVAILABLE.withDescription("the client has been silent for 2 s"));
    } else if (joined) {
      reserveFor(core().inbox().heldBytes());
    }
  }

  @Override
  void drain() {
    afterLeaving = STOPPING;
    if (joined) {
      leave();
    } else {
      end(STOPPING);
    }
  }

  @Override
  public void onStopped(Optional<Problem> problem) {
    starting &= problem.isEmpty();
    end(problem.map(ServerStream::statusOf).orElse(afterLeaving));
  }

  /** Slices with batches out are not returned: the client may be handling them until they lapse. */
  @Override
  void onEnded() {
    if (core != null) {
      core.abort();
    }
  }

  /** What a handler threw, as {@code braid group describe} will show it. */
  private static final class RemoteFailure extends Exception {
    private static final long serialVersionUID = 1;

    RemoteFailure(String error) {
      super(error.substring(0, Math.min(error.length(), ERROR_CHARS)), null, false, false);
    }

    @Override
    @SuppressWarnings("OverrideThrowableToString") // This class's name would mislead.
    public String toString() {
      return requireNonNull(getMessage());
    }
  }
}
