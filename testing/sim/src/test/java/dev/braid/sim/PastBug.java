package dev.braid.sim;

import static dev.braid.protocol.port.Clock.SECOND;
import static dev.braid.sim.Mutant.NO;
import static dev.braid.sim.Mutant.YES;
import static java.lang.constant.ConstantDescs.CD_List;
import static java.lang.constant.ConstantDescs.CD_Object;
import static java.lang.constant.ConstantDescs.CD_boolean;
import static java.lang.constant.ConstantDescs.CD_int;
import static java.lang.constant.ConstantDescs.CD_long;
import static java.lang.constant.ConstantDescs.CD_void;

import dev.braid.sim.fault.Fault;
import dev.braid.sim.fault.FaultPlan;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.Label;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.util.Arrays;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/** Bugs that 100,000 seeds of an earlier fault generator missed, each with its fix removed. */
@SuppressWarnings({"ImmutableEnumChecker", "UnnecessaryLambda"}) // The lambdas hold no state.
enum PastBug {
  RETENTION_BY_THE_WALL_CLOCK(
      "RETAINED",
      with(Fault.WRONG_CLOCK),
      it -> it.replace("broker.lead.LeaderClock", "uptimeMillis", PastBug::wallClockUptime)),
  TRIM_BY_A_STALE_DIRECTORY(
      "SAVED|RETAINED|NO_GAPS",
      any(),
      it -> it.replace("broker.controller.HeldAnswers", "unconfirmed", PastBug::empty)),
  REOPENED_FROM_ONE_COPY(
      "NOTHING_LOST|AGREEMENT|OWNED|SAVED|RETAINED|ONCE",
      with(Fault.UNMOUNT),
      it -> it.replace("log.replica.RestartCheck", "counts", YES)),
  READ_ERROR_TAKEN_FOR_A_POWER_CUT(
      "NOTHING_LOST|AGREEMENT|OWNED|SAVED|RETAINED|ONCE",
      with(Fault.READ_ERROR),
      it -> it.replace("log.store.Recovery", "onReadError", CodeBuilder::return_)),
  REUSED_ID(
      "OWNED|SAVED|RETAINED|ONCE|SYNCED|n\\d'* stopped",
      with(Fault.REUSED_ID),
      it ->
          it.replace("broker.cluster.Fence", "accepts", YES)
              .replace("broker.node.MetadataStore", "onReplacedBy", CodeBuilder::return_)
              .replace("broker.cluster.Peers", "followMetadata", CodeBuilder::return_)
              .replace("log.Epochs", "supersedes", NO)),
  READMITTED_DISK(
      "NOTHING_LOST|AGREEMENT|OWNED|SAVED|RETAINED|ONCE",
      with(Fault.READMITTED_DISK),
      it -> it.replace("log.Epochs", "supersedes", NO)),
  CLONED_DISK(
      "OWNED|SAVED|RETAINED|ONCE|SYNCED|n\\d'* stopped",
      with(Fault.CLONED_DISK),
      it -> it.replace("log.Epochs", "supersedes", NO)),
  LATE_ANSWER_TO_A_REPAIR(
      "COPIED",
      with(Fault.LATE_REPAIR),
      it ->
          it.replace("log.replica.SegmentRepair", "liesWithin", YES)
              .replace("broker.storage.Inventory", "stillNeeded", PastBug::none)),
  REUSED_ADDRESS(
      "FENCED",
      with(Fault.REUSED_ADDRESS),
      it -> it.replace("broker.cluster.Fence", "accepts", YES)),
  MAP_OF_A_DELETED_TOPIC(
      "SAVED|RETAINED",
      any(),
      it -> it.replace("broker.cluster.LinearizableReads", "await", Mutant.RUN_FIRST_ARGUMENT)),
  DELETED_PARENT_TAKEN_FOR_FINISHED(
      "NO_GAPS", any(), it -> it.replace("broker.group.ParentGate", "isGroupDeleted", NO)),
  COMMAND_RUN_TWICE(
      "SAVED|RETAINED|NO_GAPS",
      any(),
      it ->
          it.replace("broker.controller.Receipts", "answerTo", PastBug::empty)
              .replace("broker.controller.ControllerLeader", "outOfTurn", PastBug::empty)),
  FOLLOWERS_IGNORE_THE_RESERVE(
      "RESERVE",
      any(),
      it ->
          it.replace("log.raft.Followers", "lacksRoom", NO)
              .replace("log.replica.Leadership", "quorumHasRoom", YES)),
  REFILLS_IGNORE_THE_RESERVE(
      "RESERVE", any(), it -> it.replace("log.replica.SnapshotFetcher", "fits", YES)),
  TWO_VOTERS(
      "RECOVERS|BRIEF",
      any(),
      it ->
          it.prepend("log.replica.Membership", "stepIfAtRest", PastBug::removeBeforePromoting)
              .prepend("log.replica.Membership", "canSpareAVoter", PastBug::yesIfTwoVoters)
              .replace("protocol.Invariant", "check", CodeBuilder::return_)),
  ENDLESS_ELECTIONS(
      "n\\d stopped: .*Not enough capacity",
      plan -> plan.spanNanos() > 200 * SECOND,
      it ->
          it.replace("log.raft.Raft", "isRingFull", NO)
              .replace("log.raft.Raft", "onSyncing", CodeBuilder::return_)),
  UNREACHABLE_NODE_TAKEN_FOR_UP(
      "BRIEF|RECOVERS",
      with(Fault.UNREACHABLE_NODE),
      it ->
          it.replace("broker.cluster.PeerMessage$Heartbeat", "answered", YES)
              .change("broker.controller.Liveness", "changes", PastBug::ignoreRestarts)),
  CLIENTS_WAIT_OUT_A_CUT(
      "BRIEF", singly(Fault.CLIENTS_CUT), it -> it.replace("client.core.Links", "isUnusable", NO)),
  RELAY_NEVER_REPLACED(
      "BRIEF",
      singly(Fault.BRIDGE, Fault.ONE_WAY),
      it -> it.replace("client.core.producer.NodeRouter", "moveHomeTo", CodeBuilder::return_)),
  LATE_VOUCH_IGNORED(
      "RECOVERS",
      with(Fault.DESTROY, Fault.REUSED_ADDRESS),
      it -> it.prepend("log.replica.RestartCheck", "tryToConclude", PastBug::yesIfOver)),
  SLOW_FOUNDING(
      "n\\d stopped: .*UnsupportedOperation",
      any(),
      it -> it.change("broker.controller.ControllerLeader", "rearrange", PastBug::skipCopies));

  private static final ClassDesc OPTIONAL = ClassDesc.of("java.util.Optional");
  private static final ClassDesc MEMBERSHIP = type("log.replica.Membership");
  private static final ClassDesc MEMBERS = type("log.Members");
  private static final ClassDesc REPLICA_ID = type("protocol.model.ReplicaId");

  /** How a seed that finds it fails. */
  final String symptom;

  /** Which seeds could find it at all. The rest are skipped, only to save time. */
  final Predicate<FaultPlan> needs;

  final UnaryOperator<Mutant> plant;

  PastBug(String symptom, Predicate<FaultPlan> needs, UnaryOperator<Mutant> plant) {
    this.symptom = symptom;
    this.needs = needs;
    this.plant = plant;
  }

  /** Whether the log's own scenario, which is far cheaper, is the one to find it. */
  boolean isOfTheLog() {
    return switch (this) {
      case REOPENED_FROM_ONE_COPY, READ_ERROR_TAKEN_FOR_A_POWER_CUT, ENDLESS_ELECTIONS -> true;
      case READMITTED_DISK -> true;
      default -> false;
    };
  }

  /** Whether finding it takes so many seeds that only {@code -Dbraid.slow=true} tries. */
  boolean isRare() {
    return switch (this) {
      case READ_ERROR_TAKEN_FOR_A_POWER_CUT, DELETED_PARENT_TAKEN_FOR_FINISHED, TWO_VOTERS -> true;
      case ENDLESS_ELECTIONS, LATE_VOUCH_IGNORED, SLOW_FOUNDING -> true;
      case RELAY_NEVER_REPLACED, LATE_ANSWER_TO_A_REPAIR -> true;
      default -> false;
    };
  }

  private static Predicate<FaultPlan> any() {
    return _ -> true;
  }

  private static Predicate<FaultPlan> with(Fault... anyOf) {
    return plan -> Arrays.stream(anyOf).anyMatch(plan.mix()::contains);
  }

  private static Predicate<FaultPlan> singly(Fault... anyOf) {
    return with(anyOf).and(plan -> plan.style() == FaultPlan.Style.SINGLE);
  }

  private static ClassDesc type(String name) {
    return ClassDesc.of("dev.braid." + name);
  }

  private static void empty(CodeBuilder code) {
    code.invokestatic(OPTIONAL, "empty", MethodTypeDesc.of(OPTIONAL)).areturn();
  }

  private static void none(CodeBuilder code) {
    code.invokestatic(CD_List, "of", MethodTypeDesc.of(CD_List), true).areturn();
  }

  /** {@code return max(lanes.clock().uptimeMillis(), node.loop().wallMillis())} */
  private static void wallClockUptime(CodeBuilder code) {
    ClassDesc self = type("broker.lead.LeaderClock");
    ClassDesc lanes = type("broker.lane.Lanes");
    ClassDesc clock = type("broker.lane.LogClock");
    ClassDesc node = type("broker.cluster.LogContext");
    ClassDesc loop = type("protocol.port.Loop");
    code.aload(0)
        .getfield(self, "lanes", lanes)
        .invokevirtual(lanes, "clock", MethodTypeDesc.of(clock))
        .invokevirtual(clock, "uptimeMillis", MethodTypeDesc.of(CD_long))
        .aload(0)
        .getfield(self, "node", node)
        .invokevirtual(node, "loop", MethodTypeDesc.of(loop))
        .invokeinterface(loop, "wallMillis", MethodTypeDesc.of(CD_long))
        .invokestatic(
            ClassDesc.of("java.lang.Math"), "max", MethodTypeDesc.of(CD_long, CD_long, CD_long))
        .lreturn();
  }

  /** With three voters, it removes the outgoing one at the moment when it should promote. */
  private static void removeBeforePromoting(CodeBuilder code) {
    ClassDesc step = type("log.store.MemberChange$Step");
    Label asUsual = code.newLabel();
    voterCount(code).iconst_3().if_icmpne(asUsual);
    code.aload(0).getfield(MEMBERSHIP, "promoting", REPLICA_ID).ifnull(asUsual);
    code.aload(0).aconst_null().putfield(MEMBERSHIP, "promoting", REPLICA_ID);
    code.aload(0)
        .getstatic(step, "REMOVE", step)
        .aload(0)
        .aload(1)
        .invokevirtual(MEMBERSHIP, "outgoing", MethodTypeDesc.of(OPTIONAL, MEMBERS))
        .invokevirtual(OPTIONAL, "get", MethodTypeDesc.of(CD_Object))
        .checkcast(REPLICA_ID)
        .invokevirtual(MEMBERSHIP, "change", MethodTypeDesc.of(CD_void, step, REPLICA_ID))
        .return_()
        .labelBinding(asUsual);
  }

  private static void yesIfTwoVoters(CodeBuilder code) {
    Label asUsual = code.newLabel();
    voterCount(code).iconst_2().if_icmpne(asUsual).iconst_1().ireturn().labelBinding(asUsual);
  }

  private static CodeBuilder voterCount(CodeBuilder code) {
    return code.aload(1)
        .invokevirtual(MEMBERS, "voters", MethodTypeDesc.of(CD_List))
        .invokeinterface(CD_List, "size", MethodTypeDesc.of(CD_int));
  }

  /** Uses a list itself, wherever the method copies it into an {@code ArrayList}. */
  private static void skipCopies(CodeBuilder code, CodeElement element) {
    if (element instanceof InvokeInstruction call
        && call.owner().name().equalsString("java/util/ArrayList")) {
      code.dup_x2().with(element).pop();
    } else {
      code.with(element);
    }
  }

  /** A node must also have heard of the controller's last start, which takes a round trip too. */
  private static void ignoreRestarts(CodeBuilder code, CodeElement element) {
    code.with(element);
    if (element instanceof InvokeInstruction call && call.name().equalsString("restarted")) {
      code.pop2().lconst_0();
    }
  }

  private static void yesIfOver(CodeBuilder code) {
    code.aload(0)
        .invokevirtual(type("log.replica.RestartCheck"), "isOver", MethodTypeDesc.of(CD_boolean))
        .ifThen(then -> then.iconst_1().ireturn());
  }
}
