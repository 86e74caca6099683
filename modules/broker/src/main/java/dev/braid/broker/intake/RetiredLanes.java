package dev.braid.broker.intake;

import dev.braid.api.ErrorCode;
import dev.braid.broker.cluster.ReplyTarget;
import dev.braid.broker.cluster.TokenBucket;
import dev.braid.broker.lead.LeaderContext;
import dev.braid.protocol.model.Routes;
import dev.braid.protocol.port.Clock;
import dev.braid.protocol.wire.Problem;
import dev.braid.protocol.wire.Refusal;
import dev.braid.protocol.wire.Request;
import org.agrona.collections.LongHashSet;

/**
 * Refuses appends to lanes that this log no longer has. The refusal carries the topic's whole map,
 * which may be a thousand times the size of the append, so a principal's maps are rate-limited.
 * Each producer gets one a second in any case: thousands of idle ones may wake at once.
 */
final class RetiredLanes {
  private final LeaderContext leader;
  private final LongHashSet answeredProducers = new LongHashSet();
  private long forgetAt;

  RetiredLanes(LeaderContext leader) {
    this.leader = leader;
  }

  /** Unlike a sealed lane's, this refusal settles only the append that it names. */
  Refusal refuse(ReplyTarget client, Request.Append append, long producer) {
    if (leader.lanes().isDeleted(append.topic())) {
      return new Refusal.Rejected(new Problem(ErrorCode.UNKNOWN_TOPIC, "the topic was deleted"));
    } else if (leader.metadata().topic(append.topic()).isEmpty()
        || leader.metadata().lineage().isOpen(append.lane())) {
      return new Refusal.Busy(
          "node " + leader.node().id() + " has yet to hear what follows lane " + append.lane());
    } else if (!client.isWritable()) {
      return new Refusal.Busy("earlier replies are still unread");
    }
    TokenBucket mapLanes = leader.node().quotas().ratesOf(client.memory()).mapLanes;
    if (!isFirstThisSecond(producer) && !mapLanes.hasTokens(leader.nanos())) {
      return new Refusal.Busy("too many appends are for retired lanes");
    }
    leader.mark("intake.redirected_from_retired");
    Routes map = leader.metadata().routing().toTopic(append.topic());
    mapLanes.spend(map.lanes().size() + map.logs().size() + map.nodes().size(), leader.nanos());
    long forgottenBefore = leader.lanes().deduplication().forgottenBeforeMillis(append.topic());
    return new Refusal.Sealed(Refusal.Sealed.RETIRED, 0, forgottenBefore, map);
  }

  private boolean isFirstThisSecond(long producer) {
    if (leader.nanos() >= forgetAt) {
      forgetAt = leader.nanos() + Clock.SECOND;
      answeredProducers.clear();
    }
    return answeredProducers.add(producer);
  }
}
