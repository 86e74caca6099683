package dev.braid.broker.group;

import dev.braid.broker.lead.LeaderContext;
import dev.braid.protocol.wire.Reply;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Sends a log's leases. They go out just after a commit, which shows that this node still leads, in
 * one frame for each worker.
 */
final class LeaseRenewer {
  private final LeaderContext leader;
  private final Frontier frontier;
  private final Balancer balancer;

  // Which leases are to be renewed at the next commit.
  private boolean busyDue;
  private boolean idleDue;

  LeaseRenewer(LeaderContext leader, Frontier frontier, Balancer balancer) {
    this.leader = leader;
    this.frontier = frontier;
    this.balancer = balancer;
  }

  void renewBusy() {
    busyDue = true;
  }

  void renewAll() {
    busyDue = idleDue = true;
  }

  void askForCommit() {
    if (busyDue) {
      leader.proposals().want();
    }
  }

  private long heldNanos(Member member) {
    return leader.nanos() - member.heardBy(leader.proposals().confirmedAt()).at();
  }

  void onCommitted() {
    if (!busyDue) {
      return;
    }
    List<LaneDelivery> due = new ArrayList<>(frontier.busy());
    due.addAll(idleDue ? frontier.idle() : List.of());
    busyDue = idleDue = false;
    Map<Member, Reply.Lease> leases = new LinkedHashMap<>();
    List<Integer> replicas = leader.replicaNodes();
    for (LaneDelivery delivery : due) {
      for (SliceSender sender : delivery.senders()) {
        long stamp = sender.renewLease();
        if (stamp != 0) {
          Reply.Lease lease =
              leases.computeIfAbsent(
                  sender.member(),
                  member ->
                      new Reply.Lease(
                          stamp,
                          heldNanos(member),
                          new ArrayList<>(),
                          new ArrayList<>(),
                          replicas));
          lease.grants().add(sender.grant());
          lease.rates().add((int) Math.round(balancer.rateOf(sender)));
        } else if (sender.awaitsFirstLease()) {
          frontier.wake(delivery);
          renewBusy();
        }
      }
    }
    leases.forEach((member, lease) -> member.connection().send(lease));
    askForCommit();
  }
}
