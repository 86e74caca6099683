package dev.braid.sim.cases;

import static dev.braid.protocol.port.Clock.MILLISECOND;
import static dev.braid.protocol.port.Clock.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.client.core.worker.HandlerLimits;
import dev.braid.knownbugs.KnownBug;
import dev.braid.protocol.model.DeadLetterPolicy;
import dev.braid.protocol.model.Delivery;
import dev.braid.protocol.model.Failure;
import dev.braid.protocol.model.GroupSettings;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.MessageId;
import dev.braid.protocol.model.NodeReport;
import dev.braid.protocol.wire.Operation;
import dev.braid.protocol.wire.Result;
import dev.braid.sim.check.Sent;
import dev.braid.sim.cluster.SimNode;
import dev.braid.sim.cluster.SimWorker;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A message that kills each worker that is called with it, or hangs it for good. */
class DeadlyMessageTest {
  private static final long FOR_GOOD = 36_000 * SECOND;

  private Shop shop;
  private Crew ledger;
  private boolean isMended;

  private void open(int lanes) {
    shop = Shop.byHand(3, lanes);
    ledger = shop.crew("ledger", GroupSettings.DEFAULT);
    ledger.throwOn(this::isDeadly);
  }

  private boolean isDeadly(Delivery delivery) {
    return !isMended && delivery.message().subKey().equals("bad");
  }

  private Sent sendDeadly() {
    return shop.producers.getFirst().send("shop", "bad");
  }

  /** The call begins, and its process ends before it can say anything. */
  private Supervisor dying(int workers, HandlerLimits limits) {
    return new Supervisor(
        shop,
        ledger,
        workers,
        limits,
        worker ->
            worker.delaying(
                it -> {
                  if (!isDeadly(it)) {
                    return 0;
                  }
                  shop.world.after(0, worker::kill);
                  return FOR_GOOD;
                }));
  }

  private Supervisor hanging(int workers, HandlerLimits limits) {
    return new Supervisor(shop, ledger, workers, limits, this::hangOnIt);
  }

  private void hangOnIt(SimWorker worker) {
    worker.delaying(it -> isDeadly(it) ? FOR_GOOD : 0);
  }

  private LaneInfo lane() {
    return shop.startingLaneOf("shop");
  }

  private List<Failure> stuck() {
    return shop.startingLanes.stream()
        .flatMap(it -> shop.cursorOf(it).stuck().stream())
        .map(NodeReport.OfStuck::failure)
        .toList();
  }

  private void failOver() {
    SimNode leader = shop.cluster.leaderOf(lane().log());
    leader.machine().losePower();
    shop.run(5);
    leader.start();
    shop.run(10);
  }

  @ParameterizedTest(name = "{0} workers, batches of {1}, {2} at once, {3} lanes, behind {4}")
  @CsvSource({"1, 1, 1, 1, 0", "1, 500, 1, 8, 3000", "3, 1, 16, 8, 3000", "2, 500, 4, 1, 3000"})
  void oneThatKillsIsNamedWhileAllOthersGoOnAndCanBeSkipped(
      int workers, int batch, int concurrency, int lanes, int before) {
    open(lanes);
    Traffic others = shop.everyone().burst(before);
    shop.run(1);
    Sent bad = sendDeadly();
    others.burst(1_000).at(20);
    shop.run(1);
    Supervisor supervisor = dying(workers, SimWorker.limits(batch, concurrency));
    shop.run(100);
    others.stop();
    shop.run(20);

    assertThat(others.sends()).allMatch(ledger::hasHandled);
    assertThat(stuck()).extracting(Failure::id).containsExactly(bad.id());
    assertThat(stuck().getFirst().error()).isEqualTo(Failure.CRASH);
    assertThat(supervisor.restarts()).isBetween(5, 11);

    Sent next = shop.producers.getFirst().send("shop", "sound");
    ledger.group.maySkip(bad.id());
    var skip = new Operation.SkipMessage(lane().id(), shop.cursorOf(lane()).group(), bad.id());
    shop.admin.call(skip, Result.Done.class);
    shop.close();
    assertThat(ledger.hasHandled(next)).isTrue();
  }

  /** Nothing but an operator's word passes it, and its sub-key keeps its order. */
  @Test
  void itIsRetriedEverMoreRarelyUntilTheHandlerIsMended() {
    open(1);
    Supervisor supervisor = dying(2, SimWorker.ONE_AT_A_TIME);
    shop.run(1);
    shop.admin.call(new Operation.SetDeadLetters(Shop.TOPIC, "ledger", "dead", 1));
    List<Sent> order = List.of(sendDeadly(), sendDeadly());
    shop.run(600);

    assertThat(supervisor.restarts()).isBetween(9, 11);
    assertThat(shop.cursorOf(lane()).parked()).isEmpty();
    isMended = true;
    shop.run(485);
    assertThat(order).allMatch(ledger::hasHandled);
    assertThat(stuck()).isEmpty();
    shop.close();
  }

  @Test
  void aNewLeaderListsItAtOnceAndLosesOneWorkerToIt() {
    open(1);
    Sent bad = sendDeadly();
    Supervisor supervisor = dying(1, SimWorker.ONE_AT_A_TIME);
    shop.run(60);
    int before = supervisor.restarts();
    SimNode leader = shop.cluster.leaderOf(lane().log());
    leader.machine().losePower();
    shop.run(3);

    assertThat(stuck()).extracting(Failure::id).containsExactly(bad.id());
    shop.run(20);
    assertThat(supervisor.restarts()).isLessThanOrEqualTo(before + 1);
  }

  @Test
  void itIsNamedAgainIfItIsDeadLetteredAndReleasedTooSoon() {
    open(1);
    Sent bad = sendDeadly();
    dying(1, SimWorker.limits(500, 1));
    shop.run(40);
    shop.admin.call(
        new Operation.SetDeadLetters(Shop.TOPIC, "ledger", "dead", DeadLetterPolicy.MANUAL));
    int group = shop.cursorOf(lane()).group();
    shop.admin.call(
        new Operation.DeadLetterMessage(lane().id(), group, bad.id()), Result.Done.class);
    Sent later = sendDeadly();
    shop.run(5);
    assertThat(stuck()).isEmpty();
    long parked = shop.cursorOf(lane()).parked().getFirst().id();
    shop.admin.call(new Operation.ReleaseSubKey(lane().id(), group, parked, 0), Result.Done.class);
    shop.run(40);

    assertThat(shop.cursorOf(lane()).stuck())
        .singleElement()
        .matches(it -> it.replayed() && it.failure().id().equals(bad.id()));
    isMended = true;
    shop.run(70);
    assertThat(ledger.handledAt(later)).isGreaterThanOrEqualTo(ledger.handledAt(bad));
    shop.close();
  }

  @Test
  void theChildrenOfItsLaneGoOnOnceTheGroupPasses() {
    open(1);
    sendDeadly();
    shop.run(1);
    shop.admin.split(lane().id(), 2);
    Traffic others = shop.everyone().burst(100);
    dying(1, SimWorker.ONE_AT_A_TIME);
    shop.run(40);
    assertThat(others.sends()).noneMatch(ledger::hasHandled);

    ledger.group.mayPass(it -> it.message().subKey().equals("bad"));
    shop.admin.call(new Operation.PassStuck(Shop.TOPIC, "ledger", true), Result.Done.class);
    shop.run(10);
    assertThat(others.sends()).allMatch(ledger::hasHandled);
    isMended = true;
    shop.run(70);
    shop.close();
  }

  @Test
  void workersThatDieForOtherReasonsHaveNoMessageBlamed() {
    open(8);
    Traffic backlog = shop.everyone().burst(20_000);
    shop.run(3);
    Set<MessageId> blamed = new HashSet<>();
    for (int starts = 0; starts < 12; starts++) {
      SimWorker worker = ledger.start(SimWorker.limits(100, 1)).costing(10 * MILLISECOND);
      shop.run(4);
      worker.kill();
      stuck().forEach(it -> blamed.add(it.id()));
    }
    ledger.start(SimWorker.limits(100, 1)).costingPerCall(50 * MILLISECOND);
    shop.run(60);

    assertThat(blamed).isEmpty();
    assertThat(backlog.sends()).allMatch(ledger::hasHandled);
    shop.close();
  }

  /** As an archive's do while its bucket refuses them. */
  @Test
  void copiersThatKeepDyingHaveNoMessageBlamed() {
    shop = Shop.byHand(3, 1);
    ledger = shop.crew("archive-0000002a", GroupSettings.DEFAULT.withStrict(false));
    ledger.throwOn(this::isDeadly);
    sendDeadly();
    Supervisor supervisor = dying(1, SimWorker.ONE_AT_A_TIME);
    shop.run(40);

    assertThat(supervisor.restarts()).isGreaterThan(10);
    assertThat(stuck()).isEmpty();
  }

  @ParameterizedTest(name = "{0} workers, batches of {1}")
  @CsvSource({"1, 500", "2, 1"})
  void oneThatHangsHasItsWorkersRestartedEverMoreRarely(int workers, int batch) {
    open(8);
    shop.merchant("shop").burst(5);
    Sent bad = sendDeadly();
    shop.run(1);
    Supervisor supervisor = hanging(workers, SimWorker.limits(batch, 1));
    shop.run(200);
    Traffic others = shop.everyone().burst(100);
    shop.run(100);

    assertThat(others.sends().stream().filter(it -> !ledger.hasHandled(it)).count())
        .as("of 100 other keys' messages")
        .isZero();
    assertThat(stuck()).extracting(Failure::id).containsExactly(bad.id());
    shop.run(500);
    assertThat(supervisor.restarts()).isBetween(3, 7);
    assertThat(ledger.workers.getFirst().problem()).asString().contains("have all timed out");
    isMended = true;
    shop.run(600);
    assertThat(ledger.hasHandled(bad)).isTrue();
  }

  /** The release is at fault, so every message kills until that is replaced. */
  @Test
  @KnownBug(value = "mended-deploy-waits-out-its-pauses", failure = "20 s after the mend")
  void aMendedReleaseIsSoonSentWhatABrokenOneDiedOn() {
    open(1);
    var _ = dying(2, SimWorker.ONE_AT_A_TIME);
    List<Sent> sends =
        IntStream.range(0, 8)
            .mapToObj(i -> shop.producers.getFirst().send("shop" + i, "bad"))
            .toList();
    shop.run(600);
    isMended = true;
    shop.run(20);
    long waiting = sends.stream().filter(it -> !ledger.hasHandled(it)).count();
    shop.run(480);

    assertThat(sends).as("once the longest pause has passed").allMatch(ledger::hasHandled);
    assertThat(waiting).as("unhandled 20 s after the mend").isZero();
  }

  /** With nothing to restart them, the others are all that the group has. */
  @Test
  void workersThatHaveStoppedStillCountAfterAFailover() {
    open(1);
    ledger.hire(3, MILLISECOND).workers.forEach(this::hangOnIt);
    Sent bad = sendDeadly();
    shop.run(150);
    assertThat(ledger.workers).filteredOn(SimWorker::isStopped).hasSize(2);
    failOver();
    failOver();
    shop.run(60);
    Traffic others = shop.everyone().burst(100);
    shop.run(5);
    assertThat(others.sends()).allMatch(ledger::hasHandled);

    isMended = true;
    ledger.hire(1, MILLISECOND);
    shop.run(130);
    assertThat(ledger.hasHandled(bad)).as("once a worker has joined").isTrue();
  }

  @Test
  void aPauseOfItsProcessIsNoPartOfThatMinute() {
    open(1);
    isMended = true;
    SimWorker worker = ledger.start(SimWorker.ONE_AT_A_TIME);
    worker.slowNextCall(105 * SECOND);
    sendDeadly();
    shop.run(2);
    worker.machine().pause();
    shop.run(100);
    worker.machine().resume();
    shop.run(10);

    assertThat(worker.isStopped()).isFalse();
  }

  @ParameterizedTest(name = "a call of {0} s")
  @ValueSource(ints = {85, 95})
  void aWorkerStopsOnlyAMinuteAfterItsLastCallHasTimedOut(int seconds) {
    open(1);
    isMended = true;
    SimWorker worker = ledger.start(SimWorker.ONE_AT_A_TIME);
    worker.slowNextCall(seconds * SECOND);
    sendDeadly();
    shop.run(100);

    assertThat(worker.isStopped()).isEqualTo(seconds > 90);
  }
}
