package dev.braid.client.core.producer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.protocol.model.Ids;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

class OutboxesTest {
  private final Outboxes outboxes = new Outboxes();

  @Test
  void itHoldsWhatAnOrderedMapWould() {
    Map<Long, Outbox> model = new LinkedHashMap<>();
    Random random = new Random(1);
    for (int step = 0; step < 5_000; step++) {
      long lane = Ids.of(1 + random.nextInt(20), 1 + random.nextInt(10));
      Outbox outbox = model.remove(lane);
      assertThat(outboxes.get(lane)).isSameAs(outbox);
      if (outbox == null) {
        model.put(lane, new Outbox(lane, step));
        outboxes.add(model.get(lane));
      } else {
        assertThat(outboxes.remove(outbox)).isTrue();
      }
      assertThat(outboxes.toList().equals(model.values().stream().toList())).isTrue();
    }
  }

  @Test
  void removingOneAgainLeavesItsLanesNext() {
    Outbox first = new Outbox(7, 0);
    Outbox next = new Outbox(7, 1);
    outboxes.add(first);
    outboxes.remove(first);
    assertThat(outboxes.isEmpty()).isTrue();
    outboxes.add(next);

    assertThat(outboxes.remove(first)).isFalse();
    assertThat(outboxes.get(7)).isSameAs(next);
    assertThat(outboxes.oldest()).isSameAs(next);
  }
}
