package dev.braid.client.core.producer;

import static dev.braid.protocol.port.Clock.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.protocol.model.Message;
import dev.braid.protocol.model.Records;
import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

class SurgingKeysTest {
  private final SurgingKeys surges = new SurgingKeys();
  private final Random random = new Random(1);
  private final Map<String, Integer> rates = new TreeMap<>();
  private int othersRate = 75;
  private long now = SECOND;

  @Test
  void aSaleSurgesWithinItsFirstSecondAndNoOtherKeyDoes() {
    run(60);
    rates.put("sale", 250);

    Map<String, Integer> marked = run(1);
    assertThat(marked).containsOnlyKeys("sale");
    assertThat(marked.get("sale")).isGreaterThan(150);
    run(60);
    assertThat(run(1)).containsOnlyKeys("sale");
  }

  @Test
  void aLargeKeyIsJudgedAgainstItsOwnPast() {
    rates.put("large", 1_000);
    run(5);
    assertThat(run(30)).isEmpty();

    rates.put("sale", 600);
    assertThat(run(10)).containsOnlyKeys("sale");
    rates.put("large", 3_000);
    assertThat(run(3)).containsOnlyKeys("sale", "large");
  }

  @Test
  void aSurgeEndsWhenItsRateFalls() {
    run(60);
    rates.put("sale", 1_000);
    run(10);
    rates.put("sale", 10);
    run(2);

    assertThat(run(5)).isEmpty();
  }

  @Test
  void manySalesSurgeAtOnce() {
    run(60);
    for (int i = 0; i < 40; i++) {
      rates.put("sale-" + i, 200);
    }
    run(2);

    assertThat(run(1).keySet()).isEqualTo(rates.keySet());
  }

  /** Keys near what the counts can miss come and go from view. */
  @Test
  void noSteadyKeyOfABusyProducerSurges() {
    othersRate = 10_000;
    for (int i = 1; i <= 12; i++) {
      rates.put("large-" + i, 4_000 / i);
    }
    run(5);

    assertThat(run(20)).isEmpty();
    assertThat(surges.usualPerSecond()).isBetween(20_000.0, 25_000.0);
  }

  @Test
  void aNewProducersKeysAreJudgedAgainstTheFloorUntilTheyHaveAPast() {
    rates.put("large", 500);
    assertThat(run(1)).containsOnlyKeys("large");
    run(3);
    assertThat(run(5)).isEmpty();
  }

  /** Sends at random, and returns how many of each key's sends were marked. */
  private Map<String, Integer> run(int seconds) {
    int total = othersRate + rates.values().stream().mapToInt(it -> it).sum();
    Supplier<String> other = () -> "merchant-" + random.nextInt(5_000);
    Map<String, Integer> marked = new HashMap<>();
    for (int i = 0; i < seconds * total; i++) {
      int draw = random.nextInt(total);
      String key = null;
      for (Map.Entry<String, Integer> each : rates.entrySet()) {
        draw -= each.getValue();
        key = key == null && draw < 0 ? each.getKey() : key;
      }
      key = key == null ? other.get() : key;
      Send send = sendOf(key, "order-" + i);
      now += SECOND / total;
      surges.classify(send, now);
      if (send.isSurge()) {
        marked.merge(key, 1, Integer::sum);
      }
    }
    return marked;
  }

  static Send sendOf(String key, String subKey) {
    return new Send(Records.encode(1, 0, 0, Message.of(key, subKey, new byte[0])), 0) {
      @Override
      protected void saved() {}

      @Override
      protected void failed(String reason) {}
    };
  }
}
