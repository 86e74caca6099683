package dev.braid.sim.cases;

import static dev.braid.protocol.port.Clock.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.broker.Tuning;
import dev.braid.log.LogSettings;
import dev.braid.protocol.model.GroupInfo;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.protocol.wire.Operation;
import dev.braid.protocol.wire.Result;
import dev.braid.sim.cluster.SimNode;
import dev.braid.sim.world.Dice;
import java.time.Duration;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Any of the nodes, or all of them, freeze for longer than a topic's retention and its group's
 * limit. The group handles whatever it is sent, so it must never be stopped.
 */
class LongFreezeTest {
  private static final Duration LIMIT = Duration.ofSeconds(8);

  static LongStream seeds() {
    return LongStream.rangeClosed(1, Long.getLong("braid.seeds", 20));
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void aGroupThatKeepsUpIsNotOvertaken(long seed) {
    int nodes = List.of(1, 3, 3, 4).get((int) (seed % 4));
    TopicSettings settings = TopicSettings.DEFAULT.withSplitting(false).withRetention(LIMIT);
    Shop shop = new Shop(seed, nodes, 3, settings, LogSettings.DEFAULT, Tuning.DEFAULT);
    Dice dice = shop.world.dice().fork();
    shop.ledger(2, 20_000);
    shop.admin.call(
        new Operation.LimitGroup(Shop.TOPIC, "ledger", LIMIT.toMillis()), Result.Done.class);
    shop.everyone().at(30);

    for (int freeze = 1; freeze <= 4; freeze++) {
      shop.world.runFor(dice.between(SECOND, 3 * SECOND));
      List<SimNode> frozen = shop.cluster.nodes().stream().filter(_ -> dice.chance(0.6)).toList();
      frozen.forEach(node -> node.machine().pause());
      shop.world.runFor(dice.between(9 * SECOND, 25 * SECOND));
      for (SimNode node : frozen) {
        shop.world.after(dice.scale(1_000, 2 * SECOND), node.machine()::resume);
      }
      shop.run(12);
      assertThat(shop.admin.view().groups())
          .as("freeze " + freeze)
          .noneMatch(GroupInfo::isOvertaken);
    }
    shop.close();
  }
}
