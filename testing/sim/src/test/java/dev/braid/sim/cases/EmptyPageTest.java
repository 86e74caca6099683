package dev.braid.sim.cases;

import static dev.braid.protocol.port.Clock.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.Page;
import dev.braid.protocol.wire.Operation;
import dev.braid.protocol.wire.Reply;
import dev.braid.protocol.wire.Result;
import dev.braid.sim.world.Machine;
import dev.braid.sim.world.SimNetwork;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A slice is owed word of offsets that held nothing for it, as its worker connects again. */
class EmptyPageTest {
  private final Shop shop = Shop.byHand(3, 1);
  private final Crew ledger = shop.ledger(1, MILLISECOND);
  private final Machine worker = ledger.workers.getFirst().machine();
  private final SimNetwork network = shop.world.network();

  /** Neither messages nor a lease may be sent just then, so only that word announces the slice. */
  @Test
  void noPageRunsBackwards() {
    LaneInfo child = passAStuckParent();
    Machine leader = shop.cluster.leaderOf(child.log()).machine();
    List<Page> pages = pagesSent();
    shop.merchant("good").ofOneOrder("order").at(500);

    for (int round = 0; round < 3; round++) {
      pass(true);
      shop.run(3.07);
      Runnable unblock = network.blockDials("the worker's", (from, _) -> from == worker);
      shop.cluster.nodes().forEach(node -> network.reset(worker, node.machine()));
      pass(false);
      shop.run(0.1);
      shop.cluster.nodes().stream()
          .filter(node -> node.machine() != leader)
          .forEach(node -> node.machine().disk().stall(800 * MILLISECOND));
      unblock.run();
      shop.run(1);
    }

    assertThat(pages).isNotEmpty().filteredOn(it -> it.to() < it.from()).isEmpty();
    ledger.throwOn(_ -> false);
    shop.close();
  }

  private LaneInfo passAStuckParent() {
    ledger.throwOn(it -> it.message().key().equals("bad"));
    ledger.group.mayPass(it -> it.message().key().equals("bad"));
    shop.producers.getFirst().send("bad", "order");
    shop.everyone().burst(20);
    shop.run(5);
    LaneInfo parent = shop.startingLanes.getFirst();
    return shop.admin.move(parent.id(), parent.log() % 3 + 1);
  }

  private void pass(boolean on) {
    shop.admin.call(new Operation.PassStuck(Shop.TOPIC, "ledger", on), Result.Done.class);
  }

  private List<Page> pagesSent() {
    List<Page> pages = new ArrayList<>();
    network.tap(
        frame -> {
          if (frame.to() == worker
              && Reply.CODEC.decode(frame.bytes()) instanceof Reply.Deliver it) {
            pages.add(it.page());
          }
          return 0;
        });
    return pages;
  }
}
