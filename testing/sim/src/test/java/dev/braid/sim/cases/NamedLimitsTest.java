package dev.braid.sim.cases;

import static dev.braid.protocol.port.Clock.SECOND;
import static dev.braid.protocol.wire.NumberOutcome.STORED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.knownbugs.KnownBug;
import dev.braid.protocol.model.Delivery;
import dev.braid.protocol.model.MessageId;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.sim.cluster.SimCluster;
import java.util.List;
import java.util.Set;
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

  /** The name is remembered for 20 s, in place of 7 days. */
  @ParameterizedTest(name = "after {0} s")
  @ValueSource(ints = {10, 120})
  @KnownBug(
      value = "named-replay-stored-again",
      failure = "each row once. Expected size: 10 but was: 20",
      cases = "120")
  void aLateReplayStoresNothingTwice(int seconds) {
    assertThat(new NamedCopy(cluster, "", TOPIC, "outbox", 20_000).sendRows(0, 10))
        .containsOnly(STORED);
    cluster.world().runFor(seconds * SECOND);

    new NamedCopy(cluster, "", TOPIC, "outbox", 20_000).sendRows(0, 10);

    long lane = cluster.admin().openLanes(TOPIC).getFirst().id();
    List<MessageId> stored = cluster.admin().read(lane).stream().map(Delivery::id).toList();
    assertThat(Set.copyOf(stored)).hasSize(10);
    assertThat(stored).as("each row once").hasSize(10);
  }
}
