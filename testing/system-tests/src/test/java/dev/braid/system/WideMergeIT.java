package dev.braid.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.braid.client.BraidException;
import dev.braid.client.Producer;
import dev.braid.protocol.Limits;
import dev.braid.protocol.model.ClusterView;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.Message;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.server.local.LocalNode;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A merge of thousands of lanes is refused, and the widest that is allowed stops no restart. */
@Tag("slow")
class WideMergeIT {
  private static final TopicSettings BY_HAND = TopicSettings.DEFAULT.withSplitting(false);

  @RegisterExtension final TestCluster cluster = new TestCluster();

  @ParameterizedTest(name = "{0} lanes")
  @ValueSource(ints = {Limits.MERGE_LANES, 4_000})
  void aNodeRestartsAfterAMerge(int lanes) {
    cluster.start(3, Map.of());
    cluster.admin.createTopic("sale", 1, BY_HAND);
    splitInto(lanes);
    if (lanes > Limits.MERGE_LANES) {
      assertThatThrownBy(() -> cluster.admin.mergeLanes(openLanes()))
          .isInstanceOf(BraidException.class);
    }
    if (isInDoubt(() -> mergeTheFirst(openLanes()))) {
      Wait.until(() -> finishTheMerge(lanes));
    }
    checkpointEveryLog();

    LocalNode node = cluster.processes.node(3);
    node.stop();
    node.start();
    Wait.millis(15_000);
    assertThat(node.process()).as("the process of the node that was restarted").isPresent();
    cluster.awaitHealthy();
  }

  private void splitInto(int wanted) {
    for (List<Long> open = openLanes(); open.size() < wanted; open = openLanes()) {
      int count = open.size();
      for (int i = 0; i < open.size() && count < wanted; i++) {
        int ways = Math.min(32, wanted - count + 1);
        long lane = open.get(i);
        var _ = isInDoubt(() -> cluster.admin.splitLane(lane, ways)); // The count will tell.
        count += ways - 1;
      }
      Wait.millis(1_000);
      awaitOpen(count);
    }
  }

  /** The directory hears of a seal after its caller does. */
  private void awaitOpen(int count) {
    Wait.until(() -> assertThat(openLanes().size()).as("open lanes").isEqualTo(count));
  }

  private void mergeTheFirst(List<Long> open) {
    cluster.admin.mergeLanes(open.subList(0, Limits.MERGE_LANES));
  }

  /** What was in doubt is the merge itself, or one of the moves before it. */
  private void finishTheMerge(int lanes) {
    List<Long> open = openLanes();
    if (open.size() != lanes - Limits.MERGE_LANES + 1) {
      assertThatCode(() -> mergeTheFirst(open)).doesNotThrowAnyException();
    }
  }

  /** A seal whose log changes leaders is sent again, and may then find its own lanes sealed. */
  private static boolean isInDoubt(Runnable seal) {
    try {
      seal.run();
      return false;
    } catch (BraidException e) {
      assertThat(e).hasMessageContaining("may have been carried out");
      return true;
    }
  }

  private List<Long> openLanes() {
    ClusterView view = cluster.admin.cluster();
    return view.openLanes(view.topic("sale").orElseThrow().id()).stream()
        .map(LaneInfo::id)
        .toList();
  }

  /** Another topic's short retention closes the open segments, as filling them would. */
  private void checkpointEveryLog() {
    cluster.admin.createTopic("other", 12, BY_HAND.withRetention(Duration.ofSeconds(1)));
    try (Producer producer = cluster.braid.producer("other")) {
      for (int i = 0; i < 200; i++) {
        var _ = producer.send(Message.of("m" + i, "order", new byte[16]));
      }
    }
    Wait.millis(20_000);
  }
}
