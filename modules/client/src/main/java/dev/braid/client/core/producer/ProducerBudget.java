package dev.braid.client.core.producer;

import dev.braid.protocol.TokenBucket;
import dev.braid.protocol.port.Clock;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * What a producer may cost the cluster besides its messages: connections, questions and copies.
 *
 * <p>In a large cluster nearly every send has an outbox to itself. If each late one could ask
 * freely, delay would add packets, and packets delay. So each kind has a small steady rate, and a
 * bucket of its own, so that none starves another. More is earned by prompt answers, and by
 * questions that help. Both stop when machines are full. See journal/collapse.md.
 */
public final class ProducerBudget {
  private static final double EARNED_SLOWLY = 1.0 / 16;
  private static final int CALM_ANSWERS = 16;

  /** A question in vain adds this to {@link #stretch}, and so many answers take it away. */
  private static final double STRETCH_STEP = 0.25;

  private static final int STRETCH_ANSWERS = 256;
  private static final double MOST_STRETCH = 2;

  /** What an outbox spends. A surge is late all through an overload, so it has its own. */
  static final class Tokens {
    /** An outbox's first question to its relay, which is what finds a dead one. */
    final TokenBucket firstDoubts = twoASecond();

    final TokenBucket laterDoubts = twoASecond();
    final TokenBucket locates = twoASecond();

    /** Copies of a send that a node has read, and has not answered. */
    final TokenBucket resends = twoASecond();

    /** Retries that come soon after a node has said that it is busy. */
    final TokenBucket quickRetries = twoASecond();

    /** When each log last wanted one of the {@link #locates}, in the order of their turns. */
    final Map<Integer, Long> wantedAt = new LinkedHashMap<>();
  }

  /** The usual traffic's, and once a surge has needed any, the surges'. */
  private Tokens[] tokens = {new Tokens()};

  /** A probe is of a connection, so it serves every key. */
  final TokenBucket probes = twoASecond();

  /** Relays that are given up for their silence. A zone takes a third of 32 with it. */
  final TokenBucket hedges = new TokenBucket(Clock.SECOND, 16);

  /** Connections to a node that no relay reaches, or to one of its followers. */
  final TokenBucket detourDials = new TokenBucket(Clock.SECOND / 2, 3);

  /** Connections in place of a relay that is slow, or that did not take the last one. */
  final TokenBucket relayDials = new TokenBucket(Clock.SECOND, 4);

  /** Where no relay is asked, only a probe finds a node that is cut off, and any of them may be. */
  final TokenBucket directProbes;

  final int connections;

  /** What is late is judged by these. */
  final RoundTrips trips = new RoundTrips();

  /** Since a question was last asked in vain. */
  private long promptAnswers = CALM_ANSWERS;

  /**
   * Multiplies the wait before a first question. Where machines stall, a few answers in a hundred
   * take twice the median, and a question about one costs as many packets as the send did.
   */
  private double stretch = 1;

  public ProducerBudget(int connections) {
    this.connections = Math.max(1, connections);
    this.directProbes = new TokenBucket(Clock.SECOND / 2, this.connections);
  }

  Tokens of(Outbox outbox) {
    if (outbox.hasOnlySurges() && tokens.length == 1) {
      tokens = new Tokens[] {tokens[0], new Tokens()};
    }
    return tokens[outbox.hasOnlySurges() ? 1 : 0];
  }

  /** Few are saved up, since every producer spends its savings at the same moment. */
  private static TokenBucket twoASecond() {
    return new TokenBucket(Clock.SECOND / 2, 5);
  }

  /** The way was only slow. Healthy nodes' answers must not pay for questions to a full one. */
  void onQuestionInVain() {
    promptAnswers = 0;
    stretch = Math.min(MOST_STRETCH, stretch + STRETCH_STEP);
  }

  long stretched(long patienceNanos) {
    return (long) (stretch * patienceNanos);
  }

  void onPromptAnswer() {
    boolean isCalm = promptAnswers++ >= CALM_ANSWERS;
    stretch = Math.max(1, stretch - STRETCH_STEP / STRETCH_ANSWERS);
    probes.earn(EARNED_SLOWLY);
    directProbes.earn(EARNED_SLOWLY);
    for (Tokens each : tokens) {
      each.firstDoubts.earn(isCalm ? 1 : 0);
      each.resends.earn(1);
      each.laterDoubts.earn(EARNED_SLOWLY);
      each.locates.earn(EARNED_SLOWLY);
      each.quickRetries.earn(EARNED_SLOWLY);
    }
  }

  /** After the loss of a zone, a hundred logs must be found in a moment. */
  void onLeaderFound() {
    for (Tokens each : tokens) {
      each.locates.earn(2);
      each.firstDoubts.earn(1);
    }
  }

  /** Likewise for the sends that its relays held. */
  void onHedgeWon() {
    stretch = 1;
    for (Tokens each : tokens) {
      each.firstDoubts.earn(2);
      each.laterDoubts.earn(1);
    }
  }
}
