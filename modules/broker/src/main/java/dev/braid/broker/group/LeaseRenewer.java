package dev.braid.broker.group;

import dev.braid.broker.lead.LeaderContext;
import dev.braid.protocol.model.NodeRanking;
import dev.braid.protocol.model.Routes;
import dev.braid.protocol.wire.Reply;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;

/**
 * Sends a log's leases, in one frame for each worker. They go out just after a commit, which shows
 * that this node still leads. A log with no room shows it without writing, or an idle worker would
 * use up the disks' reserve.
 */
final class LeaseRenewer {
  private final LeaderContext context;
  private final Balancer balancer;
  private final Frontier frontier;
  private final Executor afterProofOfLead;
  private boolean due;

  LeaseRenewer(
      LeaderContext context, Balancer balancer, Frontier frontier, Executor afterProofOfLead) {
    this.frontier = frontier;
    this.afterProofOfLead = afterProofOfLead;
    this.context = context;
    this.balancer = balancer;
  }

  void renewAtNextCommit() {
    due = true;
  }

  void askForCommit() {
    if (due && context.replica().availableBytes() > 0) {
      context.proposals().want();
    } else if (due) {
      long askedAt = context.nanos();
      afterProofOfLead.execute(() -> renew(askedAt));
    }
  }

  void onCommitted() {
    renew(context.proposals().confirmedAt());
  }

  private void renew(long confirmedAt) {
    if (!due) {
      return;
    }
    due = false;
    Map<Member, Reply.Lease> leases = new LinkedHashMap<>();
    List<Routes.ToNode> replicas = replicas();
    for (LaneDelivery delivery : frontier.active()) {
      for (SliceSender sender : delivery.senders()) {
        long stamp = sender.renew(confirmedAt);
        if (stamp != 0) {
          Reply.Lease lease =
              leases.computeIfAbsent(
                  sender.member(),
                  _ ->
                      new Reply.Lease(
                          stamp,
                          new ArrayList<>(),
                          new ArrayList<>(),
                          replicas,
                          new ArrayList<>()));
          lease.grants().add(sender.grant);
          lease.rates().add((int) Math.round(balancer.rateOf(sender)));
          if (sender.traffic() == Traffic.SURGE) {
            lease.surges().add(sender.grant);
          }
        }
        due |= sender.awaitsFirstLease();
      }
    }
    leases.forEach((member, lease) -> member.client().send(lease));
    askForCommit();
  }

  private List<Routes.ToNode> replicas() {
    if (context.metadata().nodes().size() <= NodeRanking.MIN_SAMPLE) {
      return List.of();
    }
    return context.replica().voters().stream()
        .flatMap(voter -> context.metadata().node(voter.node()).stream())
        .map(node -> new Routes.ToNode(node.id(), node.info().address()))
        .toList();
  }
}
