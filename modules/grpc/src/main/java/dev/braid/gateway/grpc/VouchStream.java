package dev.braid.gateway.grpc;

import dev.braid.client.core.worker.Voucher;
import dev.braid.gateway.Caller;
import dev.braid.gateway.grpc.v1.VouchRequest;
import dev.braid.gateway.grpc.v1.VouchResponse;
import dev.braid.protocol.Limits;
import dev.braid.protocol.model.Routes;
import dev.braid.protocol.port.Clock;
import io.grpc.ServerCall;
import io.grpc.Status;
import java.util.List;
import java.util.function.Supplier;

/** One call of {@code Vouch}. It asks no other node first, since the failed one may lead them. */
final class VouchStream extends ServerStream<VouchRequest, VouchResponse> {
  private static final Requests<VouchRequest> REQUESTS =
      new Requests<>(VouchRequest.getDescriptor(), VouchRequest.parser());

  /** Each request goes to every node, so they are read no more often than this. */
  private static final long PAUSE_NANOS = 100 * Clock.MILLISECOND;

  /** Two requests have been missed. It leaves about half a lease for reaching the nodes. */
  private static final long QUIET_NANOS = 600 * Clock.MILLISECOND;

  /** After so long with nothing to vouch for, it closes its links to the nodes. */
  private static final long IDLE_NANOS = 10 * Clock.SECOND;

  /** Null until the first request. */
  private Supplier<Voucher> newVoucher;

  /** Null while it is idle. */
  private Voucher voucher;

  private long heardAt = loop.nanos();
  private long worker;
  private long vouchedAt;
  private long pingsVouchNanos;
  private int oldestGroup;

  VouchStream(ServerCall<byte[], VouchResponse> call, Origin origin) {
    super(call, REQUESTS, origin, origin.caller().workerMemory());
  }

  @Override
  void onRequest(VouchRequest request) {
    heardAt = loop.nanos();
    pingsVouchNanos = request.getPingsVouchMillis() * Clock.MILLISECOND;
    oldestGroup = Math.max(oldestGroup, request.getOldestGroup());
    if (newVoucher == null) {
      open(request);
    }
    if (!request.getStandby()) {
      vouch();
    } else if (origin.ownWorkers().contains(worker)) {
      end(Status.UNAVAILABLE.withDescription("a worker's own gateway cannot stand by for it"));
      return;
    }
    if (isWritable()) {
      send(VouchResponse.getDefaultInstance());
    }
    loop.schedule(PAUSE_NANOS, this::readNext);
  }

  private void open(VouchRequest request) {
    require(request.getBinding().getGroup() != 0, "a request needs a worker's binding");
    bindTo(request.getBinding());
    Caller.Identity identity = origin.caller().identityOf(name(request.getSecret(), "secret", 1));
    worker = identity.id();
    String group = name(request.getGroup(), "group", 1);
    var joined = Joins.joinedBy(request.getBinding());
    newVoucher =
        () ->
            new Voucher(origin.thread().host(), identity.bootstrap(), identity.id(), group, joined);
  }

  private void vouch() {
    vouchedAt = loop.nanos();
    if (voucher == null) {
      voucher = newVoucher.get();
      var _ = origin.gateway().nodes().thenAcceptAsync(this::onNodes, loop::execute);
    } else {
      voucher.vouch(oldestGroup);
    }
  }

  private void onNodes(List<Routes.ToNode> nodes) {
    if (nodes.isEmpty()) {
      end(Status.UNAVAILABLE.withDescription("this gateway is starting"));
    } else if (voucher != null) {
      voucher.learn(nodes);
      voucher.vouch(oldestGroup);
    }
  }

  @Override
  public void onHalfClose() {
    end(Status.OK);
  }

  @Override
  void onTick() {
    long quiet = loop.nanos() - heardAt;
    boolean pingsCount = quiet < pingsVouchNanos;
    if (quiet > Limits.LEASE_WAIT_NANOS && !(pingsCount && isPinged(Limits.LEASE_WAIT_NANOS))) {
      end(Status.UNAVAILABLE.withDescription("the client has been silent for 2 s"));
    } else if (quiet > QUIET_NANOS && pingsCount && isPinged(QUIET_NANOS)) {
      vouch();
    } else if (loop.nanos() - vouchedAt > IDLE_NANOS) {
      closeVoucher();
    }
  }

  private boolean isPinged(long withinNanos) {
    return origin.connection().hasHeardItsOnlyClientWithin(withinNanos);
  }

  @Override
  void drain() {
    end(STOPPING);
  }

  @Override
  void onEnded() {
    closeVoucher();
  }

  private void closeVoucher() {
    if (voucher != null) {
      voucher.close();
      voucher = null;
    }
  }
}
