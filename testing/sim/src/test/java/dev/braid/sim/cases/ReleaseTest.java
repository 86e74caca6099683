package dev.braid.sim.cases;

import static dev.braid.protocol.port.Clock.MILLISECOND;
import static dev.braid.protocol.port.Clock.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.client.core.Call;
import dev.braid.client.core.Contact;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.NodeReport;
import dev.braid.protocol.model.Position;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.protocol.port.Host;
import dev.braid.protocol.wire.Operation;
import dev.braid.protocol.wire.Reply;
import dev.braid.protocol.wire.Request;
import dev.braid.protocol.wire.Result;
import dev.braid.sim.check.Sent;
import dev.braid.sim.cluster.SimWorker;
import dev.braid.sim.world.SimNetwork;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An operator releases a parked order, beside a limit on lag, a merge or a quota. */
class ReleaseTest {
  private final Shop shop =
      new Shop(
          3, 1, TopicSettings.DEFAULT.withSplitting(false).withRetention(Duration.ofSeconds(2)));
  private final Crew ledger = shop.ledger(2, MILLISECOND);

  /** The order has no live message, and all the others are handled at once. */
  @Test
  void aLongReplayDoesNotGetItsGroupOvertaken() {
    List<Sent> order = replaySlowlyWithALimit(200);
    shop.run(40);

    assertThat(ledger.workers).noneMatch(SimWorker::isStopped);
    assertThat(order).allMatch(ledger::hasHandled);
    shop.close();
  }

  /** The checker sees to their order. */
  @Test
  void aLiveMessageStillWaitsForTheReplay() {
    List<Sent> order = replaySlowlyWithALimit(40);
    shop.run(3);
    Sent live = shop.producers.getFirst().send("shop", "bad");
    shop.run(10);

    assertThat(ledger.handledAt(live)).isGreaterThan(ledger.handledAt(order.getLast()));
    shop.close();
  }

  @Test
  void aReleaseInAParentThatTheGroupHasLeftNamesTheChild() {
    Merge merge = mergeBesideAnUnfinishedLane();

    assertThat(release(merge.parent, shop.cursorOf(merge.child)))
        .asString()
        .contains("Release it again in lane " + merge.child.id());
    ledger.workers.forEach(worker -> worker.setPaused(false));
    shop.run(3);
    assertThat(release(merge.child)).isEqualTo(new Result.Done());
    shop.close();
    assertThat(merge.order).allMatch(ledger::hasHandled);
  }

  @Test
  void aSubKeyCanBeReleasedWhereItIsListed() {
    Merge merge = mergeBesideAnUnfinishedLane();

    assertThat(List.of(merge.parent, merge.child))
        .filteredOn(lane -> !shop.cursorOf(lane).parked().isEmpty())
        .map(this::release)
        .containsExactly(new Result.Done());
    ledger.workers.forEach(worker -> worker.setPaused(false));
    shop.run(3);
    assertThat(merge.order).allMatch(ledger::hasHandled);
    assertThat(shop.cursorOf(merge.child).parked()).isEmpty();
    shop.close();
  }

  /** Whichever of its frames is late, and however little. */
  @ParameterizedTest(name = "after {0} of its frames, the rest are {1} ms late")
  @CsvSource({"0, 20000", "1, 20000", "1, 1800"})
  void aDiscardThatTimedOutDropsNothingAfterALaterRelease(int prompt, int lateMillis) {
    LaneInfo lane = shop.startingLanes.getFirst();
    List<Sent> order = park(lane, 5);
    ledger.rejectOn(delivery -> delivery.message().subKey().equals("bad"));
    NodeReport.OfCursor cursor = shop.cursorOf(lane);
    var discard =
        new Operation.ReleaseSubKey(lane.id(), cursor.group(), cursor.parked().getFirst().id(), 3);
    shop.cluster
        .aim()
        .atRequest(Request.Call.class, it -> it.operation().equals(discard))
        .skipping(prompt)
        .hold(lateMillis * MILLISECOND)
        .always();
    Host host = shop.cluster.client("operator").boot();
    var leader = new Contact(List.of(shop.cluster.leaderOf(lane.log()).machine().address()), "");
    host.loop().execute(() -> Call.start(host, leader, discard, 40 * MILLISECOND, _ -> {}));
    shop.run(0.05);

    assertThat(release(lane)).isEqualTo(new Result.Done());
    shop.run(30);
    ledger.throwOn(_ -> false);
    assertThat(release(lane)).isEqualTo(new Result.Done());
    shop.run(5);

    assertThat(order).allMatch(ledger::hasHandled);
  }

  @Test
  void aReleaseWhoseAnswerIsLostRunsOnceAndSaysSo() {
    LaneInfo lane = shop.startingLanes.getFirst();
    park(lane, 2);
    ledger.throwOn(_ -> false);
    NodeReport.OfCursor cursor = shop.cursorOf(lane);
    var release =
        new Operation.ReleaseSubKey(lane.id(), cursor.group(), cursor.parked().getFirst().id(), 0);
    RawClient operator =
        new RawClient(shop.cluster, "operator", shop.cluster.leaderOf(lane.log())).greet();
    shop.run(0.1);
    List<Result> answers = new ArrayList<>();
    operator.onReply = reply -> answers.add(((Reply.Answer) reply).result());
    operator.send(new Request.Call(1, release));
    shop.run(0.1);
    var ticket = Optional.of(((Result.Issued) answers.removeFirst()).ticket());

    for (int attempt = 0; attempt < 2; attempt++) {
      operator.send(new Request.Call(1, release, ticket));
      shop.run(3);
    }

    assertThat(answers).containsExactly(new Result.Done(), new Result.Done());
  }

  @Test
  void norInASealedLane() {
    LaneInfo lane = shop.startingLanes.getFirst();
    List<Sent> uncopied = parkAtTheQuota(lane);
    shop.admin.split(lane.id(), 2);
    List<Sent> inChild = shop.merchant("shop").ofOneOrder("bad").burst(3).sends();
    assertThat(release(lane)).isEqualTo(new Result.Done());
    shop.run(30);

    assertThat(uncopied).allMatch(ledger::hasHandled);
    assertThat(inChild).allMatch(ledger::hasHandled);
    shop.close();
  }

  @Test
  void aReleaseNeedsNoRoomForMoreDeadLetters() {
    assertThat(releaseAtTheQuota()).allMatch(ledger::hasHandled);
  }

  /** The checker sees to their order. */
  @Test
  void aReleaseThatWaitedForRoomDeliversEveryMessage() {
    List<Sent> later = releaseAtTheQuota();
    limitDeadLetters(Long.MAX_VALUE);
    shop.run(10);

    assertThat(later).allMatch(ledger::hasHandled);
    shop.close();
  }

  /** The replay gives up on its copies. While its slice is recalled, they are made after all. */
  @Test
  void aReleaseGoesBackForNothingThatIsTrimmedMeanwhile() {
    LaneInfo lane = shop.startingLanes.getFirst();
    List<Sent> later = parkAtTheQuota(lane);
    assertThat(release(lane)).isEqualTo(new Result.Done());
    shop.run(1);
    long until = shop.world.now() + 15 * SECOND;
    shop.world.network().tap(frame -> isARecall(frame) ? Math.max(0, until - shop.world.now()) : 0);
    shop.cluster.await("the replay gives up", () -> shop.marks("group.unparked") > 0);
    limitDeadLetters(Long.MAX_VALUE);
    shop.run(30);

    assertThat(later).allMatch(ledger::hasHandled);
    shop.close();
  }

  private boolean isARecall(SimNetwork.Frame frame) {
    return ledger.workers.stream().anyMatch(worker -> worker.machine() == frame.to())
        && Reply.CODEC.decode(frame.bytes()) instanceof Reply.Revoke;
  }

  private List<Sent> releaseAtTheQuota() {
    LaneInfo lane = shop.startingLanes.getFirst();
    List<Sent> later = parkAtTheQuota(lane);
    assertThat(release(lane)).isEqualTo(new Result.Done());
    shop.run(30);
    return later;
  }

  /** Returns the order's messages that came after the dead-letter topic had filled. */
  private List<Sent> parkAtTheQuota(LaneInfo lane) {
    park(lane, 2);
    limitDeadLetters(1);
    shop.run(2);
    List<Sent> later = shop.merchant("shop").ofOneOrder("bad").burst(3).sends();
    shop.run(2);
    return later;
  }

  private void limitDeadLetters(long bytes) {
    TopicSettings settings = shop.admin.view().topic("orders.dead").orElseThrow().settings();
    shop.admin.call(
        new Operation.AlterTopic("orders.dead", settings.withQuotaBytes(bytes)), Result.Done.class);
  }

  private record Merge(LaneInfo parent, LaneInfo child, List<Sent> order) {}

  /** The order is parked in one parent, and the workers are paused. */
  private Merge mergeBesideAnUnfinishedLane() {
    LaneInfo root = shop.startingLanes.getFirst();
    List<LaneInfo> halves =
        shop.admin.split(root.id(), 2).stream()
            .map(half -> half.log() == root.log() ? half : shop.admin.move(half.id(), root.log()))
            .toList();
    int index = halves.getFirst().range().contains(Position.of("shop", "bad")) ? 0 : 1;
    LaneInfo parent = halves.get(index);
    List<Sent> order = park(parent, 2);
    ledger.workers.forEach(worker -> worker.setPaused(true));
    shop.run(1);
    shop.merchants(Shop.keysIn(halves.get(1 - index).range(), 1)).burst(1);
    shop.run(1);
    LaneInfo child = shop.admin.merge(halves);
    shop.run(8);
    return new Merge(parent, child, order);
  }

  private List<Sent> replaySlowlyWithALimit(int letters) {
    LaneInfo lane = shop.startingLanes.getFirst();
    shop.everyone().at(10);
    List<Sent> order = park(lane, letters);
    shop.admin.call(new Operation.LimitGroup(Shop.TOPIC, "ledger", 4_000), Result.Done.class);
    ledger.workers.forEach(
        worker ->
            worker.delaying(it -> it.message().subKey().equals("bad") ? 150 * MILLISECOND : 0));
    assertThat(release(lane)).isEqualTo(new Result.Done());
    return order;
  }

  /** The handler is then mended. */
  private List<Sent> park(LaneInfo lane, int letters) {
    shop.admin.call(
        new Operation.SetDeadLetters(Shop.TOPIC, "ledger", "orders.dead", 2), Result.Done.class);
    ledger.rejectOn(delivery -> delivery.message().subKey().equals("bad"));
    List<Sent> order = shop.merchant("shop").ofOneOrder("bad").burst(letters).sends();
    shop.cluster.await(
        "they are dead letters",
        () -> shop.cursorOf(lane).parked().stream().anyMatch(it -> it.letters() == letters));
    ledger.throwOn(_ -> false);
    return order;
  }

  private Result release(LaneInfo lane) {
    return release(lane, shop.cursorOf(lane));
  }

  private Result release(LaneInfo lane, NodeReport.OfCursor cursor) {
    return shop.admin.call(
        new Operation.ReleaseSubKey(lane.id(), cursor.group(), cursor.parked().getFirst().id(), 0));
  }
}
