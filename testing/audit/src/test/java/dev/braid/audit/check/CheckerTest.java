package dev.braid.audit.check;

import static dev.braid.audit.history.History.MILLISECOND;
import static dev.braid.audit.history.History.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.audit.history.Event;
import dev.braid.audit.history.Event.Answer;
import dev.braid.audit.history.Event.Born;
import dev.braid.audit.history.Event.Copy;
import dev.braid.audit.history.Event.Crashed;
import dev.braid.audit.history.Event.Fault;
import dev.braid.audit.history.Event.Group;
import dev.braid.audit.history.Event.Handled;
import dev.braid.audit.history.Event.Led;
import dev.braid.audit.history.Event.Owners;
import dev.braid.audit.history.Event.Resumed;
import dev.braid.audit.history.Event.Sealed;
import dev.braid.audit.history.Event.Sent;
import dev.braid.audit.history.Event.Stored;
import dev.braid.audit.history.Event.Trouble;
import dev.braid.audit.history.History;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.MessageId;
import dev.braid.protocol.model.Range;
import dev.braid.protocol.model.Seal;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A small, true history passes. For every rule, a doctored copy of it breaks that rule. */
class CheckerTest {
  private static final long T = 100 * SECOND;
  private static final long LATER = T + SECOND;
  private static final LaneInfo ROOT = lane(10_001, Range.ALL, 0);
  private static final LaneInfo LEFT = lane(20_001, Range.ALL.part(0, 2), 1, ROOT.id());
  private static final LaneInfo RIGHT = lane(30_002, Range.ALL.part(1, 2), 1, ROOT.id());
  private static final LaneInfo MERGED = lane(40_003, Range.ALL, 2, LEFT.id(), RIGHT.id());

  private final List<Event> events = new ArrayList<>();

  /** One message's life: sent, stored and handled. */
  private record Life(Sent sent, Stored stored, Handled handled) {}

  private final Life warmUp = live(0, 1, "z", ROOT, 0);
  private final Life first = live(1, 1, "a", ROOT, T);
  private final Life pipelined = live(2, 1, "a", ROOT, T + 100);
  private final Life handedOn = live(3, 2, "a", ROOT, T + 10 * MILLISECOND);
  private final Life grandchild = live(4, 2, "b", MERGED, T + 20 * MILLISECOND);

  CheckerTest() {
    events.add(new Group("g", true, true));
    List.of(ROOT, LEFT, RIGHT, MERGED).forEach(lane -> events.add(new Born(lane)));
    events.add(seal(Seal.Kind.SPLIT, LEFT, RIGHT));
    events.add(seal(Seal.Kind.MERGE, MERGED));
    events.add(new Owners(T, "test", List.of(LEFT.range(), RIGHT.range())));
    events.add(new Led(T, 1, 1, List.of(1, 2, 3), List.of("a", "b", "c")));
    events.add(new Led(T, 3, 3, List.of(3, 4, 5), List.of("c", "d", "e")));
  }

  @Test
  void aTrueHistoryPassesAfterARoundTripThroughItsFile(@TempDir Path folder) throws IOException {
    history().write(folder.resolve("history"));
    History read = History.read(folder.resolve("history"));
    assertThat(read.all(Event.class)).isEqualTo(events);
    assertThat(Checker.check(read, true).broken()).isEmpty();
  }

  @ParameterizedTest
  @EnumSource
  void aDoctoredHistoryIsCaught(Rule rule) {
    doctor(rule);
    assertThat(broken()).contains(rule);
  }

  @Test
  void aSlowKeyIsExcusedOnlyIfTheFailedNodeLedItOrItsParent() {
    handleAt(grandchild, T + SECOND);
    events.add(new Fault(T, T + SECOND, "kill", List.of(2)));
    assertThat(broken()).containsExactly(Rule.QUIET);
    events.set(events.size() - 1, new Fault(T, T + SECOND, "kill", List.of(1)));
    assertThat(broken()).isEmpty();
  }

  @Test
  void aFaultOnTwoNodesExcusesOnlyTheLogsThatLoseTheirMajorityAndOnlyFor5SecondsMore() {
    handleAt(live(5, 2, "c", MERGED, T + 20 * SECOND), T + 21 * SECOND);
    events.add(new Fault(T + 10 * SECOND, T + 16 * SECOND, "kill", List.of(2, 4)));
    assertThat(broken()).containsExactly(Rule.QUIET);
    events.set(
        events.size() - 1, new Fault(T + 10 * SECOND, T + 14 * SECOND, "kill", List.of(4, 5)));
    assertThat(broken()).containsExactly(Rule.QUIET);
    events.set(
        events.size() - 1, new Fault(T + 10 * SECOND, T + 16 * SECOND, "kill", List.of(4, 5)));
    assertThat(broken()).isEmpty();
  }

  @Test
  void aSlowLeaderThatGoesOnLeadingExcusesItsKeysOnlyForAFailover() {
    handleAt(live(5, 2, "c", MERGED, T + 8 * SECOND), T + 9 * SECOND);
    events.add(new Led(T + 8 * SECOND, 3, 3, List.of(3, 4, 5), List.of("c", "d", "e")));
    events.add(new Fault(T, T + 10 * SECOND, "loss", List.of(3)));
    assertThat(broken()).containsExactly(Rule.QUIET);
  }

  @Test
  void aQuickRefusalIsNoAnswer() {
    Life refused = live(5, 2, "c", MERGED, T + SECOND);
    events.removeAll(List.of(refused.stored(), refused.handled()));
    answer(refused, Answer.NOT_WRITTEN, refused.sent().called() + 2);
    assertThat(broken()).containsExactly(Rule.QUIET);

    events.add(new Fault(T, T + SECOND, "kill", List.of(3)));
    live(7, 2, "d", MERGED, T + 7 * SECOND);
    assertThat(broken()).containsExactly(Rule.BRIEF);

    live(6, 2, "e", MERGED, T + 5 * SECOND);
    assertThat(broken()).isEmpty();
  }

  @Test
  void parentsOutOfRangeOrderAreReported() {
    events.add(seal(Seal.Kind.MERGE, lane(50_003, Range.ALL, 2, RIGHT.id(), LEFT.id())));
    assertThat(broken()).containsExactly(Rule.LINEAGE);
  }

  @Test
  void aBatchMayHoldASubKeysMessagesOnlyInOrder() {
    call(2, LATER, LATER + 10, false, first, pipelined, handedOn);
    assertThat(broken()).isEmpty();
    call(2, LATER + 20, LATER + 30, false, pipelined, first);
    assertThat(broken()).containsExactly(Rule.REPLAY_ORDER);
  }

  @Test
  void aCallThatThrewHasDeliveredNothing() {
    events.remove(first.handled());
    call(1, T + 1, T + 2, true, first);
    assertThat(broken()).contains(Rule.STORED_IS_DELIVERED);
    call(1, LATER, LATER + 10, false, first);
    assertThat(broken()).contains(Rule.SEND_ORDER);
  }

  @Test
  void aChildMayNotBeginWhileItsAncestorsLastCallRuns() {
    events.remove(handedOn.handled());
    call(2, handedOn.handled().began(), LATER, false, handedOn);
    assertThat(broken()).containsExactly(Rule.PARENTS_FIRST);
  }

  @Test
  void aSlowCallMayBeOverlappedOnlyIfItsOwnWorkerCrashed() {
    overlapASlowCallOfWorker1(2);
    events.add(new Crashed("g", 2, LATER));
    assertThat(broken()).containsExactly(Rule.ONE_CALL_AT_A_TIME);
    events.add(new Crashed("g", 1, LATER));
    assertThat(broken()).isEmpty();
  }

  @Test
  void aSlowCallMayBeOverlappedOnlyIfANodeFailedDuringIt() {
    overlapASlowCallOfWorker1(2);
    events.add(new Fault(0, SECOND, "partition", List.of(2)));
    assertThat(broken()).containsExactly(Rule.ONE_CALL_AT_A_TIME);
    events.add(new Fault(LATER, LATER + 5 * SECOND, "partition", List.of(2)));
    assertThat(broken()).isEmpty();
  }

  @Test
  void nothingExcusesAWorkerThatOverlapsItself() {
    overlapASlowCallOfWorker1(1);
    events.add(new Fault(LATER, LATER + 5 * SECOND, "partition", List.of(2)));
    assertThat(broken()).containsExactly(Rule.ONE_CALL_AT_A_TIME);
  }

  @Test
  void onlyItsOwnProducerResumesASubKey() {
    doctor(Rule.PAUSED_AFTER_FAILURE);
    events.add(new Fault(T, T + SECOND, "kill", List.of(1)));
    events.add(new Resumed(2, "k", "a", pipelined.sent().called()));
    assertThat(broken()).containsExactly(Rule.PAUSED_AFTER_FAILURE);
    events.add(new Resumed(1, "k", "a", pipelined.sent().called()));
    assertThat(broken()).isEmpty();
  }

  private void overlapASlowCallOfWorker1(long by) {
    call(1, LATER, LATER + 3 * SECOND, false, first);
    call(by, LATER + 2 * SECOND, LATER + 2 * SECOND + 10, false, first);
  }

  private void doctor(Rule rule) {
    switch (rule) {
      case ACKNOWLEDGED_IS_STORED, DELIVERED_IS_STORED -> events.remove(warmUp.stored());
      case STORED_IS_DELIVERED -> events.remove(handedOn.handled());
      case INTACT -> events.add(new Stored(new Copy(-1, first.sent().id(), ROOT.id(), 9)));
      case REPLICAS_APART -> events.add(new Led(T, 1, 1, List.of(1, 2, 3), List.of("a", "b", "a")));
      case SEND_ORDER -> handleAt(first, pipelined.handled().ended() + 1);
      case ACKNOWLEDGEMENT_ORDER -> handleAt(pipelined, handedOn.handled().ended() + 1);
      case NO_GAPS -> {
        events.removeAll(List.of(first.stored(), first.handled()));
        answer(first, Answer.UNKNOWN, first.sent().answered());
      }
      case PAUSED_AFTER_FAILURE -> answer(first, Answer.UNKNOWN, pipelined.sent().called() - 1);
      case REPLAY_ORDER -> {
        call(2, LATER, LATER + 10, false, first);
        call(2, LATER + 20, LATER + 30, false, handedOn);
      }
      case ONE_CALL_AT_A_TIME -> handleAt(pipelined, first.handled().began() + 1);
      case PARENTS_FIRST -> handleAt(handedOn, grandchild.handled().ended() + 1);
      case STORED_ONCE -> events.add(new Stored(new Copy(1, first.sent().id(), MERGED.id(), 9)));
      case SAME_ID -> events.add(handled(1, new Copy(1, new MessageId(9, 9), ROOT.id(), 1), 0));
      case ANSWERED -> answer(handedOn, Answer.NONE, T + SECOND);
      case NOT_WRITTEN_IS_TRUE -> answer(handedOn, Answer.NOT_WRITTEN, T + SECOND);
      case BRIEF -> answer(grandchild, Answer.SAVED, T + 6 * SECOND);
      case QUIET -> answer(grandchild, Answer.SAVED, grandchild.sent().called() + 51 * MILLISECOND);
      case OWNED -> events.add(new Owners(T, "test", List.of(LEFT.range(), MERGED.range())));
      case LINEAGE -> events.add(new Born(lane(LEFT.id(), Range.ALL, 7)));
      case RECOVERS -> events.add(new Trouble("a lane cannot be read"));
      case EXERCISED -> events.remove(seal(Seal.Kind.MERGE, MERGED));
    }
  }

  private Life live(long serial, long producer, String subKey, LaneInfo lane, long at) {
    MessageId id = new MessageId(producer, serial);
    Copy copy = new Copy(serial, id, lane.id(), serial);
    Life life =
        new Life(
            new Sent(serial, id, "k", subKey, false, at, at + 1, at + MILLISECOND, Answer.SAVED),
            new Stored(copy),
            handled(1, copy, at + MILLISECOND));
    events.addAll(List.of(life.sent(), life.stored(), life.handled()));
    return life;
  }

  private void handleAt(Life life, long began) {
    events.remove(life.handled());
    events.add(handled(2, life.handled().copy(), began));
  }

  private static Handled handled(long worker, Copy copy, long began) {
    return new Handled("g", worker, copy, began, began, began + 10, false);
  }

  /** Adds one more call, with these messages in its batch. */
  private void call(long worker, long began, long ended, boolean threw, Life... batch) {
    for (int i = 0; i < batch.length; i++) {
      Copy copy = batch[i].handled().copy();
      events.add(new Handled("g", worker, copy, began, began + i, ended, threw));
    }
  }

  private void answer(Life life, Answer answer, long at) {
    events.remove(life.sent());
    events.add(life.sent().with(answer, at));
  }

  private static LaneInfo lane(long id, Range range, int epoch, Long... parents) {
    return new LaneInfo(
        id, 1, range, epoch, List.of(parents), new LaneInfo.Origin(Range.ALL, 1, 0, 0));
  }

  private static Sealed seal(Seal.Kind kind, LaneInfo... children) {
    return new Sealed(T, new Seal(kind, children[0].parents(), List.of(children), "", 0));
  }

  private History history() {
    History history = new History();
    events.forEach(history::add);
    return history;
  }

  private Set<Rule> broken() {
    return Checker.check(history(), true).broken();
  }
}
