package dev.braid.client.core.producer;

import dev.braid.protocol.Backoff;
import dev.braid.protocol.model.Ids;
import dev.braid.protocol.model.Routes;
import dev.braid.protocol.port.Clock;
import java.util.Arrays;
import java.util.List;

/** A producer's guess at who leads each log, and the delay that it last saw there. */
final class Leaders {
  static final long ASK_NANOS = 150 * Clock.MILLISECOND;

  private static final Backoff ASK_AGAIN = new Backoff(ASK_NANOS, 2);
  private static final long DELAY_FRESH_NANOS = 250 * Clock.MILLISECOND;

  /** Over ten seconds' worth. A log's terms go back if the disks that had them are lost. */
  private static final int QUESTIONS_TO_DOUBT_A_TERM = 32;

  private static final class Guess {
    Routes.ToLog route;
    int node;

    /** That of the last leader it was told of. A candidate's term may be lost with its disk. */
    int term;

    int asked;
    int questions;
    long questionedAt;
    int delayMillis;
    long delayAt;

    void take(Routes.ToLog news) {
      route = news;
      term = news.leader() == Ids.NO_NODE ? term : news.term();
    }
  }

  /** By log. Logs are numbered densely. */
  private Guess[] guesses = {};

  /** Null if it has no route to the log. */
  private Guess guessAt(int log) {
    return log >= 0 && log < guesses.length ? guesses[log] : null;
  }

  private Guess add(int log) {
    if (log >= guesses.length) {
      guesses = Arrays.copyOf(guesses, Math.max(log + 1, 2 * guesses.length));
    }
    guesses[log] = new Guess();
    return guesses[log];
  }

  /** Takes each route that is newer than what is known. */
  void learn(List<Routes.ToLog> routes) {
    for (Routes.ToLog route : routes) {
      Guess guess = guessAt(route.log());
      if (guess == null && route.log() >= 0 && route.log() < Ids.LOGS) {
        guess = add(route.log());
      } else if (guess == null || route.term() < guess.term || route.leader() == Ids.NO_NODE) {
        continue;
      }
      guess.take(route);
      guess.node = route.leader() == Ids.NO_NODE ? another(route.log()) : route.leader();
    }
  }

  /** The node that was taken for the leader says otherwise, so even an older hint is better. */
  void correct(int denier, List<Routes.ToLog> routes) {
    for (Routes.ToLog route : routes) {
      Guess guess = guessAt(route.log());
      if (guess != null && guess.node == denier) {
        guess.take(route);
        guess.node =
            route.leader() == Ids.NO_NODE || route.leader() == denier
                ? another(route.log())
                : route.leader();
      }
    }
    learn(routes.stream().filter(route -> route.leader() != denier).toList());
  }

  int of(int log) {
    Guess guess = guessAt(log);
    return guess == null ? Ids.NO_NODE : guess.node;
  }

  void onDelay(int log, long nanos, long now) {
    Guess guess = guessAt(log);
    if (guess != null) {
      guess.delayMillis = (int) Math.max(0, nanos / Clock.MILLISECOND) + 1;
      guess.delayAt = now;
    }
  }

  /** 0 if none is recent. */
  int delayMillis(int log, long now) {
    Guess guess = guessAt(log);
    return guess == null || now - guess.delayAt > DELAY_FRESH_NANOS ? 0 : guess.delayMillis;
  }

  /** Each of the log's other replicas in turn. */
  int another(int log) {
    Guess guess = guessAt(log);
    if (guess == null) {
      return Ids.NO_NODE;
    }
    List<Integer> others =
        guess.route.replicas().stream().filter(node -> node != guess.node).toList();
    return others.isEmpty() ? guess.node : others.get(Math.floorMod(guess.asked++, others.size()));
  }

  /**
   * Which question of a run it would be to ask now who leads the log, from 1; or 0 if the last was
   * too recent, whichever of its lanes that was for. Long runs slow down.
   */
  int question(int log, long now) {
    Guess guess = guessAt(log);
    if (guess == null) {
      return 1;
    }
    long since = now - guess.questionedAt;
    long every = ASK_AGAIN.nanos(guess.questions / 8);
    if (since < every) {
      return 0;
    }
    guess.questionedAt = now;
    if (++guess.questions % QUESTIONS_TO_DOUBT_A_TERM == 0) {
      guess.term = 0;
    }
    return guess.questions;
  }

  /** The log has answered, which ends its run of questions. */
  void onAnswered(int log) {
    Guess guess = guessAt(log);
    if (guess != null) {
      guess.questions = 0;
    }
  }
}
