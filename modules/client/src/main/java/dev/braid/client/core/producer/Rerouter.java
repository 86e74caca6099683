package dev.braid.client.core.producer;

import dev.braid.protocol.model.Range;
import dev.braid.protocol.wire.Refusal;
import dev.braid.protocol.wire.Reply;
import java.util.List;
import java.util.Map;

/** Updates a producer's map when it hears of a seal, and moves its sends to their new lanes. */
final class Rerouter {
  private final ProducerCore core;
  private final Map<Long, Outbox> outboxes;
  private final boolean named;
  private long mapFetches;
  private long redirects;

  Rerouter(ProducerCore core, Map<Long, Outbox> outboxes, boolean named) {
    this.core = core;
    this.outboxes = outboxes;
    this.named = named;
  }

  long mapFetches() {
    return mapFetches;
  }

  long redirects() {
    return redirects;
  }

  void onSealed(LaneMap map, Outbox outbox, Refusal.Sealed sealed) {
    if (stopIfCloned(outbox, sealed.next(), sealed.digest())) {
      return;
    } else if (!map.replace(outbox.lane, sealed.successors().lanes())) {
      core.retryLater(outbox, "a node named successors that do not cover lane " + outbox.lane);
      return;
    }
    outbox.saveBelow(sealed.next());
    redirects++;
    mapFetches += sealed.next() == Refusal.Sealed.RETIRED ? 1 : 0;
    core.learn(sealed.successors());
    if (outbox.isInDoubtBefore(sealed.forgottenBeforeMillis())) {
      core.fail(outbox, "its lane was sealed, and no longer remembers it");
      return;
    }
    reroute(map, outbox);
  }

  /** A lane that may have forgotten a send is left to refuse it, which may clear the doubt. */
  void onMoved(LaneMap map, Reply.Moved moved) {
    core.learn(moved.successors());
    for (Reply.Moved.Ended ended : moved.lanes()) {
      Outbox outbox = outboxes.get(ended.lane());
      if (outbox == null) {
        map.replace(ended.lane(), moved.successors().lanes());
      } else if (ended.next() != Reply.Moved.Ended.UNSETTLED
          && !stopIfCloned(outbox, ended.next(), ended.digest())
          && !outbox.isInDoubtBefore(moved.forgottenBeforeMillis())
          && map.replace(ended.lane(), moved.successors().lanes())) {
        outbox.saveBelow(ended.next());
        reroute(map, outbox);
      }
    }
  }

  /** A named producer need not wait for a merge's other parents: their duplicates are dropped. */
  void onWrongRange(LaneMap map, Outbox outbox, Range range) {
    if (named) {
      core.resend(NamedProducerCore.drain(map.assign(range, outbox.lane), outboxes, map));
    }
  }

  private void reroute(LaneMap map, Outbox outbox) {
    if (named) {
      core.resend(NamedProducerCore.drain(List.of(outbox.lane), outboxes, map));
    } else {
      outboxes.remove(outbox.lane);
      core.resend(outbox.drain());
    }
  }

  /** A clone's message IDs are no longer unique either, so it cannot go on under new numbers. */
  boolean stopIfCloned(Outbox outbox, long next, int digest) {
    if (!outbox.matches(next, digest)) {
      core.stop("another process, such as a clone of this VM, is using this producer's ID");
    }
    return core.isStopped();
  }
}
