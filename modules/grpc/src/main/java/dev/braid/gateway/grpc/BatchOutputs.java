package dev.braid.gateway.grpc;

import static dev.braid.gateway.grpc.ServerStream.require;

import dev.braid.client.core.worker.HandlerCall;
import dev.braid.client.core.worker.OutputTopics;
import dev.braid.gateway.grpc.v1.ConsumeRequest;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/** What a client has forwarded for one batch, until its result comes. */
final class BatchOutputs {
  private static final int OBJECT_BYTES = 256;

  private final OutputTopics topics;
  private final HandlerCall call;

  /** The batch's. A call that has timed out forgets its messages. */
  private final int size;

  private final Map<Integer, OutputTopics.Collector> byInput = new HashMap<>();
  private long bytes;
  private Optional<String> error = Optional.empty();

  BatchOutputs(OutputTopics topics, HandlerCall call) {
    this.topics = topics;
    this.call = call;
    this.size = call.size();
  }

  void add(ConsumeRequest.Outputs part, boolean hasRoom) {
    for (ConsumeRequest.Output output : part.getOutputsList()) {
      require(output.getInput() >= 0 && output.getInput() < size, "an output's input is unknown");
      if (!hasRoom) {
        fail("its outputs do not fit the gateway's memory");
      } else if (error.isEmpty() && call.size() == size) {
        add(output);
      }
    }
  }

  private void add(ConsumeRequest.Output output) {
    try {
      byInput
          .computeIfAbsent(output.getInput(), it -> topics.collectorFor(call, it))
          .add(output.getTopic(), Messages.fromProto(output.getMessage()));
      bytes += output.getSerializedSize() + OBJECT_BYTES;
    } catch (IllegalArgumentException refused) {
      fail(refused.getMessage());
    }
  }

  private void fail(String why) {
    error = error.or(() -> Optional.of(why));
    byInput.clear();
    bytes = 0;
  }

  long bytes() {
    return bytes;
  }

  /** The client has handled the batch. Gives its messages their outputs, or says why it cannot. */
  Optional<String> keep() {
    byInput.values().forEach(OutputTopics.Collector::keep);
    return error;
  }
}
