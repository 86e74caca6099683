package dev.braid.gateway.kafka;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.braid.gateway.kafka.KafkaConnection.Response;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatResponseData;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.message.FindCoordinatorResponseData.Coordinator;
import org.apache.kafka.common.message.ListOffsetsRequestData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.FindCoordinatorRequest.CoordinatorType;
import org.apache.kafka.common.requests.OffsetFetchRequest;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Answers the requests of one consumer's connection, one at a time. Every future here and in its
 * parts completes on the connection's thread, or never, if that has closed.
 */
final class ConsumerSession extends KafkaSession {
  private static final Logger LOG = LoggerFactory.getLogger(ConsumerSession.class);

  /** A request's partitions take up to this many times their bytes, with their answers. */
  private static final int HEAP_PER_BYTE = 16;

  private final LeaderCalls leaders;
  private final Copies copies;
  private final Fetches fetches;
  private final GroupOffsets groups;
  private boolean isBusy;
  private boolean isCounted;

  ConsumerSession(KafkaConnection connection, PortThread thread) {
    super(connection, thread);
    leaders = new LeaderCalls(connection, thread);
    copies = new Copies(connection, thread);
    fetches = new Fetches(connection, thread, copies, leaders);
    groups = new GroupOffsets(connection, thread, copies, leaders);
  }

  @Override
  boolean isBusy() {
    return isBusy;
  }

  @Override
  void serve(KafkaRequest request, Response response, Consumer<ApiMessage> answer) {
    if (!isCounted) {
      isCounted = true;
      thread.metrics.clients().incrementAndGet();
    }
    isBusy = true;
    if (!(request.body() instanceof ProduceRequestData)) {
      response.hold((long) HEAP_PER_BYTE * request.bytes());
    }
    var _ =
        answerTo(request)
            .thenAccept(
                body -> {
                  isBusy = false;
                  answer.accept(body);
                })
            .exceptionally(
                failure -> {
                  LOG.error("a Kafka consumer's request failed", failure);
                  connection.refuse("its request failed");
                  return null;
                });
  }

  private CompletableFuture<? extends ApiMessage> answerTo(KafkaRequest request) {
    short version = request.header().apiVersion();
    return switch (request.body()) {
      case MetadataRequestData it -> CopyMetadata.describe(thread, copies, it, version);
      case FetchRequestData it -> fetches.fetch(it);
      case ListOffsetsRequestData it -> OffsetListing.list(copies, leaders, it);
      case FindCoordinatorRequestData it -> completedFuture(coordinator(it, version));
      case OffsetCommitRequestData it -> groups.commit(it);
      case OffsetFetchRequestData _ -> groups.fetch((OffsetFetchRequest) request.wrapped());
      case ProduceRequestData _ -> refuse(request, Refusals.NO_PRODUCERS);
      case ConsumerGroupHeartbeatRequestData _ -> completedFuture(refuseHeartbeat());
      default -> refuse(request, Refusals.NO_MEMBERS);
    };
  }

  /** With no members to keep, any node can pass on a group's commits. */
  private ApiMessage coordinator(FindCoordinatorRequestData request, short version) {
    var self = thread.brokers.self();
    var here = new Coordinator().setNodeId(self.nodeId()).setHost(self.host()).setPort(self.port());
    return request.keyType() == CoordinatorType.GROUP.id()
        ? Refusals.coordinators(request, version, here)
        : Refusals.of(request, version);
  }

  /** librdkafka stops at this error, and would retry others in silence. */
  private ApiMessage refuseHeartbeat() {
    connection.report(Errors.UNSUPPORTED_VERSION.name(), Refusals.NO_MEMBERS);
    return new ConsumerGroupHeartbeatResponseData()
        .setErrorCode(Errors.UNSUPPORTED_VERSION.code())
        .setErrorMessage(Refusals.NO_MEMBERS);
  }

  private CompletableFuture<ApiMessage> refuse(KafkaRequest request, String why) {
    CompletableFuture<ApiMessage> refusal = new CompletableFuture<>();
    Refusals.of(request, Errors.POLICY_VIOLATION, why)
        .ifPresentOrElse(
            body -> {
              connection.report(Errors.POLICY_VIOLATION.name(), why);
              refusal.complete(body);
            },
            () -> connection.refuse(why));
    return refusal;
  }

  @Override
  void close() {
    thread.metrics.clients().addAndGet(isCounted ? -1 : 0);
    leaders.close();
  }
}
