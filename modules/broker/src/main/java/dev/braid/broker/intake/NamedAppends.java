package dev.braid.broker.intake;

import dev.braid.api.MessageId;
import dev.braid.api.TopicSettings;
import dev.braid.broker.lane.AppendResult;
import dev.braid.broker.lane.Comparison;
import dev.braid.broker.lane.Lane;
import dev.braid.broker.lane.NamedProducers;
import dev.braid.broker.lead.LeaderContext;
import dev.braid.protocol.model.Records;
import dev.braid.protocol.wire.Refusal;
import dev.braid.protocol.wire.Reply;
import dev.braid.protocol.wire.Reply.NamedSaved.Outcome;
import dev.braid.protocol.wire.Request;
import org.jspecify.annotations.Nullable;

/**
 * A leader's checks on the appends of named producers, before they are proposed and after they
 * commit.
 */
final class NamedAppends {
  private final LeaderContext leader;
  private final NamedProducers producers;

  NamedAppends(LeaderContext leader) {
    this.leader = leader;
    this.producers = leader.lanes().namedProducers();
  }

  /** Why an append to an open lane may not enter the log; or null if it may. */
  @Nullable Refusal check(Lane lane, Request.Append append) {
    if (!append.numbering().orElseThrow().range().equals(lane.info().range())) {
      leader.mark("named.wrong_range");
      return new Refusal.WrongRange(lane.info().range());
    } else if (producers.compare(append.topic(), append.record()) == Comparison.DIFFERENT) {
      return differs(append);
    }
    return null;
  }

  /**
   * Whether the topic's limit leaves room for the append. Even above the ceiling a known producer
   * may send its oldest record, since that raises its floor and so replaces a mark.
   */
  static boolean hasRoom(NamedProducers producers, Request.Append append, TopicSettings settings) {
    long bytes = producers.bytes(append.topic());
    if (bytes < NamedProducers.limitBytes(settings)) {
      return true;
    }
    MessageId id = idOf(append);
    return producers.knows(append.topic(), id.producer())
        && (bytes < NamedProducers.ceilingBytes(settings)
            || id.counter() == append.numbering().orElseThrow().floor());
  }

  /** The answer to an append that the log has just stored, or has found to be a duplicate. */
  Reply answer(Request.Append append, AppendResult result, int lingerMillis) {
    MessageId id = idOf(append);
    if (result == AppendResult.SAVED) {
      return saved(append, Outcome.STORED, id.counter(), lingerMillis);
    }
    leader.mark("named.duplicate");
    long first = producers.first(append.topic(), id.producer());
    long highest = producers.highest(append.topic(), id.producer());
    return switch (producers.compare(append.topic(), append.record())) {
      case SAME -> saved(append, Outcome.DUPLICATE, highest, lingerMillis);
      case DIFFERENT -> Reply.Refused.of(append, differs(append));
      case UNKNOWN ->
          id.counter() < first
              ? Reply.Refused.of(append, conflict(append, "is below the first known, " + first))
              : saved(append, Outcome.UNVERIFIED_DUPLICATE, highest, lingerMillis);
    };
  }

  private static Reply saved(
      Request.Append append, Outcome outcome, long highest, int lingerMillis) {
    return new Reply.NamedSaved(append.lane(), append.sequence(), outcome, highest, lingerMillis);
  }

  private Refusal differs(Request.Append append) {
    return conflict(append, "is already stored, with different content");
  }

  private Refusal conflict(Request.Append append, String reason) {
    leader.mark("named.conflict");
    return new Refusal.Conflict("number " + idOf(append).counter() + " " + reason);
  }

  private static MessageId idOf(Request.Append append) {
    return Records.id(append.record(), 0, append.record().length);
  }
}
