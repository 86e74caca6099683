package dev.braid.broker.group;

import dev.braid.broker.cluster.Client;
import dev.braid.broker.cluster.OutputsMessage;
import dev.braid.broker.cluster.OutputsMessage.Answer;
import dev.braid.broker.lane.OutputQueues;
import dev.braid.broker.lead.LeaderContext;
import dev.braid.protocol.model.Ids;
import dev.braid.protocol.model.NodeReport.Notice;
import dev.braid.protocol.model.TopicInfo;
import dev.braid.protocol.port.Clock;
import dev.braid.protocol.wire.AppendsReader;
import dev.braid.protocol.wire.Request;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.stream.Stream;

/**
 * A leader's part in forwarding, for one term: it commits its workers' outputs, sends them to their
 * topics, and stores those that other logs send. See journal/forwarding.md.
 */
public final class Forwarding {
  /** Longer than an election, or a split of the outputs' topic. */
  private static final long STUCK_NANOS = 10 * Clock.SECOND;

  /** A sender knows its logs' leaders, so it is kept for a while after its queue has emptied. */
  private static final long IDLE_NANOS = 60 * Clock.SECOND;

  private static final Answer NO_ANSWER = new Answer(0, Ids.NO_NODE, List.of(), List.of(), "");

  private final LeaderContext context;
  private final DeliveryManager deliveries;
  private final OutputIntake intake;
  private final OutputAppends appends;
  private final LeaderCalls<Answer> calls;
  private final Map<OutputQueues.Key, OutputSender> senders = new TreeMap<>();

  public Forwarding(LeaderContext context, DeliveryManager deliveries) {
    this.deliveries = deliveries;
    this.context = context;
    this.intake = new OutputIntake(context, this::onProgress);
    this.appends = new OutputAppends(context);
    this.calls = new LeaderCalls<>(context, NO_ANSWER);
  }

  public void onOutputs(Request.Status joined, Request.Outputs outputs) {
    SliceSender sender = deliveries.heldBy(joined, outputs.grant());
    if (sender != null) {
      intake.onOutputs(sender, outputs);
    }
  }

  private void onProgress(SliceSender sender) {
    LaneDelivery delivery = deliveries.deliveryOf(sender);
    delivery.failures.onProgress(sender);
    DeliveryManager.proceed(delivery, sender);
  }

  /** After each entry, and at each tick. */
  public void pump() {
    intake.admitWaiting();
    if (context.lanes().outputs().bytes() > 0) {
      for (OutputQueues.Key key : context.lanes().outputs().keys()) {
        senders.computeIfAbsent(key, _ -> new OutputSender(context, key, calls)).pump();
      }
    }
  }

  public void tick() {
    pump();
    senders.values().removeIf(it -> it.hasIdledFor(IDLE_NANOS));
  }

  public void onMessage(int from, OutputsMessage message, BiConsumer<Client, AppendsReader> lanes) {
    switch (message) {
      case OutputsMessage.Append append -> appends.onAppend(from, append, lanes);
      case Answer answer -> calls.end(answer.call(), answer);
    }
  }

  public Stream<Notice> notices() {
    return context.lanes().outputs().keys().stream()
        .filter(senders::containsKey)
        .flatMap(
            key -> senders.get(key).stuckFor(STUCK_NANOS).map(why -> noticeOf(key, why)).stream());
  }

  private Notice noticeOf(OutputQueues.Key key, String why) {
    String group =
        context.metadata().groups().stream()
            .filter(it -> it.firstId() == key.group())
            .map(it -> "group " + it.name())
            .findAny()
            .orElse("a deleted group");
    String topic =
        context.lanes().catalog().topic(key.topic()).map(TopicInfo::name).orElse("#" + key.topic());
    return new Notice(
        true,
        "outputs of %s wait in log %d for topic %s: %s"
            .formatted(group, context.log(), topic, why));
  }
}
