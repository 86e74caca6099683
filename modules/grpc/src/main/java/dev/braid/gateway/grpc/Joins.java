package dev.braid.gateway.grpc;

import static dev.braid.gateway.grpc.ServerStream.name;
import static dev.braid.gateway.grpc.ServerStream.require;

import dev.braid.client.WorkerOptions;
import dev.braid.client.core.worker.HandlerLimits;
import dev.braid.client.core.worker.OutputTopics;
import dev.braid.client.core.worker.WorkerCore;
import dev.braid.gateway.grpc.v1.Binding;
import dev.braid.gateway.grpc.v1.ConsumeRequest;
import dev.braid.protocol.model.GroupSettings;
import dev.braid.protocol.model.Partitioning;
import dev.braid.protocol.port.Clock;
import java.util.List;
import java.util.Set;

/** Checks what a worker asks for, and fills in the defaults. */
final class Joins {
  private static final int MAX_BATCH = 10_000;
  private static final int MAX_CONCURRENCY = 1_024;
  private static final int MIN_BUFFER = 64 << 10;
  private static final int DEFAULT_BUFFER = 4 << 20;

  private Joins() {}

  static WorkerCore.Spec specOf(ConsumeRequest.Join join, long workerId) {
    Partitioning.requireOpenToWorkers(join.getGroup());
    return new WorkerCore.Spec(
        workerId,
        name(join.getWorkerName(), "worker_name", 0),
        name(join.getTopic(), "topic", 1),
        name(join.getGroup(), "group", 1),
        new GroupSettings(join.getStartMillis(), !join.getRelaxed()),
        limitsOf(join),
        outputsOf(join));
  }

  private static OutputTopics outputsOf(ConsumeRequest.Join join) {
    List<String> names = join.getOutputTopicsList();
    require(Set.copyOf(names).size() == names.size(), "output_topics must all be different");
    return new OutputTopics(names.stream().map(it -> name(it, "an output topic", 1)).toList());
  }

  static WorkerCore.Joined joinedBy(Binding binding) {
    return new WorkerCore.Joined(binding.getTopic(), binding.getGroup());
  }

  private static HandlerLimits limitsOf(ConsumeRequest.Join join) {
    WorkerOptions usual = WorkerOptions.DEFAULT;
    int usualMillis = (int) usual.handlerTimeout().toMillis();
    int timeoutMillis =
        option(
            "handler_timeout_millis",
            join.getHandlerTimeoutMillis(),
            usualMillis,
            1,
            Integer.MAX_VALUE);
    return new HandlerLimits(
        option("max_batch", join.getMaxBatch(), usual.maxBatch(), 1, MAX_BATCH),
        option("concurrency", join.getConcurrency(), usual.concurrency(), 1, MAX_CONCURRENCY),
        timeoutMillis * Clock.MILLISECOND,
        option(
            "buffer_bytes",
            join.getBufferBytes(),
            DEFAULT_BUFFER,
            MIN_BUFFER,
            usual.bufferBytes()));
  }

  private static int option(String field, int given, int fallback, int min, int max) {
    require(given == 0 || (given >= min && given <= max), field + " must be " + min + " to " + max);
    return given == 0 ? fallback : given;
  }
}
