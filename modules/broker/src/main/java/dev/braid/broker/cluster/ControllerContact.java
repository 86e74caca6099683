package dev.braid.broker.cluster;

import dev.braid.protocol.model.Ids;
import dev.braid.protocol.port.Clock;
import java.util.function.IntSupplier;

/** What a node has last heard from the controller's leader, and of who that is. */
public final class ControllerContact {
  /** Longer than it takes to elect the controller, even as a whole cluster starts. */
  public static final long LONG_LOST_NANOS = 10 * Clock.SECOND;

  private static final long LOST_NANOS = 600 * Clock.MILLISECOND;

  private final Clock clock;
  private final NodeFacts facts;
  private final IntSupplier leaderOfOwnReplica;
  private final long startedAt;
  private int controller = Ids.NO_NODE;

  private long answeredAt;

  public ControllerContact(Clock clock, NodeFacts facts, IntSupplier leaderOfOwnReplica) {
    this.clock = clock;
    this.facts = facts;
    this.leaderOfOwnReplica = leaderOfOwnReplica;
    this.startedAt = clock.nanos();
  }

  /** The node that leads the controller, as far as this one knows. */
  public int leader() {
    int own = leaderOfOwnReplica.getAsInt();
    return own != Ids.NO_NODE ? own : controller;
  }

  public boolean isAnswered() {
    return facts.controllerAnswers(clock.nanos());
  }

  public boolean wasEverAnswered() {
    return answeredAt != 0;
  }

  public boolean isLongLost() {
    return clock.nanos() - (wasEverAnswered() ? answeredAt : startedAt) > LONG_LOST_NANOS;
  }

  /** Of an update in this node's history. */
  public void onUpdate(int from, PeerMessage.Update update) {
    if (from == update.controller()) {
      answeredAt = clock.nanos();
      controller = from;
      facts.setAnswered(answeredAt + LOST_NANOS, update.loads());
    } else if (update.controller() != Ids.NO_NODE
        && (from == controller || clock.nanos() - answeredAt > LOST_NANOS)) {
      controller = update.controller();
    }
  }
}
