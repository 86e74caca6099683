package dev.braid.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.braid.client.core.Call;
import dev.braid.protocol.model.ClusterView;
import dev.braid.protocol.model.Ids;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.Range;
import dev.braid.protocol.wire.Operation;
import dev.braid.protocol.wire.Problem;
import dev.braid.protocol.wire.Result;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.junit.jupiter.api.Test;

/** Each seal is refused by a new leader, after an attempt that went unanswered. */
class SealsByHandTest {
  private static final long LEFT = Ids.of(1, 1);
  private static final long RIGHT = Ids.of(1, 2);
  private static final long MOVED = Ids.of(2, 1);

  private final List<LaneInfo> lanes =
      new ArrayList<>(List.of(lane(LEFT, Range.ALL.part(0, 2)), lane(RIGHT, Range.ALL.part(1, 2))));
  private final List<Operation> asked = new ArrayList<>();

  /** The children of each seal in turn. The directory hears of them after it is first asked. */
  private final Queue<List<LaneInfo>> outcomes = new ArrayDeque<>();

  private List<LaneInfo> unheard = List.of();
  private String refusal = "not an open lane" + Call.IN_DOUBT;

  private static LaneInfo lane(long id, Range range, Long... parents) {
    return new LaneInfo(id, 1, range, 0, List.of(parents), new LaneInfo.Origin(Range.ALL, 1, 0, 0));
  }

  private SealsByHand seals(Duration timeout) {
    return new SealsByHand(this::refuse, this::directory, timeout);
  }

  private SealsByHand seals() {
    return seals(Duration.ofHours(1));
  }

  private Result refuse(Operation operation) {
    asked.add(operation);
    unheard = outcomes.isEmpty() ? List.of() : outcomes.remove();
    return Result.Failed.of(Problem.Code.INVALID, refusal);
  }

  private ClusterView directory() {
    List<LaneInfo> known = List.copyOf(lanes);
    lanes.addAll(unheard);
    unheard = List.of();
    return new ClusterView(1, 1, List.of(), List.of(), List.of(), List.of(), known, List.of());
  }

  private static List<LaneInfo> halves() {
    return List.of(lane(11, Range.ALL.part(0, 4), LEFT), lane(12, Range.ALL.part(1, 4), LEFT));
  }

  @Test
  void aSplitThatWasMadeSucceeds() {
    outcomes.add(halves());
    seals().split(LEFT, 2);

    assertThat(asked).containsExactly(new Operation.SplitLane(LEFT, 2));
  }

  @Test
  void oneThatAnotherSealCameBeforeIsRefusedWithNoDoubt() {
    outcomes.add(halves());

    assertThatThrownBy(() -> seals().split(LEFT, 3))
        .hasMessageContaining("came first")
        .hasMessageNotContaining(Call.IN_DOUBT);
  }

  @Test
  void theDoubtStaysIfTheDirectoryNeverHears() {
    assertThatThrownBy(() -> seals(Duration.ofMillis(1)).split(LEFT, 2)).hasMessage(refusal);
  }

  @Test
  void aPlainRefusalIsFinal() {
    refusal = "not an open lane";
    outcomes.add(halves());

    assertThatThrownBy(() -> seals().split(LEFT, 2)).hasMessage(refusal);
  }

  @Test
  void aMergeGoesOnWithTheChildOfAMoveThatWasMade() {
    outcomes.add(List.of(lane(MOVED, Range.ALL.part(1, 2), RIGHT)));
    outcomes.add(List.of(lane(Ids.of(3, 1), Range.ALL, LEFT, MOVED)));
    seals().merge(List.of(LEFT, RIGHT));

    assertThat(asked)
        .containsExactly(
            new Operation.MoveLane(RIGHT, 1), new Operation.MergeLanes(LEFT, List.of(MOVED)));
  }
}
