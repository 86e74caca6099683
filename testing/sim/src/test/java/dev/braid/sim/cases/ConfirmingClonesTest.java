package dev.braid.sim.cases;

import static dev.braid.protocol.port.Clock.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.braid.client.core.Contact;
import dev.braid.client.core.producer.ProducerBudget;
import dev.braid.client.core.producer.ProducerCore;
import dev.braid.client.core.producer.Send;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.Message;
import dev.braid.protocol.model.Records;
import dev.braid.protocol.port.Host;
import dev.braid.sim.Floors;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A send was buffered as its process was cloned. One clone saves it, and confirms its row away. */
class ConfirmingClonesTest {
  private static final long ID = 7;

  private final Shop shop = Shop.byHand(3, 9);
  private final int log = shop.startingLanes.getFirst().log();
  private final List<LaneInfo> lanes =
      shop.startingLanes.stream().filter(lane -> lane.log() == log).toList();
  private final Clone first = new Clone("first");
  private final Clone second = new Clone("second");

  @ParameterizedTest
  @ValueSource(strings = {"open", "split", "moved"})
  void theOtherStopsAndStoresNoSecondCopy(String lane) {
    first.send(lanes.get(0));
    first.send(lanes.get(1));
    if (lane.equals("split")) {
      shop.admin.split(lanes.get(0).id(), 2);
    } else if (lane.equals("moved")) {
      lanes.forEach(it -> shop.admin.move(it.id(), log % 3 + 1));
    }
    second.send(lanes.get(0));

    assertThat(second.outcomes)
        .as("the second clone")
        .singleElement()
        .asString()
        .contains("unknown: ", "clone");
    first.send(lanes.get(0));
    assertThat(first.outcomes).containsExactly("saved", "saved", "saved");
  }

  /**
   * The second has the number of the floor, but it follows a record that is not the lane's last.
   */
  @Test
  void aSendDoesNotContinueFromAFloor() {
    first.send(lanes.get(0));
    first.send(lanes.get(1));
    second.send(lanes.get(2), lanes.get(2));

    assertThat(second.outcomes).hasSize(2).allMatch(it -> it.contains("clone"));
    assertThat(shop.admin.read(lanes.get(2).id())).isEmpty();
  }

  @Test
  void withoutTheFloorASealSendsItOnToBeStoredAgain() throws ReflectiveOperationException {
    Runnable scenario = Floors.ignored().create(AfterASplit.class);

    assertThatThrownBy(scenario::run).hasMessageContaining("the second clone");
  }

  /** Runs within a mutant. */
  public static final class AfterASplit implements Runnable {
    @Override
    public void run() {
      new ConfirmingClonesTest().theOtherStopsAndStoresNoSecondCopy("split");
    }
  }

  private final class Clone {
    final List<String> outcomes = new ArrayList<>();
    private final Host host;
    private final ProducerCore core;

    Clone(String name) {
      host = shop.cluster.client(name).boot();
      var seeds = List.of(shop.cluster.nodes().getFirst().machine().address());
      core = new ProducerCore(host, new Contact(seeds, ""), Shop.TOPIC, new ProducerBudget(32));
      host.loop().execute(() -> core.start(10 * SECOND, _ -> {}));
      shop.run(1);
    }

    void send(LaneInfo... to) {
      int before = outcomes.size();
      for (int i = 0; i < to.length; i++) {
        Send send = sendTo(to[i], before + i);
        host.loop().execute(() -> core.send(send));
      }
      shop.cluster.await("all are answered", () -> outcomes.size() == before + to.length);
    }

    private Send sendTo(LaneInfo lane, int counter) {
      Message message = Message.of(Shop.keysIn(lane.range(), 1).getFirst(), "order", new byte[0]);
      return new Send(Records.encode(ID, counter, 0, message), host.loop().nanos() + 10 * SECOND) {
        @Override
        protected void saved() {
          outcomes.add("saved");
        }

        @Override
        protected void failed(String reason) {
          outcomes.add((mayBeWritten() ? "unknown: " : "not written: ") + reason);
        }
      };
    }
  }
}
