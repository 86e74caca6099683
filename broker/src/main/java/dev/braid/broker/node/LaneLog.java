package dev.braid.broker.node;

import dev.braid.broker.cluster.NodeContext;
import dev.braid.broker.cluster.PeerMessage;
import dev.braid.broker.group.Member;
import dev.braid.broker.group.Roster;
import dev.braid.broker.lane.Evictions;
import dev.braid.broker.lane.Lane;
import dev.braid.broker.lane.Lanes;
import dev.braid.broker.lane.PageReader;
import dev.braid.broker.lane.PageRequest;
import dev.braid.broker.lead.Proposals;
import dev.braid.broker.lead.Term;
import dev.braid.log.replica.Replica;
import dev.braid.log.replica.StateMachine;
import dev.braid.log.store.Archive;
import dev.braid.log.store.Entry;
import dev.braid.protocol.model.Page;
import dev.braid.protocol.wire.Reply;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;

/** One replica of a log of lanes: its state, and while it leads, its {@link Leader}. */
final class LaneLog implements StateMachine {
  private final NodeContext node;
  private final int id;
  private final Replica replica;
  private final Roster roster;
  private final Follower follower;
  private final Evictions evictions = new Evictions();
  private Lanes lanes;
  private Leader leader;

  LaneLog(
      NodeContext node,
      int id,
      Function<StateMachine, Replica> replicas,
      Roster roster,
      Follower follower) {
    this.node = node;
    this.id = id;
    this.roster = roster;
    this.follower = follower;
    this.lanes = new Lanes(id, new byte[0]);
    this.replica = replicas.apply(this);
  }

  Replica replica() {
    return replica;
  }

  /** Null unless this replica leads. */
  Leader leader() {
    return leader;
  }

  /**
   * Sends a worker a page of a backlog, on behalf of the leader. Anything applied here is
   * committed.
   */
  void readFor(int leaderNode, PeerMessage.ReadFor read) {
    PageRequest request = read.request();
    Lane lane = lanes.get(request.lane());
    Consumer<Optional<Page>> done =
        found -> {
          Member member = roster.team(read.group()).member(read.worker());
          Optional<Page> page = found.filter(it -> member != null && member.client().isWritable());
          page.ifPresent(
              it -> {
                node.marks().hit("group.read_by_follower");
                member.client().send(new Reply.Deliver(read.grant(), it, false));
              });
          node.peers()
              .send(
                  leaderNode,
                  new PeerMessage.WasRead(
                      id,
                      read.grant(),
                      request.from(),
                      page.map(Page::to).orElse(request.from()),
                      page.map(it -> it.items().length).orElse(0)));
        };
    if (lane == null
        || !replica.isOpen()
        || request.from() < lane.index().start()
        || request.from() >= Math.min(lane.end(), request.limit())) {
      done.accept(Optional.empty());
    } else {
      new PageReader(replica).read(lane, request, done);
    }
  }

  @Override
  public void restore(byte[] state) {
    lanes = new Lanes(id, state);
  }

  @Override
  public void apply(Entry entry, byte[] frame) {
    if (leader == null) {
      lanes.apply(entry, frame, Lanes.Outcomes.IGNORED);
    } else {
      leader.apply(entry, frame);
    }
    evictions.onApplied(entry, lanes, replica);
  }

  @Override
  public Archive.Snapshot snapshot(int segment) {
    return lanes.snapshot(segment);
  }

  @Override
  public void onArchived(int segment) {
    lanes.onArchived(segment);
  }

  @Override
  public void onLeading() {
    Term term = new Term(node, id, replica.term(), replica, lanes, new Proposals(node, replica));
    leader =
        new Leader(term, roster, follower, () -> Replicas.routeTo(node, id, Optional.of(replica)));
    leader.start();
    follower.beatSoon();
  }

  @Override
  public void onDeposed() {
    leader.stop();
    leader = null;
  }

  @Override
  public void onRest() {
    leader.onRest();
  }
}
