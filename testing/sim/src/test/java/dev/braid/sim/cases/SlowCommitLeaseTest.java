package dev.braid.sim.cases;

import static dev.braid.protocol.port.Clock.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.sim.check.Sent;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * While a log commits and acknowledges messages, its groups must get them about as soon.
 *
 * <p>Trigger: each commit of a log takes over half a second, as when the disks of two of its
 * replicas are slow.
 *
 * <p>Cause: a lease may answer only a status that came before the committed entry was proposed, and
 * {@code Member.heardBy} remembers only the last two. A worker sends one every 250 ms, so both are
 * too new, and {@code SliceSender.renew} grants no lease until a commit happens to be quick.
 */
class SlowCommitLeaseTest {
  @ParameterizedTest(name = "syncs of {0} ms")
  @ValueSource(ints = {200, 800})
  void deliveryTakesOnlyAFewCommits(int syncMillis) {
    Shop shop = Shop.byHand(3, 3);
    Crew ledger = shop.ledger(2, MILLISECOND);
    shop.cluster
        .nodes()
        .forEach(it -> it.machine().disk().steadySyncTime(syncMillis * MILLISECOND));
    shop.run(10);
    Traffic traffic = shop.everyone().at(50);
    shop.run(60);
    traffic.stop();
    shop.run(60);

    assertThat(traffic.sends()).allMatch(Sent::isSaved);
    assertThat(traffic.deliveriesTo(ledger).longest())
        .as(
            "the longest delivery; the longest save took %.0f ms",
            traffic.acknowledgements().longest())
        .isLessThan(8_000);
  }
}
