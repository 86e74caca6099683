package dev.braid.archive.write;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.archive.format.TopicState;
import dev.braid.history.Offsets;
import dev.braid.protocol.model.ClusterView;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.Range;
import dev.braid.protocol.model.TopicInfo;
import dev.braid.protocol.model.TopicSettings;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ObservationTest {
  private static final TopicInfo TOPIC = new TopicInfo(1, "pay", 1, TopicSettings.DEFAULT, 0);
  private static final long LANE = 7;

  private final Offsets archived = Offsets.of(List.of(new Offsets.Row(LANE, Range.ALL, 10)));
  private TopicState state =
      new TopicState(0, 1, TOPIC.settings(), List.of(), List.of(), List.of(), List.of());

  @Test
  void aLaneThatTheMetadataHasYetToListHasNotExpired() {
    observe(1, 1);
    observe(2, 2);
    assertThat(state.expired()).isEmpty();
  }

  @Test
  void anOlderCopyOfTheMetadataRetiresNothing() {
    observe(1, 5, LANE);
    observe(2, 4);
    assertThat(state.expired()).isEmpty();
  }

  @Test
  void aLaneThatTheControllerHadOnlyLostIsNotRetiredForGood() {
    observe(1, 1, LANE);
    observe(2, 2);
    observe(3, 3, LANE);
    assertThat(state.expired()).isEmpty();
  }

  @Test
  void aRetiredLaneHasExpiredAndIsForgottenMuchLater() {
    observe(1, 1, LANE);
    observe(2, 2);
    observe(100_000, 2);
    assertThat(Offsets.of(state.expired()).at(LANE, 0)).isEqualTo(Offsets.FINISHED);
    assertThat(archived.lanes()).containsExactly(LANE);
    observe(200_000, 2);
    assertThat(List.of(archived.rows(), state.expired(), state.unlisted())).allMatch(List::isEmpty);
  }

  private void observe(long manifest, long version, long... listed) {
    List<LaneInfo> lanes =
        LongStream.of(listed)
            .mapToObj(it -> new LaneInfo(it, TOPIC.id(), Range.ALL, 0, List.of(), null))
            .toList();
    var view =
        new ClusterView(
            1, version, List.of(), List.of(), List.of(TOPIC), List.of(), lanes, List.of());
    state = new Observation(0, view, TOPIC, List.of()).update(state, archived, manifest);
  }
}
