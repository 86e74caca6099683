package dev.braid.sim;

import static dev.braid.protocol.port.Clock.MILLISECOND;
import static dev.braid.protocol.port.Clock.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.knownbugs.KnownBug;
import dev.braid.protocol.model.GroupInfo;
import dev.braid.protocol.model.Ids;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.protocol.wire.Operation;
import dev.braid.protocol.wire.Result;
import dev.braid.sim.cluster.SimCluster;
import dev.braid.sim.cluster.SimGroup;
import dev.braid.sim.cluster.SimNode;
import dev.braid.sim.cluster.SimProducer;
import dev.braid.sim.cluster.SimWorker;
import dev.braid.sim.world.World;
import java.time.Duration;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * A leader is frozen for a minute, which is longer than its topic's retention and its group's
 * limit. Another replica takes over at once, and the group keeps up throughout.
 *
 * <p>As the old leader wakes, it still believes that it leads. {@code Housekeeper.tick} measures
 * its stale cursor against a clock that has run on ({@code LaggingGroups.overLimit}), with no
 * commit to show that it leads. If its heartbeat leaves before it hears of the new term, the
 * controller commits {@code GroupOvertaken}: {@code Directory.isNews} asks for no term. The group
 * stops for good, every log drops its progress, and retention drops what it has not read.
 *
 * <p>It is a race between timers and frames, so the freeze begins at ten different moments.
 */
class StaleLeaderOvertakesTest {
  private static final String TOPIC = "orders";
  private static final String GROUP = "ledger";
  private static final Duration LIMIT = Duration.ofSeconds(30);

  private final SimCluster cluster = SimCluster.start(3);
  private final World world = cluster.world();

  /** A freeze of 20 s is within the limit, and is the control. */
  static Stream<Arguments> freezes() {
    return Stream.of(20, 60)
        .flatMap(seconds -> IntStream.range(0, 10).mapToObj(i -> Arguments.of(seconds, 30 * i)));
  }

  @ParameterizedTest(name = "frozen for {0} s, {1} ms into a second")
  @MethodSource("freezes")
  @KnownBug(value = "stale-leader-overtakes", cases = "60", sometimes = true)
  void aGroupThatKeepsUpIsNotOvertaken(int seconds, int millis) {
    cluster
        .admin()
        .createTopic(TOPIC, 3, TopicSettings.DEFAULT.withSplitting(false).withRetention(LIMIT));
    SimGroup group = cluster.group(TOPIC, GROUP);
    cluster
        .admin()
        .call(new Operation.LimitGroup(TOPIC, GROUP, LIMIT.toMillis()), Result.Done.class);
    SimWorker worker = cluster.worker(group);
    SimProducer producer = cluster.producer(TOPIC);
    int[] sent = {0};
    world.repeatUntil(
        world.now() + 100 * SECOND,
        10 * MILLISECOND,
        world.dice().fork(),
        () -> producer.send("m" + sent[0]++, ""));
    world.runFor(5 * SECOND + millis * MILLISECOND);
    SimNode controller = cluster.leaderOf(Ids.CONTROLLER_LOG);
    SimNode leader =
        cluster.admin().openLanes(TOPIC).stream()
            .map(LaneInfo::log)
            .map(cluster::leaderOf)
            .filter(node -> node != controller)
            .findFirst()
            .orElseThrow();

    leader.machine().pause();
    world.runFor(seconds * SECOND);
    assertThat(group.handled()).as("the group keeps up").hasSizeGreaterThan(sent[0] - 10);
    leader.machine().resume();
    world.runFor(10 * SECOND);

    assertThat(cluster.admin().view().groups()).noneMatch(GroupInfo::isOvertaken);
    assertThat(worker.isStopped()).isFalse();
  }
}
