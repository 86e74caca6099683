package dev.braid.sim.system;

import static dev.braid.protocol.port.Clock.SECOND;

import dev.braid.broker.node.Broker;
import dev.braid.protocol.model.LogInfo;
import dev.braid.protocol.model.NodeReport.Role;
import dev.braid.protocol.model.ReplicaId;
import dev.braid.sim.cluster.SimNode;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;

/**
 * The logs in which two replicas have had ample time to pledge against a third that is down. No
 * open bug stops such a log while one of the two runs on. It does not ask whether they did pledge.
 */
final class PledgedPairs {
  private static final long AMPLE_NANOS = 4 * SECOND;

  /** The two nodes, and the processes that they ran when they were first seen in sync. */
  private record Pair(List<ReplicaId> voters, List<SimNode> nodes, List<Broker> lives, long since) {
    boolean hasALifeLeft() {
      return nodes.stream().anyMatch(it -> it.isRunning() && lives.contains(it.broker()));
    }
  }

  private final Map<Integer, Pair> inSync = new TreeMap<>();
  private final Map<Integer, Pair> pledged = new TreeMap<>();

  /** Any other trouble of the two, or the third's return, ends what is known of them. */
  void look(LogInfo log, List<SimNode> voters, Predicate<List<SimNode>> untroubled, long now) {
    Pair known = pledged.get(log.id());
    if (known != null && !holds(known, log, voters, untroubled)) {
      pledged.remove(log.id());
    }
    List<SimNode> up = voters.stream().filter(it -> it.machine().isUp()).toList();
    Pair before = inSync.remove(log.id());
    if (voters.size() == 3 && up.size() == 2 && areInSync(up, log)) {
      List<Broker> lives = up.stream().map(SimNode::broker).toList();
      boolean same = before != null && before.lives.equals(lives);
      Pair pair = same ? before : new Pair(log.voters(), up, lives, now);
      if (holds(pair, log, voters, untroubled)) {
        inSync.put(log.id(), pair);
        if (now - pair.since >= AMPLE_NANOS) {
          pledged.put(log.id(), pair);
        }
      }
    }
  }

  private static boolean holds(
      Pair pair, LogInfo log, List<SimNode> voters, Predicate<List<SimNode>> untroubled) {
    return log.isSettled()
        && pair.voters.equals(log.voters())
        && voters.containsAll(pair.nodes)
        && voters.stream().allMatch(it -> pair.nodes.contains(it) || !it.machine().isUp())
        && pair.hasALifeLeft()
        && untroubled.test(pair.nodes);
  }

  private static boolean areInSync(List<SimNode> nodes, LogInfo log) {
    List<Integer> ids = nodes.stream().map(SimNode::id).toList();
    return nodes.stream()
        .flatMap(node -> node.broker().report().replicas().stream())
        .filter(it -> it.log() == log.id() && it.role() == Role.LEADER)
        .anyMatch(it -> it.inSync().containsAll(ids));
  }

  boolean has(LogInfo log) {
    return pledged.containsKey(log.id());
  }
}
