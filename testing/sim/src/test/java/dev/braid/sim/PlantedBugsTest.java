package dev.braid.sim;

import static dev.braid.sim.Mutant.YES;
import static java.lang.constant.ConstantDescs.CD_List;
import static java.lang.constant.ConstantDescs.CD_Object;
import static java.lang.constant.ConstantDescs.CD_String;
import static java.lang.constant.ConstantDescs.CD_boolean;
import static java.lang.constant.ConstantDescs.CD_int;
import static java.lang.constant.ConstantDescs.CD_void;
import static java.lang.constant.ConstantDescs.MTD_void;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.sim.fault.Fault;
import dev.braid.sim.fault.FaultPlan;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeTransform;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The simulator is only worth what it catches. Each test plants a bug, and runs ordinary seeds. */
class PlantedBugsTest {
  private static final int MOST_SEEDS = 3_000;

  @Test
  void anAcknowledgementBeforeTheSync() throws ReflectiveOperationException {
    assertCaught(
        new Mutant().replace("log.store.Tail", "whenDurable", Mutant.RUN_FIRST_ARGUMENT), "SYNCED");
  }

  @Test
  void aVoteFromAnOldDisk() throws ReflectiveOperationException {
    Mutant trusting = new Mutant().replace("log.replica.RestartCheck", "isCoveredBy", YES);
    assertCaught(trusting, true, "NOTHING_LOST");
  }

  @ParameterizedTest(name = "{0}")
  @CsvSource(
      textBlock =
          """
          a child does not wait for watermarks, broker.lane.NamedProducers, isAwaited, false, ONCE
          a page is taken for old news, broker.lane.Watermarks, includes, true, ONCE
          """)
  void aBugInNamedProducers(
      String bug, String type, String method, boolean answer, String invariant)
      throws ReflectiveOperationException {
    assertCaught(
        new Mutant().replace(type, method, code -> code.loadConstant(answer ? 1 : 0).ireturn()),
        invariant);
  }

  /** The leader and its log each refuse one. */
  @Test
  void anyHigherNumberIsAccepted() throws ReflectiveOperationException {
    assertCaught(
        new Mutant()
            .replace("broker.intake.RoundEnds", "extendBy", YES)
            .replace("broker.lane.NamedProducers", "follows", YES),
        "NO_GAPS");
  }

  @Test
  void anEarlyGate() throws ReflectiveOperationException {
    assertCaught(new Mutant().replace("broker.lane.Cursor", "hasReached", YES), "PARENTS_FIRST");
  }

  @Test
  void noGateAtAll() throws ReflectiveOperationException {
    assertCaught(new Mutant().replace("broker.group.LaneDelivery", "isReleased", YES), "ORDERED");
  }

  @Test
  void aSliceThatChangesHandsUnderItsLease() throws ReflectiveOperationException {
    assertCaught(new Mutant().replace("broker.group.SliceSender", "isVacant", YES), "LEASED");
  }

  @Test
  void aSliceThatIsReturnedDuringACall() throws ReflectiveOperationException {
    Consumer<CodeBuilder> never = code -> code.iconst_0().ireturn();
    assertCaught(
        new Mutant().replace("client.core.worker.HeldSlice", "isInUse", never), "ONE_CALL");
  }

  @Test
  void sequencesThatARestartForgets() throws ReflectiveOperationException {
    Mutant forgetful =
        new Mutant().replace("broker.lane.Sequences", "restore", CodeBuilder::return_);
    assertCaught(forgetful, "ONCE");
  }

  @Test
  void rowsThatGoWithoutAFloor() throws ReflectiveOperationException {
    assertCaught(Floors.ignored(), "ONCE");
  }

  @Test
  void aSealedLaneThatDeniesHavingForgotten() throws ReflectiveOperationException {
    Consumer<CodeBuilder> never = code -> code.lconst_0().lreturn();
    assertCaught(new Mutant().replace("broker.lane.Lanes", "forgottenBeforeMillis", never), "ONCE");
  }

  /** It fails only the first send, and never as "unknown". */
  @ParameterizedTest
  @ValueSource(strings = {"NOT_WRITTEN", "NO_GAPS"})
  void aCarelessFailure(String invariant) throws ReflectiveOperationException {
    ClassDesc outbox = ClassDesc.of("dev.braid.client.core.producer.Outbox");
    ClassDesc send = ClassDesc.of("dev.braid.client.core.producer.Send");
    Consumer<CodeBuilder> careless =
        code ->
            code.aload(0)
                .invokevirtual(outbox, "drain", MethodTypeDesc.of(CD_List))
                .invokeinterface(CD_List, "getFirst", MethodTypeDesc.of(CD_Object))
                .checkcast(send)
                .dup()
                .iconst_0()
                .putfield(send, "doubts", CD_int)
                .aload(1)
                .invokevirtual(send, "failed", MethodTypeDesc.of(CD_void, CD_String))
                .return_();
    assertCaught(new Mutant().replace("client.core.producer.Outbox", "fail", careless), invariant);
  }

  @Test
  void aReplicaThatNeverFetchesWhatItLacks() throws ReflectiveOperationException {
    assertCaught(new Mutant().replace("log.replica.Scrubber", "needsRepair", Mutant.NO), "COPIED");
  }

  @Test
  void childrenThatAreNeverOpened() throws ReflectiveOperationException {
    assertCaught(
        new Mutant().replace("broker.seal.Sealer", "resolve", CodeBuilder::return_), "RECOVERS");
  }

  @Test
  void aSealThatTheDirectoryIgnores() throws ReflectiveOperationException {
    assertCaught(
        new Mutant().replace("broker.cluster.Lineage", "seal", CodeBuilder::return_), "OWNED");
  }

  @Test
  void aMessageThatIsAcknowledgedAndNeverIndexed() throws ReflectiveOperationException {
    assertCaught(new Mutant().replace("broker.lane.Lane", "add", CodeBuilder::return_), "SAVED");
  }

  @ParameterizedTest(name = "{0}")
  @CsvSource(
      textBlock =
          """
          an outage counts against a message, client.core.worker.HandlerErrors, blamesMessage, true, ONLY_POISON
          progress passes a lost dead letter, broker.group.DeadLetterWriter, isAcknowledged, true, SAVED
          children start before the dead letters, broker.lane.Parking, isSettledAt, true, NO_GAPS
          live messages overtake a replay, broker.group.ReplaySender, hasReplayedAll, true, NO_GAPS
          """)
  void aBugInDeadLetters(String bug, String type, String method, boolean answer, String invariant)
      throws ReflectiveOperationException {
    assertCaught(
        new Mutant().replace(type, method, code -> code.loadConstant(answer ? 1 : 0).ireturn()),
        invariant);
  }

  @Test
  void childrenThatForgetWhatWasParked() throws ReflectiveOperationException {
    ClassDesc parking = ClassDesc.of("dev.braid.broker.lane.Parking");
    Consumer<CodeBuilder> none = code -> code.getstatic(parking, "NONE", parking).areturn();
    assertCaught(new Mutant().replace("broker.lane.Parking", "inheriting", none), "NO_GAPS");
  }

  /** Only seeds with no other kind of fault are run, so the rule for this one must catch it. */
  @ParameterizedTest(name = "{0} {1}")
  @CsvSource({"SINGLE, OUTAGE", "SINGLE, PARTITION", "LONG, POWER_LOSS"})
  void aFailoverThatTakesSevenSeconds(FaultPlan.Style style, Fault fault)
      throws ReflectiveOperationException {
    CodeTransform tenTimesAsLong =
        (code, element) -> {
          if (element instanceof InvokeInstruction call
              && call.name().equalsString("setLeaderHeartbeatTimeoutSecs")) {
            code.loadConstant(10L).lmul();
          }
          code.with(element);
        };
    Mutant patient = new Mutant().change("log.raft.RaftScheduler", "config", tenTimesAsLong);

    assertCaughtUnder(style, fault, patient, "BRIEF");
  }

  /** It looks like restart-beside-an-outage, but the replica that waits has not just restarted. */
  @ParameterizedTest(name = "{0} {1}")
  @CsvSource({"BURST, DESTROY, RECOVERS", "LONG, KILL, BRIEF"})
  void aReplicaThatInquiresAgainWhenAPeerGoesDown(
      FaultPlan.Style style, Fault fault, String invariant) throws ReflectiveOperationException {
    ClassDesc replica = ClassDesc.of("dev.braid.log.replica.Replica");
    Consumer<CodeBuilder> distrustIfCaughtUp =
        code ->
            code.aload(0)
                .invokevirtual(replica, "isCaughtUp", MethodTypeDesc.of(CD_boolean))
                .ifThen(then -> then.aload(0).invokevirtual(replica, "distrust", MTD_void));
    Mutant doubting = new Mutant().prepend("log.replica.Replica", "onRefused", distrustIfCaughtUp);

    assertCaughtUnder(style, fault, doubting, invariant);
  }

  private static void assertCaughtUnder(
      FaultPlan.Style style, Fault fault, Mutant mutant, String invariant)
      throws ReflectiveOperationException {
    LongPredicate hasOnlyThatFault =
        seed -> {
          FaultPlan plan = FaultPlan.of(seed);
          return plan.style() == style && plan.mix().stream().allMatch(fault::equals);
        };

    Optional<String> found =
        new Hunt(mutant, false, invariant + ":").search(400_000, hasOnlyThatFault);

    System.out.println(found);
    assertThat(found).isPresent();
  }

  private static void assertCaught(Mutant mutant, String invariant)
      throws ReflectiveOperationException {
    assertCaught(mutant, false, invariant);
  }

  private static void assertCaught(Mutant mutant, boolean logOnly, String invariant)
      throws ReflectiveOperationException {
    Optional<String> found =
        new Hunt(mutant, logOnly, invariant + ":").search(MOST_SEEDS, _ -> true);
    System.out.println(found);
    assertThat(found).isPresent();
  }
}
