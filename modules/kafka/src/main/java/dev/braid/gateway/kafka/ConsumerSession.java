package dev.braid.gateway.kafka;

import dev.braid.gateway.kafka.KafkaConnection.Response;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.apache.kafka.common.message.ConsumerGroupDescribeRequestData;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData;
import org.apache.kafka.common.message.DescribeGroupsRequestData;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.message.HeartbeatRequestData;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.LeaveGroupRequestData;
import org.apache.kafka.common.message.ListGroupsRequestData;
import org.apache.kafka.common.message.ListOffsetsRequestData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.SyncGroupRequestData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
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
  private final MemberRequests members;
  private final GroupDescriptions descriptions;
  private boolean isBusy;
  private boolean isCounted;

  ConsumerSession(KafkaConnection connection, PortThread thread) {
    super(connection, thread);
    leaders = new LeaderCalls(connection, thread);
    copies = new Copies(connection, thread);
    fetches = new Fetches(connection, thread, copies, leaders);
    members = new MemberRequests(connection, thread);
    groups = new GroupOffsets(connection, thread, copies, leaders, members);
    descriptions = new GroupDescriptions(connection, thread, copies);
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
    members.requestBytes = request.bytes();
    if (!(request.body() instanceof ProduceRequestData)) {
      response.hold((long) HEAP_PER_BYTE * request.bytes());
    }
    var _ =
        answerTo(request)
            .thenAccept(
                body -> {
                  isBusy = false;
                  groups.onAnswer();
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
      case FindCoordinatorRequestData it -> members.find(it, version);
      case OffsetCommitRequestData it -> groups.commit(it);
      case OffsetFetchRequestData _ -> groups.fetch((OffsetFetchRequest) request.wrapped());
      case ProduceRequestData _ -> refuse(request, Refusals.NO_PRODUCERS);
      case JoinGroupRequestData it -> members.join(it, version, request.header().clientId());
      case SyncGroupRequestData it -> members.sync(it);
      case HeartbeatRequestData it -> members.heartbeat(it);
      case LeaveGroupRequestData it -> members.leave(it);
      case ConsumerGroupHeartbeatRequestData it ->
          members.heartbeat(it, request.header().clientId());
      case ListGroupsRequestData it -> descriptions.list(it);
      case DescribeGroupsRequestData it -> descriptions.describe(it);
      case ConsumerGroupDescribeRequestData it -> descriptions.describe(it);
      default -> refuse(request, Refusals.NO_SHARE_GROUPS);
    };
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
