package dev.braid.gateway.kafka;

import dev.braid.protocol.model.GroupOffset;
import dev.braid.protocol.model.TimedOffset;
import dev.braid.protocol.wire.Operation;
import dev.braid.protocol.wire.Result;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.message.ListOffsetsRequestData;
import org.apache.kafka.common.message.ListOffsetsResponseData;
import org.apache.kafka.common.message.ListOffsetsResponseData.ListOffsetsPartitionResponse;
import org.apache.kafka.common.message.ListOffsetsResponseData.ListOffsetsTopicResponse;
import org.apache.kafka.common.protocol.Errors;

/** Answers ListOffsets. Kafka's numbers for the start and the end are those of the operation. */
final class OffsetListing {
  private OffsetListing() {}

  static CompletableFuture<ListOffsetsResponseData> list(
      Copies copies, LeaderCalls leaders, ListOffsetsRequestData request) {
    List<Partition> all = new ArrayList<>();
    for (var topic : request.topics()) {
      for (var asked : topic.partitions()) {
        Partition partition = new Partition(topic.name(), asked.partitionIndex(), GroupOffset.NONE);
        partition.millis = asked.timestamp();
        all.add(partition);
      }
    }
    return copies
        .locate(all, "")
        .thenApply(
            logs ->
                logs.stream().flatMap(it -> Partition.grouped(it, each -> each.millis).stream()))
        .thenCompose(calls -> Steps.inTurn(calls.toList(), same -> locate(copies, leaders, same)))
        .thenApply(_ -> new ListOffsetsResponseData().setTopics(topicsOf(all)));
  }

  private static CompletableFuture<Void> locate(
      Copies copies, LeaderCalls leaders, List<Partition> same) {
    Partition first = same.getFirst();
    long millis = first.millis;
    if (millis < Operation.LocateOffsets.START) {
      same.forEach(it -> it.error = Errors.UNSUPPORTED_VERSION);
      return Steps.done();
    }
    var locate =
        new Operation.LocateOffsets(first.lane(), first.topicId(), Partition.lanesOf(same), millis);
    return leaders
        .askThisNode(locate)
        .thenAccept(
            result -> {
              if (result instanceof Result.Times(List<TimedOffset> found)) {
                for (int i = 0; i < same.size(); i++) {
                  Partition it = same.get(i);
                  it.millis = found.get(i).millis();
                  boolean hasNoneSince = millis >= 0 && it.millis == TimedOffset.NO_TIME;
                  it.offset = hasNoneSince ? GroupOffset.NONE : it.shown(found.get(i).offset());
                }
              } else {
                copies.onMisdirected(same, result);
              }
            });
  }

  private static List<ListOffsetsTopicResponse> topicsOf(List<Partition> all) {
    return Partition.byTopic(
        all,
        it ->
            new ListOffsetsPartitionResponse()
                .setPartitionIndex(it.index)
                .setErrorCode(it.error.code())
                .setOffset(it.offset)
                .setTimestamp(it.millis),
        (name, each) -> new ListOffsetsTopicResponse().setName(name).setPartitions(each));
  }
}
