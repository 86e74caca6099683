package dev.braid.sim.cases;

import static dev.braid.protocol.port.Clock.MILLISECOND;
import static dev.braid.sim.cases.Shop.QUIET_MILLIS;
import static dev.braid.sim.cases.Shop.TOPIC;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.protocol.model.GroupSettings;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.wire.Operation;
import dev.braid.protocol.wire.Result;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each group has its own place and pace. */
@Execution(ExecutionMode.CONCURRENT)
class GroupsTest {
  private static final String HOT = "hot";
  private static final int ERA_MESSAGES = 200;

  @ParameterizedTest(name = "{0} slow workers")
  @ValueSource(ints = {1, 4})
  void aSlowGroupAndAStoppedOneDelayNeitherAFastOneNorTheProducers(int slowWorkers) {
    Shop shop = new Shop(3, 3);
    Crew fast = shop.ledger(6, MILLISECOND / 10);
    Crew slow = shop.crew("slow", GroupSettings.DEFAULT).hire(slowWorkers, 5 * MILLISECOND);
    Crew stopped = shop.crew("stopped", GroupSettings.DEFAULT);
    Traffic mates = shop.matesOf(HOT).at(50);
    shop.run(3);
    Traffic sale = shop.merchant(HOT).at(5_000);
    shop.run(4);
    sale.stop();
    mates.stop();
    fast.awaitCaughtUp();

    assertThat(slow.group.handled().size()).isLessThan(sale.count() / 2);
    for (Traffic traffic : List.of(mates, sale)) {
      assertThat(traffic.acknowledgements().worstSecondP99()).isLessThan(QUIET_MILLIS);
      assertThat(traffic.deliveriesTo(fast).worstSecondP99()).isLessThan(QUIET_MILLIS);
    }
    slow.workers.forEach(worker -> worker.costing(20_000));
    stopped.hire(2, 20_000);
    shop.close();
  }

  @ParameterizedTest(name = "from era {0}")
  @ValueSource(ints = {0, 1, 2, 3})
  void aGroupStartsAtATimeAnywhereInTheLineage(int era) {
    Past past = new Past();
    past.assertGets(past.crew(past.millis.get(era), era), era);
  }

  @Test
  void aGroupStartsAtTheBeginning() {
    Past past = new Past();
    past.assertGets(past.crew(GroupSettings.BEGINNING, 0), 0);
  }

  @Test
  void aGroupStartsAtTheEnd() {
    Past past = new Past();
    past.assertGets(past.crew(GroupSettings.END, 4), 4);
  }

  @ParameterizedTest(name = "to era {0}")
  @ValueSource(ints = {0, 1, 2, 3})
  void aSeekReplaysAcrossLineageToWorkersThatKeepRunning(int era) {
    Past past = new Past();
    Crew crew = past.crew(GroupSettings.BEGINNING, 0);
    crew.awaitCaughtUp();
    crew.group.forget();
    crew.group.owedSince(past.nanos.get(era));
    past.shop.admin.call(
        new Operation.SeekGroup(TOPIC, crew.group.name(), past.millis.get(era)), Result.Done.class);
    past.assertGets(crew, era);
  }

  @Test
  void aSeekToTheEndSkipsABacklogAcrossLineage() {
    Past past = new Past();
    Crew crew = past.shop.crew("ledger", GroupSettings.DEFAULT);
    past.shop.admin.call(
        new Operation.SeekGroup(TOPIC, "ledger", GroupSettings.END), Result.Done.class);
    crew.group.owedSince(past.shop.world.now());
    past.assertGets(crew.hire(3, 20_000), 4);
  }

  /** Four eras of messages: two in the first lane, one in its children, and one after a merge. */
  private static final class Past {
    final Shop shop = Shop.byHand(3, 1);
    final Traffic traffic = shop.everyone();
    final List<Long> millis = new ArrayList<>();
    final List<Long> nanos = new ArrayList<>();

    Past() {
      addEra();
      addEra();
      List<LaneInfo> children = shop.admin.split(shop.startingLanes.getFirst().id(), 4);
      addEra();
      shop.admin.merge(children);
      addEra();
    }

    private void addEra() {
      millis.add(shop.world.wallMillis());
      nanos.add(shop.world.now());
      shop.run(0.01);
      traffic.burst(ERA_MESSAGES);
      shop.run(1);
    }

    Crew crew(long startMillis, int era) {
      Crew crew = shop.crew("ledger", new GroupSettings(startMillis, true));
      crew.group.owedSince(era < nanos.size() ? nanos.get(era) : shop.world.now());
      return crew.hire(3, 20_000);
    }

    /** Adds one more era, after one more split. */
    void assertGets(Crew crew, int fromEra) {
      shop.admin.split(shop.openLanes().getFirst().id(), 2);
      addEra();
      shop.close();
      assertThat(crew.group.handled())
          .hasSameElementsAs(traffic.sends().subList(fromEra * ERA_MESSAGES, traffic.count()));
    }
  }
}
