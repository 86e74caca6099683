package dev.braid.sim.cases;

import static dev.braid.protocol.port.Clock.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.protocol.model.LogInfo;
import dev.braid.protocol.model.NodeReport;
import dev.braid.protocol.model.ReplicaId;
import dev.braid.sim.check.Sent;
import dev.braid.sim.cluster.SimNode;
import dev.braid.sim.cluster.Trap;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

/** A node says that its clock is wrong if, and only if, it is. */
class BlamedClocksTest {
  @Test
  void aMinorityOfSlowClocksMisleadsNoNodeThatTalksMostlyToThem() {
    Shop shop = Shop.byHand(9, 18);
    List<Integer> slow = slowDownThreePeersOfALeader(shop);
    shop.run(15);

    assertThat(blamedDuring(shop, 10)).containsExactlyElementsOf(slow);
    List<Sent> sends = shop.everyone().burst(400).sends();
    long now = shop.world.wallMillis();
    shop.close();
    assertThat(sends)
        .allMatch(it -> Math.abs(it.stored().orElseThrow().timeMillis() - now) < 1_000);
  }

  @Test
  void congestionIsNoWrongClock() {
    Shop shop = Shop.byHand(3, 3);
    SimNode congested = shop.cluster.nodes().getLast();
    Set<Integer> blamed = new TreeSet<>();
    Trap inbound = shop.cluster.aim().atFrame(it -> it.to() == congested.machine()).always();
    for (int millis = 100; millis <= 3_000; millis += 50) {
      inbound.hold(millis * MILLISECOND);
      blamed.addAll(blamedDuring(shop, 1));
    }

    assertThat(blamed).isEmpty();
  }

  @Test
  void norIsCongestionBothWays() {
    Shop shop = Shop.byHand(3, 3);
    SimNode congested = shop.cluster.nodes().getLast();
    for (int millis = 100; millis <= 3_000; millis += 100) {
      shop.world.network().impair(congested.machine(), millis * MILLISECOND, 0);
      assertThat(blamedDuring(shop, 1)).isEmpty();
    }
  }

  private static Set<Integer> blamedDuring(Shop shop, int seconds) {
    Set<Integer> blamed = new TreeSet<>();
    for (int step = 0; step < 10 * seconds; step++) {
      shop.run(0.1);
      shop.cluster.nodes().stream()
          .map(node -> node.broker().report())
          .filter(it -> Math.abs(it.clockSkewMillis()) > NodeReport.MAX_CLOCK_SKEW_MILLIS)
          .forEach(it -> blamed.add(it.node()));
    }
    return blamed;
  }

  /** Makes three clocks ten minutes slow: peers of the leader that has the fewest. */
  private static List<Integer> slowDownThreePeersOfALeader(Shop shop) {
    List<LogInfo> logs = shop.admin.view().logs();
    Map<Integer, Set<Integer>> peers = new TreeMap<>();
    for (LogInfo log : logs) {
      for (ReplicaId voter : log.voters()) {
        if (voter.node() != log.leader()) {
          peers.computeIfAbsent(log.leader(), _ -> new TreeSet<>()).add(voter.node());
          peers.computeIfAbsent(voter.node(), _ -> new TreeSet<>()).add(log.leader());
        }
      }
    }
    int controller = logs.getFirst().leader();
    peers.remove(controller);
    peers.values().forEach(it -> it.add(controller));
    List<Integer> slow =
        Collections.min(peers.values(), Comparator.comparingInt(Set::size)).stream()
            .limit(3)
            .toList();
    slow.forEach(id -> shop.cluster.nodes().get(id - 1).machine().skewWallClock(-600_000));
    return slow;
  }
}
