package dev.braid.archive.write;

import static dev.braid.protocol.port.Clock.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.braid.client.BraidException;
import dev.braid.protocol.model.ClusterView;
import dev.braid.protocol.model.TopicInfo;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.protocol.wire.Problem;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

class ObserverTest {
  private final Queue<Runnable> background = new ArrayDeque<>();
  private long now;
  private Supplier<Optional<Observation>> cluster = this::answer;
  private final Observer observer = new Observer(() -> cluster.get(), background::add, () -> now);

  @Test
  void aRecentObservationIsGivenWhileTheNextIsTaken() {
    Observation first = observer.recent();
    now += SECOND;
    assertThat(observer.recent()).isSameAs(first);
    background.remove().run();
    assertThat(observer.recent()).isNotSameAs(first);
  }

  @Test
  void oneThatCannotBeRenewedIsSoonGivenNoMore() {
    Observation first = observer.recent();
    cluster = ObserverTest::refuse;
    now += SECOND;
    assertThat(observer.recent()).isSameAs(first);
    background.remove().run();
    now += 5 * SECOND;
    assertStopsTheKeeper();
    cluster = Optional::empty;
    assertStopsTheKeeper();
  }

  @Test
  void aNewAttemptWritesNothingBeforeItsFirst() {
    cluster = ObserverTest::refuse;
    assertStopsTheKeeper();
  }

  @Test
  void aKeeperThatHasBeenIdleWaitsForANewOne() {
    var _ = observer.recent();
    now += 60 * SECOND;
    assertThat(observer.recent().beganAfter(now - 1)).isTrue();
  }

  private void assertStopsTheKeeper() {
    assertThatThrownBy(observer::recent)
        .isInstanceOfSatisfying(
            BraidException.class, it -> assertThat(it.code()).isEqualTo(Problem.Code.UNAVAILABLE));
  }

  private static Optional<Observation> refuse() {
    throw new BraidException(new Problem(Problem.Code.UNAVAILABLE, "not in cluster 1"));
  }

  private Optional<Observation> answer() {
    var topic = new TopicInfo(1, "pay", 1, TopicSettings.DEFAULT, 0);
    var view =
        new ClusterView(
            1, 1, List.of(), List.of(), List.of(topic), List.of(), List.of(), List.of());
    return Optional.of(new Observation(now, view, topic, List.of()));
  }
}
