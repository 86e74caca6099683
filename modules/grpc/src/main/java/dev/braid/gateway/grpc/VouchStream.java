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

/** One call of {@code Vouch}. It asks no other node first, since the failed one may lead them. */
final class VouchStream extends ServerStream<VouchRequest, VouchResponse> {
  private static final Requests<VouchRequest> REQUESTS =
      new Requests<>(VouchRequest.getDescriptor(), VouchRequest.parser());

  /** Each request goes to every node, so they are read no more often than this. */
  private static final long PAUSE_NANOS = 100 * Clock.MILLISECOND;

  /** Null until the first request. */
  private Voucher voucher;

  private long heardAt = loop.nanos();

  VouchStream(ServerCall<byte[], VouchResponse> call, Origin origin) {
    super(call, REQUESTS, origin, origin.caller().workerMemory());
  }

  @Override
  void onRequest(VouchRequest request) {
    heardAt = loop.nanos();
    if (voucher != null) {
      vouch();
      return;
    }
    require(request.getBinding().getGroup() != 0, "a request needs a worker's binding");
    bindTo(request.getBinding());
    Caller.Identity identity = origin.caller().identityOf(name(request.getSecret(), "secret", 1));
    voucher =
        new Voucher(
            origin.thread().host(),
            identity.bootstrap(),
            identity.id(),
            name(request.getGroup(), "group", 1),
            Joins.joinedBy(request.getBinding()),
            request.getOldestGroup());
    var _ = origin.gateway().nodes().thenAcceptAsync(this::onNodes, loop::execute);
  }

  private void onNodes(List<Routes.ToNode> nodes) {
    if (nodes.isEmpty()) {
      end(Status.UNAVAILABLE.withDescription("this gateway is starting"));
    } else if (!hasEnded()) {
      voucher.learn(nodes);
      vouch();
    }
  }

  private void vouch() {
    voucher.vouch();
    if (isWritable()) {
      send(VouchResponse.getDefaultInstance());
    }
    loop.schedule(PAUSE_NANOS, this::readNext);
  }

  @Override
  public void onHalfClose() {
    end(Status.OK);
  }

  @Override
  void onTick() {
    if (loop.nanos() - heardAt > Limits.LEASE_WAIT_NANOS) {
      end(Status.UNAVAILABLE.withDescription("the client has been silent for 2 s"));
    }
  }

  @Override
  void drain() {
    end(STOPPING);
  }

  @Override
  void onEnded() {
    if (voucher != null) {
      voucher.close();
    }
  }
}
