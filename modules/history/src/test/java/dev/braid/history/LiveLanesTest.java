package dev.braid.history;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.braid.client.Admin;
import dev.braid.client.BraidException;
import dev.braid.protocol.model.ClusterView;
import dev.braid.protocol.model.Ids;
import dev.braid.protocol.model.LaneExtent;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.Range;
import dev.braid.protocol.model.TopicInfo;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.protocol.wire.Problem;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;

/** Lane 1 was split into 3 and 4, and retired. Those were then merged with 2, into 5. */
class LiveLanesTest {
  private static final long END = Range.ALL.end();
  private static final LaneInfo MERGED = lane(5, 0, END, 2, 3L, 4L, 2L);
  private static final ClusterView OLD = view(lane(1, 0, 20, 0), lane(2, 20, END, 0));
  private static final ClusterView CURRENT =
      view(lane(2, 20, END, 0), lane(3, 0, 10, 1, 1L), lane(4, 10, 20, 1, 1L), MERGED);

  private int frozenAnswers;

  @Test
  void anOldDirectoryHidesNoChildOfARetiredLane() {
    assertThat(new LiveLanes(admin(OLD, CURRENT), "pay", Query.ALL).parentsFirst())
        .extracting(LiveLanes.Located::id)
        .containsExactly(2L, 3L, 4L, 5L);
  }

  @Test
  void theReadFailsIfTheControllerStillLacksThem() {
    assertThatThrownBy(() -> new LiveLanes(admin(OLD, OLD), "pay", Query.ALL))
        .hasMessageContaining("do not agree");
  }

  @Test
  void aFrozenLaneIsAskedAgainSinceItsChildMayBeOpenAlready() {
    frozenAnswers = 2;
    LaneInfo whole = lane(2, 0, END, 0);

    assertThat(new LiveLanes(admin(view(whole), view(whole)), "pay", Query.ALL).parentsFirst())
        .extracting(LiveLanes.Located::id)
        .containsExactly(2L, 5L);
  }

  @Test
  void aParentWithNoWantedPositionMayOutliveTheOther() {
    Query ofKey = new Query(Optional.of("k"), Optional.empty(), 0, Long.MAX_VALUE);
    long from = ofKey.range().start();
    ClusterView view = view(lane(2, 0, from, 0), lane(1, from, END, 0), lane(5, 0, END, 1, 2L, 1L));

    assertThat(new LiveLanes(admin(view, view), "pay", ofKey).parentsFirst())
        .extracting(LiveLanes.Located::id)
        .containsExactly(5L);
  }

  @Test
  void theCopiesOfARollbackDoNotMakeTheTopicACopy() {
    long starting = Ids.of(1, 1);
    ClusterView view = view(lane(starting, 0, END, 0), lane(Ids.of(2, 1), 0, END, 0));
    var extent = new LaneExtent(0, 0, 0, 0, 0, 0, false, List.of(), 9, Optional.empty(), List.of());
    for (long promoted : new long[] {0, 5}) {
      InvocationHandler answers =
          (_, method, arguments) ->
              switch (method.getName()) {
                case "cluster" -> view;
                case "locateTimes" -> extent;
                case "dateCopies" -> arguments[0].equals(starting) ? promoted : 7L;
                default -> throw new AssertionError(method);
              };
      assertThat(new LiveLanes(admin(answers), "pay", Query.ALL).copies().uncopiedMillis())
          .isEqualTo(promoted);
    }
  }

  /** It has no cached view, which may be of any age. */
  private Admin admin(ClusterView first, ClusterView later) {
    var next = new AtomicReference<>(first);
    return admin(
        (_, method, arguments) ->
            switch (method.getName()) {
              case "cluster" -> next.getAndSet(later);
              case "locateTimes" -> extentOf((long) arguments[0]);
              default -> throw new AssertionError(method);
            });
  }

  static Admin admin(InvocationHandler answers) {
    return (Admin)
        Proxy.newProxyInstance(Admin.class.getClassLoader(), new Class<?>[] {Admin.class}, answers);
  }

  private LaneExtent extentOf(long lane) {
    if (lane == 1) {
      throw new BraidException(new Problem(Problem.Code.OVERTAKEN, "retired"));
    } else if (frozenAnswers-- > 0) {
      return new LaneExtent(0, 0, 1, 1, 0, 0, true, List.of());
    }
    boolean sealed = lane != MERGED.id();
    return new LaneExtent(0, 0, 1, 1, 0, 0, sealed, sealed ? List.of(MERGED) : List.of());
  }

  static LaneInfo lane(long id, long start, long end, int epoch, Long... parents) {
    var origin = new LaneInfo.Origin(Range.ALL, 1, 0, 0);
    return new LaneInfo(id, 1, new Range(start, end), epoch, List.of(parents), origin);
  }

  static ClusterView view(LaneInfo... lanes) {
    var topic = new TopicInfo(1, "pay", 1, TopicSettings.DEFAULT, 0, "", false);
    return new ClusterView(
        1, 1, List.of(), List.of(), List.of(topic), List.of(), List.of(lanes), List.of());
  }
}
