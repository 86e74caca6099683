package dev.braid.broker.intake;

import dev.braid.broker.cluster.ReplyTarget;
import dev.braid.broker.cluster.SharedLimit;
import dev.braid.broker.intake.Successors.Companions;
import dev.braid.broker.lane.Lane;
import dev.braid.broker.lead.LeaderContext;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.Seal;
import dev.braid.protocol.port.Clock;
import dev.braid.protocol.wire.Refusal;
import dev.braid.protocol.wire.Reply;
import dev.braid.protocol.wire.Request;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Tells producers that a lane is sealed, and where to resend. Redirects for the split key are
 * paced, since thousands of simultaneous retries would stall this node and then the children's
 * leaders. Redirects for other keys are sent at once.
 */
final class Redirects {
  private static final long TURN_NANOS = 2 * Clock.MILLISECOND;

  /** The pace counts sends, since a producer with many pending sends causes a larger burst. */
  private static final int SENDS_PER_TURN = 60;

  /** A long queue is drained faster, so that it takes no more turns than this. */
  private static final int MAX_TURNS = 400;

  /** A producer's retries cost about one packet to each node, however many sends it has pending. */
  private static final int MOST_SENDS_COUNTED = 6;

  private static final long TOLD_NANOS = 20 * Clock.MILLISECOND;

  /** Appends that were queued at an overloaded broker can take this long to arrive. */
  private static final long TOLD_OF_MOVES_NANOS = 3 * Clock.SECOND;

  /** Once a principal exceeds its share of this, its producers are redirected without pacing. */
  private static final long WAITING_BYTES = 12 << 20;

  private static final int REDIRECT_BYTES = 128;

  /**
   * One attempt by a producer to send its pending appends to a lane. One refusal covers them all.
   */
  private record Round(long producer, long lane, long floor, int round) {}

  private record Redirect(ReplyTarget client, Lane lane, long sequence) {}

  private record Moves(List<Lane> lanes, long toldMillis) {}

  private final LeaderContext leader;
  private final Successors successors;
  private final SequencedMap<Round, Redirect> waiting = new LinkedHashMap<>();
  private final SharedLimit waitingBytes = new SharedLimit(WAITING_BYTES);
  private final Set<Round> told = new HashSet<>();
  private final Long2ObjectHashMap<Moves> toldOfMoves = new Long2ObjectHashMap<>();
  private long forgetAt;

  /** How many more sends may be redirected before the next turn. */
  private long room = SENDS_PER_TURN;

  private boolean turning;

  Redirects(LeaderContext leader) {
    this.leader = leader;
    this.successors = new Successors(leader);
  }

  void add(ReplyTarget client, Lane sealed, long producer, long position, Request.Append append) {
    if (leader.nanos() >= forgetAt) {
      forgetAt = leader.nanos() + TOLD_NANOS;
      told.clear();
    }
    Round round = new Round(producer, sealed.id(), append.floor(), append.round());
    if (told.contains(round) || wasSettledByAMove(producer, sealed, append)) {
      return;
    }
    Redirect redirect = new Redirect(client, sealed, append.sequence());
    if (isOfSplitKey(sealed, position) && waitingBytes.tryCharge(client.memory(), REDIRECT_BYTES)) {
      release(waiting.put(round, redirect));
      tellSome();
    } else {
      release(waiting.remove(round));
      tell(round, redirect);
    }
  }

  /**
   * Whether an earlier {@code Moved} reply covers this append. It covers only a first attempt that
   * was already in flight, since a retry shows that the reply was lost. It never covers an append
   * older than the deduplication window, nor one of a named producer, since the reply may have gone
   * to another instance.
   */
  private boolean wasSettledByAMove(long producer, Lane sealed, Request.Append append) {
    Moves moves = toldOfMoves.get(producer);
    return moves != null
        && append.numbering().isEmpty()
        && append.round() == 0
        && append.stampMillis() >= forgottenBeforeMillis(sealed)
        && append.stampMillis() < moves.toldMillis
        && moves.lanes.contains(sealed);
  }

  private long forgottenBeforeMillis(Lane lane) {
    return leader.lanes().deduplication().forgottenBeforeMillis(lane.info().topic());
  }

  private static boolean isOfSplitKey(Lane sealed, long position) {
    for (LaneInfo child : sealed.seal().orElseThrow().children()) {
      if (child.range().contains(position)) {
        return child.range().isWithinOneKey();
      }
    }
    return false;
  }

  private void release(@Nullable Redirect noLongerWaiting) {
    if (noLongerWaiting != null) {
      waitingBytes.release(noLongerWaiting.client.memory(), REDIRECT_BYTES);
    }
  }

  private void tellSome() {
    while (room > 0 && !waiting.isEmpty()) {
      var first = waiting.pollFirstEntry();
      release(first.getValue());
      room -= Math.min(first.getValue().sequence - first.getKey().floor + 1, MOST_SENDS_COUNTED);
      tell(first.getKey(), first.getValue());
    }
    if (!turning && room <= 0) {
      turning = true;
      leader.schedule(TURN_NANOS, this::turn);
    }
  }

  private void turn() {
    turning = false;
    room = Math.max(SENDS_PER_TURN, MOST_SENDS_COUNTED * waiting.size() / MAX_TURNS);
    tellSome();
  }

  private void tell(Round round, Redirect redirect) {
    leader.mark("intake.redirected");
    told.add(round);
    Lane lane = redirect.lane;
    Optional<Companions> companions = successors.companionsOf(lane);
    if (companions.isPresent()) {
      tellOf(lane, companions.get(), round.producer, redirect.client);
    } else if (lane.seal().orElseThrow().kind() == Seal.Kind.MERGE) {
      redirect.client.send(successors.mergeOf(lane));
    }
    Refusal refusal =
        new Refusal.Sealed(
            lane.nextSequence(round.producer),
            lane.lastDigest(round.producer),
            forgottenBeforeMillis(lane),
            successors.of(lane));
    redirect.client.send(new Reply.Refused(lane.id(), redirect.sequence, round.round, refusal));
  }

  private void tellOf(Lane sealed, Companions companions, long producer, ReplyTarget client) {
    List<Reply.Moved.Ended> ends =
        companions.lanes().stream()
            .map(
                lane ->
                    new Reply.Moved.Ended(
                        lane.id(), lane.nextSequence(producer), lane.lastDigest(producer)))
            .toList();
    client.send(new Reply.Moved(ends, forgottenBeforeMillis(sealed), companions.successors()));
    if (toldOfMoves.isEmpty()) {
      leader.schedule(TOLD_OF_MOVES_NANOS, toldOfMoves::clear);
    }
    toldOfMoves.put(producer, new Moves(companions.lanes(), leader.node().clock().millis()));
  }

  /**
   * Called when the term ends. Waiting redirects are still sent, since a seal holds under any
   * leader.
   */
  void close() {
    waiting.forEach(this::tell);
    waiting.values().forEach(this::release);
    waiting.clear();
  }
}
