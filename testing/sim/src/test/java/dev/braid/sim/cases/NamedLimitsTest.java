package dev.braid.sim.cases;

import static dev.braid.protocol.port.Clock.SECOND;
import static dev.braid.protocol.wire.NumberOutcome.STORED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.knownbugs.KnownBug;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.sim.cluster.SimCluster;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Open bugs of named producers. Each test's first case is its control. */
class NamedLimitsTest {
  private static final String TOPIC = "payments";

  private final SimCluster cluster = SimCluster.start(3);

  @BeforeEach
  void createTheTopic() {
    cluster.admin().createTopic(TOPIC, 1, TopicSettings.DEFAULT.withSplitting(false));
    cluster.world().runFor(2 * SECOND);
  }

  /** The forger is given the ID, which spares the search for a name that yields it. */
  @ParameterizedTest(name = "with the same ID: {0}")
  @ValueSource(booleans = {false, true})
  @KnownBug(value = "forged-id", failure = "the name's send: .*another principal", cases = "true")
  void aPrincipalThatComesFirstShutsNoNameOut(boolean forged) {
    NamedCopy victim = new NamedCopy(cluster, "shop", TOPIC, "outbox");
    NamedCopy other = new NamedCopy(cluster, "forger", TOPIC, "collision");
    if (forged) {
      other.id = victim.id;
    }
    assertThat(other.sendRows(1_000, 1_001)).containsExactly(STORED);

    List<Object> answers = victim.sendRows(0, 1);

    assertThat(answers).as("the name's send: %s", victim.complaint).containsExactly(STORED);
  }
}
