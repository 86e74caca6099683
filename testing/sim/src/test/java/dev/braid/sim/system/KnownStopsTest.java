package dev.braid.sim.system;

import static dev.braid.protocol.port.Clock.SECOND;
import static java.lang.constant.ConstantDescs.CD_boolean;
import static java.lang.constant.ConstantDescs.MTD_void;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.protocol.model.LogInfo;
import dev.braid.protocol.model.NodeReport.Role;
import dev.braid.protocol.wire.Operation;
import dev.braid.sim.Mutant;
import dev.braid.sim.check.Sent;
import dev.braid.sim.cluster.SimNode;
import dev.braid.sim.cluster.SimProducer;
import dev.braid.sim.world.Machine;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeTransform;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

/**
 * The seeds excuse the stops of two open bugs. Each is shown to be matched; and a planted bug,
 * whose replica says the very same of its wait, is shown not to be.
 */
class KnownStopsTest {
  private static final String EXCUSED = "excused";
  private static final String CAUGHT = "caught";

  @Test
  void aRestartBesideADestroyedNodeIsExcused() {
    assertThat(new Stories().apply("restart beside a destroyed node")).isEqualTo(EXCUSED);
  }

  @Test
  void soIsOneOfAFourthVoterThatWasCalledOff() {
    Watched it = new Watched(9);
    int log = it.lane.log();
    Majorities alive = new Majorities(it.cluster, it.nemesis, (_, _) -> false);
    Supplier<LogInfo> listed = () -> alive.view().log(log).orElseThrow();
    List<Machine> promoters = new ArrayList<>();
    String promotion = "log " + log + ": repair step PROMOTE";
    it.cluster.aim().atLogLine(promotion, promoters::add);
    it.cluster.aim().atLogLine(promotion, _ -> it.a.machine().disk().stall(SECOND));
    it.c.destroy();
    it.cluster.await("a newcomer is promoted", () -> !promoters.isEmpty());
    it.world.runFor(SECOND / 10);
    List<SimNode> newcomers = new ArrayList<>(alive.nodesOf(listed.get().wanted()));
    newcomers.removeAll(List.of(it.a, it.b));
    SimNode fourth = newcomers.getFirst();
    fourth.machine().kill();
    fourth.start();
    it.cluster.admin().call(new Operation.DrainNode(fourth.id(), true));
    it.world.runFor(5 * SECOND);

    assertThat(alive.nodesOf(listed.get().replicas())).doesNotContain(fourth);
    assertThat(alive.hasOneFor(it.a.machine(), listed.get())).isTrue();
    Majorities rejoined = new Majorities(it.cluster, it.nemesis, it.restarts::holdsBack);
    assertThat(rejoined.hasOneFor(it.a.machine(), listed.get())).isFalse();
    assertThat(it.stops.match()).containsExactly(fourth);
  }

  @Test
  void aRestartIsNotTakenForAFounding() {
    Watched it = new Watched(3);
    it.c.destroy();
    it.a.machine().kill();
    it.a.start();
    it.world.runFor(10 * SECOND);

    assertThat(it.stops.isAnyStopped()).isTrue();
    assertThat(it.stops.matchFounders()).isEmpty();
  }

  @Test
  void aWaitWithNoRestartIsNot() throws ReflectiveOperationException {
    ClassDesc replica = ClassDesc.of("dev.braid.log.replica.Replica");
    Consumer<CodeBuilder> distrustIfCaughtUp =
        code ->
            code.aload(0)
                .invokevirtual(replica, "isCaughtUp", MethodTypeDesc.of(CD_boolean))
                .ifThen(then -> then.aload(0).invokevirtual(replica, "distrust", MTD_void));
    Mutant doubting = new Mutant().prepend("log.replica.Replica", "onRefused", distrustIfCaughtUp);

    assertThat(play(doubting, "destroyed node")).isEqualTo(CAUGHT);
  }

  @Test
  void aRestartBeforeAnyPledgeIsExcused() {
    assertThat(new Stories().apply("restart with the outage")).isEqualTo(EXCUSED);
  }

  @Test
  void aWaitForAPledgeThatWasNeverMadeIsNot() throws ReflectiveOperationException {
    Mutant idle = new Mutant().replace("log.replica.Pledges", "pledge", CodeBuilder::return_);

    assertThat(play(idle, "restart late in the outage")).isEqualTo(CAUGHT);
  }

  @Test
  void aWaitBesideAPledgeThatIsNotUsedIsNot() throws ReflectiveOperationException {
    Mutant deaf =
        new Mutant().replace("log.replica.RestartCheck", "isOfTheLatestProcess", Mutant.NO);

    assertThat(play(deaf, "restart late in the outage")).isEqualTo(CAUGHT);
  }

  @Test
  void aWaitForAnEntryThatOnlyThePledgerHadIsExcused() {
    assertThat(new Stories().apply("the pledger is ahead")).isEqualTo(EXCUSED);
  }

  @Test
  void aWaitForEntriesThatARunningReplicaHasIsNot() throws ReflectiveOperationException {
    ClassDesc inquiry = ClassDesc.of("dev.braid.log.replica.RestartCheck");
    // The mutant borrows a flag to remember that it has used a pledge.
    Consumer<CodeBuilder> remember =
        code -> code.aload(0).iconst_1().putfield(inquiry, "warned", CD_boolean);
    Consumer<CodeBuilder> neverOnAPledge =
        code ->
            code.aload(0)
                .getfield(inquiry, "warned", CD_boolean)
                .ifThen(then -> then.iconst_0().ireturn());
    Mutant blaming =
        new Mutant()
            .replace("log.replica.RestartCheck", "isAheadOfAllOthers", Mutant.YES)
            .prepend("log.replica.RestartCheck", "isOfTheLatestProcess", remember)
            .prepend("log.replica.RestartCheck", "isCoveredBy", neverOnAPledge);

    assertThat(play(blaming, "the pledger is level")).isEqualTo(CAUGHT);
  }

  @Test
  void aPledgerThatHasTestifiedIsNoLongerAwaited() {
    Watched it = new Watched(9);
    Stories.joinOnThePledgeOfB(it, true);

    it.b.start();
    String waits = Stories.waitsFor(it.b.id());
    assertThat(it.world.runUntil(() -> !it.detailOf(it.a).contains(waits), 5 * SECOND)).isTrue();

    assertThat(it.replicaOn(it.a).role()).isEqualTo(Role.CATCHING_UP);
  }

  @Test
  void aBondThatNoControllerCouldReleaseIsExcused() {
    assertThat(new Stories().apply("the controller goes in the outage")).isEqualTo(EXCUSED);
  }

  @Test
  void aBondIsReportedBesideAControllerThatAnswersAndCannotCommit() {
    Watched it = new Watched(9);
    it.world.network().isolate(it.c.machine());
    it.world.runFor(6 * SECOND);
    it.controller.forEach(node -> node.machine().disk().stall(10 * SECOND));
    it.world.network().heal();
    it.world.runFor(8 * SECOND);

    assertThat(it.detailOf(it.a)).contains("cannot work with node " + it.c.id());
    it.cluster.await("it is released", () -> it.detailOf(it.a).isEmpty());
  }

  @Test
  void aBondThatShouldHaveBeenReleasedIsNot() throws ReflectiveOperationException {
    CodeTransform keepTheBond =
        (code, element) -> {
          if (element instanceof FieldInstruction it
              && it.opcode() == Opcode.PUTFIELD
              && it.name().equalsString("bond")) {
            code.pop2();
          } else {
            code.with(element);
          }
        };
    Mutant bound = new Mutant().change("log.replica.EpochFile", "adopt", keepTheBond);

    assertThat(play(bound, "the controller goes long after the outage")).isEqualTo(CAUGHT);
  }

  private static String play(Mutant mutant, String story) throws ReflectiveOperationException {
    return mutant.<Function<String, String>>create(Stories.class).apply(story);
  }

  /** Each ends in a wait, and says what the checker makes of it. It can run within a mutant. */
  public static final class Stories implements Function<String, String> {
    @Override
    public String apply(String story) {
      boolean excused =
          switch (story) {
            case "restart beside a destroyed node" -> destroyC(true);
            case "destroyed node" -> destroyC(false);
            case "restart with the outage" -> restartAfter(0);
            case "restart late in the outage" -> restartAfter(6 * SECOND);
            case "the pledger is ahead" -> losePledger(true);
            case "the pledger is level" -> losePledger(false);
            case "the controller goes in the outage" -> loseTheController(0);
            case "the controller goes long after the outage" -> loseTheController(7 * SECOND);
            default -> throw new IllegalArgumentException(story);
          };
      return excused ? EXCUSED : CAUGHT;
    }

    private static boolean destroyC(boolean restart) {
      Watched it = new Watched(3);
      it.c.destroy();
      if (restart) {
        it.a.machine().kill();
        it.a.start();
      }
      it.world.runFor(10 * SECOND);

      assertThat(it.stops.isAnyStopped()).isTrue();
      assertThat(it.detailOf(it.a) + it.detailOf(it.b)).contains(waitsFor(it.c.id()));
      return !it.stops.match().isEmpty();
    }

    private static boolean restartAfter(long nanos) {
      Watched it = new Watched(9);
      it.c.machine().losePower();
      it.world.runFor(nanos);
      it.a.machine().kill();
      it.a.start();
      it.world.runFor(5 * SECOND);

      assertThat(it.detailOf(it.a)).contains(waitsFor(it.c.id()));
      return it.restarts.holdsBack(it.a, it.lane.log());
    }

    private static boolean losePledger(boolean ahead) {
      Watched it = new Watched(9);
      joinOnThePledgeOfB(it, ahead);

      assertThat(it.stops.isAnyStopped()).isTrue();
      return it.restarts.holdsBack(it.a, it.lane.log());
    }

    /** A goes down. B pledges against it, perhaps with an entry that C lacks, and goes down too. */
    static void joinOnThePledgeOfB(Watched it, boolean ahead) {
      SimProducer producer = it.cluster.producer(Orders.TOPIC);
      it.a.machine().losePower();
      if (ahead) {
        it.world.network().partition(List.of(it.b.machine()), List.of(it.c.machine()));
      }
      Sent sent = producer.send(it.keyInTheLane(), "");
      it.world.runFor(6 * SECOND);
      assertThat(sent.isSaved()).isEqualTo(!ahead);
      it.b.machine().losePower();
      it.a.start();
      it.world.runFor(10 * SECOND);
      assertThat(it.detailOf(it.a)).contains("without a leader " + waitsFor(it.b.id()));
    }

    private static boolean loseTheController(long nanosAfterTheOutage) {
      Watched it = new Watched(9);
      it.world.network().isolate(it.c.machine());
      it.world.runFor(6 * SECOND);
      it.world.network().heal();
      it.world.runFor(nanosAfterTheOutage);
      it.controller.forEach(node -> node.machine().losePower());
      it.world.runFor(5 * SECOND);

      assertThat(it.detailOf(it.a)).contains("cannot work with node " + it.c.id());
      return it.bonds.holdsBack(it.c, it.lane.log());
    }

    static String waitsFor(int node) {
      return "waits to hear from nodes [" + node + "]";
    }
  }
}
