package dev.braid.broker.group;

import dev.braid.broker.cluster.Lineage;
import dev.braid.broker.cluster.PeerMessage;
import dev.braid.broker.cluster.PeerMessage.AskUnread;
import dev.braid.broker.lane.Lane;
import dev.braid.broker.lead.LeaderContext;
import dev.braid.protocol.model.GroupInfo;
import java.util.List;
import java.util.Optional;

/**
 * Tells the controller whether a delete would drop anything unread from this log. While it cannot
 * tell, it says nothing, and is asked again.
 */
public final class UnreadCheck {
  private final LeaderContext context;
  private final DeliveryManager deliveries;
  private final AskUnread question;

  public UnreadCheck(LeaderContext context, DeliveryManager deliveries, AskUnread question) {
    this.context = context;
    this.deliveries = deliveries;
    this.question = question;
  }

  /** Whether the log has the topic and its groups as the controller had them. */
  public boolean isAdopted() {
    return context.metadata().hasPassed(question.point())
        && context.lanes().catalog().version() >= question.catalogVersion();
  }

  public void answer(int controller) {
    List<Lane> lanes =
        context.lanes().all().stream().filter(it -> it.info().topic() == question.topic()).toList();
    List<GroupInfo> groups =
        context.lanes().catalog().groups().stream()
            .filter(it -> it.topic() == question.topic())
            .filter(it -> question.group() == AskUnread.EVERY_GROUP || question.group() == it.id())
            .toList();
    Optional<String> objection =
        lanes.stream().flatMap(lane -> objectionTo(lane, groups).stream()).findFirst();
    if (objection.isPresent()
        || (agreesWithLineage(lanes) && lanes.stream().noneMatch(it -> mayInherit(it, groups)))) {
      context.node().peers().send(controller, new PeerMessage.Unread(question, objection));
    }
  }

  private Optional<String> objectionTo(Lane lane, List<GroupInfo> groups) {
    if (groups.isEmpty() && lane.index().start() < lane.end()) {
      return Optional.of("no group has read the messages in lane " + lane.id());
    }
    for (GroupInfo group : groups) {
      LaneDelivery delivery = deliveries.deliveryOf(lane.id(), group.id());
      if (delivery == null || delivery.lag.isAnySliceOwed()) {
        return Optional.of("group " + group.name() + " has unread messages in lane " + lane.id());
      } else if (delivery.cursor().parking().awaitsChildren()) {
        return Optional.of("group " + group.name() + " has parked sub-keys in lane " + lane.id());
      }
    }
    return Optional.empty();
  }

  /** Otherwise a child could open in a log that has answered already. */
  private boolean agreesWithLineage(List<Lane> lanes) {
    Lineage lineage = context.metadata().lineage();
    return lanes.stream().allMatch(it -> !it.isSealed() || lineage.sealOf(it.id()).isPresent())
        && lineage.lanes().stream()
            .filter(it -> it.topic() == question.topic() && it.log() == context.log())
            .allMatch(
                it -> context.lanes().get(it.id()) != null || context.lanes().isGone(it.id()));
  }

  /** A parent in another log may hand it parked sub-keys, and answer after that. */
  private static boolean mayInherit(Lane lane, List<GroupInfo> groups) {
    return groups.stream()
        .filter(group -> group.deadLetters().isPresent())
        .map(group -> lane.cursor(group.id()))
        .anyMatch(cursor -> !cursor.released() || !cursor.holds().isEmpty());
  }
}
