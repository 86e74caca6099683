package dev.braid.sim.system;

import static dev.braid.protocol.port.Clock.SECOND;
import static java.lang.constant.ConstantDescs.CD_boolean;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.braid.log.ReplicaContext;
import dev.braid.protocol.model.Ids;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.Range;
import dev.braid.sim.Mutant;
import dev.braid.sim.cluster.SimNode;
import java.lang.classfile.CodeBuilder;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The seeds excuse a log that has restarted, or is new, and waits for a controller that is away. A
 * planted bug makes a log say the very same just outside those excuses.
 */
class ControllerWaitsTest {
  @Test
  void aRestartWithoutTheControllerIsExcused() {
    new Stories().accept("it serves once the controller is back");
  }

  @Test
  void butOnlyUntilTheControllerIsBack() {
    new Stories().accept("it stalls once the controller is back");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "the controller is in reach",
        "the controller stops long after the restart",
        "only one voter restarts",
        "an old log lacks a replica"
      })
  void aPlantedWaitIsCaught(String story) throws ReflectiveOperationException {
    ClassDesc check = ClassDesc.of("dev.braid.broker.recovery.MembersCheck");
    ClassDesc context = ClassDesc.of(ReplicaContext.class.getName());
    ClassDesc stories = ClassDesc.of(Stories.class.getName());
    Consumer<CodeBuilder> waitIfPlanted =
        code ->
            code.aload(0)
                .getfield(check, "context", context)
                .invokestatic(stories, "isPlantedIn", MethodTypeDesc.of(CD_boolean, context))
                .ifThen(
                    then -> {
                      then.aload(0).iconst_0().putfield(check, "passed", CD_boolean);
                      then.aload(0).iconst_1().putfield(check, "unanswered", CD_boolean);
                      then.iconst_0().ireturn();
                    });
    Mutant waiting = new Mutant().prepend("broker.recovery.MembersCheck", "review", waitIfPlanted);

    waiting.<Consumer<String>>create(Stories.class).accept(story);
  }

  /** Each asserts what the checkers make of its wait. It can run within a mutant. */
  public static final class Stories implements Consumer<String> {
    /** Each mutant has its own. */
    private static final AtomicInteger PLANTED_LOG = new AtomicInteger(-1);

    private final Watched it = new Watched(9);
    private final WriteProbes probes =
        new WriteProbes(it.cluster, it.nemesis, it.restarts, it.bonds, it.world.dice().fork());
    private int log = it.lane.log();
    private List<SimNode> voters = it.votersOf(log);

    public static boolean isPlantedIn(ReplicaContext context) {
      return context.log() == PLANTED_LOG.get();
    }

    @Override
    public void accept(String story) {
      switch (story) {
        case "it serves once the controller is back" -> {
          sendWhileTheControllerIsAway();
          awaitTheProbes();
        }
        case "it stalls once the controller is back" -> {
          sendWhileTheControllerIsAway();
          voters.forEach(node -> node.machine().disk().stall(9 * SECOND));
          assertThatThrownBy(this::awaitTheProbes).hasMessageStartingWith("BRIEF");
        }
        case "the controller is in reach" -> {
          probeFor(SECOND);
          plantAndRestart(voters);
          assertThatTheWaitIsNotExcused();
          assertThatThrownBy(this::awaitTheProbes).hasMessageStartingWith("BRIEF");
        }
        case "the controller stops long after the restart" -> {
          plantAndRestart(voters);
          it.world.runFor(3 * SECOND);
          stopTheController();
          assertThatTheWaitIsNotExcused();
        }
        case "only one voter restarts" -> {
          stopTheController();
          assertThat(it.stops.match()).isNotEmpty();
          plantAndRestart(List.of(it.b));
          assertThatTheWaitIsNotExcused();
        }
        case "an old log lacks a replica" -> {
          stopTheController();
          assertThat(it.stops.match()).isNotEmpty();
          plantAndRestart(List.of());
          it.b.destroy();
          assertThatTheWaitIsNotExcused();
        }
        default -> throw new IllegalArgumentException(story);
      }
    }

    /** The probes' few keys miss some logs. The story goes on in the one that gets most. */
    private void probeFor(long nanos) {
      probes.sendFor(nanos, 10);
      List<LaneInfo> lanes =
          it.cluster.admin().openLanes("probes").stream()
              .filter(lane -> Collections.disjoint(it.votersOf(lane.log()), it.controller))
              .toList();
      List<Integer> hit =
          Stream.generate(() -> Range.ofKey(Shoppers.anyMerchant(it.world.dice())))
              .limit(200)
              .flatMap(key -> lanes.stream().filter(lane -> lane.range().overlaps(key)))
              .map(LaneInfo::log)
              .toList();
      log = Collections.max(hit, Comparator.comparingInt(one -> Collections.frequency(hit, one)));
      voters = it.votersOf(log);
    }

    /** Returns once the controller has a leader again. */
    private void sendWhileTheControllerIsAway() {
      probeFor(6 * SECOND);
      stopTheController();
      restart(voters);
      it.world.runFor(7 * SECOND);
      awaitTheWait();
      assertThat(it.stops.match()).isNotEmpty();
      assertThat(probes.marks()).contains("known bug " + Restarts.WITHOUT_A_CONTROLLER);

      it.controller.getFirst().start();
      it.cluster.leaderOf(Ids.CONTROLLER_LOG);
    }

    /** By the open bug restart-beside-an-outage. */
    private void stopTheController() {
      it.controller.getFirst().machine().kill();
      restart(List.of(it.controller.getLast()));
      it.world.runFor(5 * SECOND);
      assertThat(it.controller).noneMatch(node -> node.leads(Ids.CONTROLLER_LOG));
    }

    private void plantAndRestart(List<SimNode> nodes) {
      PLANTED_LOG.set(log);
      restart(nodes);
    }

    private static void restart(List<SimNode> nodes) {
      nodes.forEach(node -> node.machine().kill());
      nodes.forEach(SimNode::start);
    }

    private void awaitTheProbes() {
      it.cluster.await("every probe is judged", probes::isIdle);
    }

    private void awaitTheWait() {
      it.cluster.await(
          "a replica says that it waits",
          () ->
              voters.stream()
                  .filter(SimNode::isRunning)
                  .flatMap(node -> node.broker().report().replicas().stream())
                  .anyMatch(
                      one -> one.log() == log && one.detail().endsWith("from the controller")));
    }

    private void assertThatTheWaitIsNotExcused() {
      it.world.runFor(SECOND);
      awaitTheWait();
      assertThat(voters).noneMatch(node -> it.restarts.awaitsTheController(node, log));
      assertThat(it.stops.match()).isEmpty();
    }
  }
}
