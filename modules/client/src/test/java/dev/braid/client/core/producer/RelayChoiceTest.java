package dev.braid.client.core.producer;

import static dev.braid.protocol.port.Clock.SECOND;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collection;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RelayChoiceTest {
  private static final List<Integer> NODES = IntStream.rangeClosed(1, 10).boxed().toList();

  @ParameterizedTest(name = "addresses {0} apart")
  @ValueSource(ints = {1, 2, 4, 10, 256})
  void machinesSpreadEvenlyBeforeAndAfterARelayIsLost(int step) {
    List<RelayChoice> machines =
        IntStream.range(0, 150)
            .mapToObj(i -> new RelayChoice(0x0A000102 + i * step, new Random(1)))
            .toList();
    assertThat(loads(machines)).hasSize(10).allMatch(load -> load <= 18);

    machines.forEach(machine -> machine.avoid(3, 0));
    assertThat(loads(machines)).hasSize(9).allMatch(load -> load <= 21);
  }

  @Test
  void onceAllHaveFailedEachIsTriedInTurn() {
    RelayChoice choice = new RelayChoice(7, new Random(1));
    int[] tried = new int[20];
    for (int i = 0; i < tried.length; i++) {
      tried[i] = choice.among(NODES, 0);
      choice.avoid(tried[i], 0);
    }

    assertThat(IntStream.of(tried).limit(10)).containsExactlyInAnyOrderElementsOf(NODES);
    assertThat(IntStream.of(tried).skip(10)).containsExactlyInAnyOrderElementsOf(NODES);
  }

  @Test
  void aRelayThatFailsAgainIsAvoidedForLonger() {
    RelayChoice choice = new RelayChoice(7, new Random(1));
    int first = choice.among(NODES, 0);

    choice.avoid(first, 0);
    assertThat(choice.among(NODES, 59 * SECOND)).isNotEqualTo(first);
    assertThat(choice.among(NODES, 120 * SECOND)).isEqualTo(first);

    choice.avoid(first, 120 * SECOND);
    assertThat(choice.among(NODES, 239 * SECOND)).isNotEqualTo(first);
    assertThat(choice.among(NODES, 360 * SECOND)).isEqualTo(first);
  }

  private static Collection<Long> loads(List<RelayChoice> machines) {
    return machines.stream().collect(groupingBy(it -> it.among(NODES, 0), counting())).values();
  }
}
