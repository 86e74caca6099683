package dev.braid.sim.cases;

import static dev.braid.protocol.port.Clock.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.protocol.model.Range;
import dev.braid.protocol.wire.Reply;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** A new leader knows what is usual for its keys. */
class SurgeAfterAFailoverTest {
  private final Shop shop = new Shop(3, 3);
  private final Map<Long, Range> granted = new HashMap<>();

  /** By the range of each slice of one key: what its leases have said. */
  private final Map<Range, Set<Boolean>> isSurge = new HashMap<>();

  @Test
  void aSaleIsStillASurgeAndALargeKeyIsNot() {
    watchLeasesOf(shop.ledger(10, MILLISECOND));
    shop.everyone().at(100);
    String large = Shop.keysIn(shop.startingLanes.getFirst().range(), 1).getFirst();
    String sale = Shop.keysIn(shop.startingLanes.getLast().range(), 1).getFirst();
    shop.merchant(large).at(1_200);
    shop.run(6);
    shop.merchant(sale).at(1_500);
    shop.run(1);

    shop.cluster.leaderOf(shop.lanesOf(sale).getFirst().log()).machine().kill();
    shop.run(2);
    isSurge.clear();
    shop.run(4);

    assertThat(leasesOf(sale)).containsExactly(true);
    assertThat(leasesOf(large)).containsExactly(false);
    shop.close();
  }

  private Set<Boolean> leasesOf(String key) {
    Set<Boolean> all = new HashSet<>();
    isSurge.forEach(
        (range, said) -> all.addAll(range.overlaps(Range.ofKey(key)) ? said : Set.of()));
    return all;
  }

  private void watchLeasesOf(Crew crew) {
    shop.world
        .network()
        .tap(
            frame -> {
              if (crew.workers.stream().anyMatch(it -> it.machine() == frame.to())) {
                hear(Reply.CODEC.decode(frame.bytes()));
              }
              return 0;
            });
  }

  private void hear(Reply reply) {
    if (reply instanceof Reply.Assign assign && assign.range().isWithinOneKey()) {
      granted.put(assign.grant(), assign.range());
    } else if (reply instanceof Reply.Lease lease) {
      for (long grant : lease.grants()) {
        if (granted.containsKey(grant)) {
          isSurge
              .computeIfAbsent(granted.get(grant), _ -> new HashSet<>())
              .add(lease.surges().contains(grant));
        }
      }
    }
  }
}
