package dev.braid.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.client.Producer;
import dev.braid.protocol.model.ClusterView;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.Message;
import dev.braid.protocol.model.TopicSettings;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Lanes that split in a cluster at its capacity merge back once they are idle. */
@Tag("slow")
class MergeInAFullClusterIT {
  private static final int LANES = 3;

  @RegisterExtension final TestCluster cluster = new TestCluster();

  /** The control. */
  @Test
  void idleChildrenMergeInANearlyFullCluster() {
    run(11_700);
  }

  @Test
  void idleChildrenMergeInAFullCluster() {
    run(11_997);
  }

  private void run(int idleLanes) {
    cluster.start(3, Map.of("lane-messages-per-second", "200", "merge-quiet-millis", "2000"));
    cluster.admin.createTopic("payments", LANES, TopicSettings.DEFAULT);
    cluster.admin.createTopic("first", 12_000, TopicSettings.DEFAULT);
    cluster.admin.createTopic("second", idleLanes, TopicSettings.DEFAULT);
    Wait.millis(5_000);
    try (Producer producer = cluster.braid.producer("payments")) {
      for (int i = 0; i < 12_000; i++) {
        producer.send(Message.of("merchant-" + i % 500, "order-" + i, new byte[8]));
        if (i % 20 == 0) {
          Wait.millis(10);
        }
      }
    }
    int split = openLanes().size();
    assertThat(split).as("lanes after the rush").isGreaterThan(LANES);

    int waited = 0;
    for (; waited < 60 && openLanes().size() > LANES; waited += 3) {
      Wait.millis(3_000);
    }
    int left = openLanes().size();
    System.out.printf("%d lanes after the rush, and %d after %d s idle%n", split, left, waited);
    assertThat(left).as("lanes after %d s idle", waited).isEqualTo(LANES);
  }

  private List<LaneInfo> openLanes() {
    ClusterView view = cluster.admin.cluster();
    int topic = view.topic("payments").orElseThrow().id();
    Set<Long> sealed = new HashSet<>();
    view.seals().forEach(seal -> sealed.addAll(seal.parents()));
    return view.lanes().stream()
        .filter(lane -> lane.topic() == topic && !sealed.contains(lane.id()))
        .toList();
  }
}
