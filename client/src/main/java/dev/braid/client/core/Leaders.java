package dev.braid.client.core;

import dev.braid.protocol.model.Ids;
import dev.braid.protocol.model.Routes;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** A producer's guess at who leads each log, and at what the log's clock says. */
final class Leaders {
  private static final class Guess {
    Routes.ToLog route;
    int node;
    int asked;
    long clockOffsetMillis;
  }

  private final Map<Integer, Guess> guesses = new HashMap<>();

  /** Takes each route that is newer than what is known. */
  void learn(List<Routes.ToLog> routes) {
    for (Routes.ToLog route : routes) {
      Guess guess = guesses.get(route.log());
      if (guess == null) {
        guess = new Guess();
        guesses.put(route.log(), guess);
      } else if (route.term() < guess.route.term() || route.leader() == Ids.NO_NODE) {
        continue;
      }
      guess.route = route;
      guess.node = route.leader() == Ids.NO_NODE ? another(route.log()) : route.leader();
    }
  }

  /** The node that was taken for the leader says otherwise, so even an older hint is better. */
  void correct(int denier, List<Routes.ToLog> routes) {
    for (Routes.ToLog route : routes) {
      Guess guess = guesses.get(route.log());
      if (guess != null && guess.node == denier) {
        guess.route = route;
        guess.node =
            route.leader() == Ids.NO_NODE || route.leader() == denier
                ? another(route.log())
                : route.leader();
      }
    }
    learn(routes.stream().filter(route -> route.leader() != denier).toList());
  }

  int of(int log) {
    Guess guess = guesses.get(log);
    return guess == null ? Ids.NO_NODE : guess.node;
  }

  /** Each of the log's other replicas in turn. */
  int another(int log) {
    Guess guess = guesses.get(log);
    if (guess == null) {
      return Ids.NO_NODE;
    }
    List<Integer> others =
        guess.route.replicas().stream().filter(node -> node != guess.node).toList();
    return others.isEmpty() ? guess.node : others.get(Math.floorMod(guess.asked++, others.size()));
  }

  long clockOffsetMillis(int log) {
    return guesses.get(log).clockOffsetMillis;
  }

  void setClockOffsetMillis(int log, long offset) {
    guesses.get(log).clockOffsetMillis = offset;
  }
}
