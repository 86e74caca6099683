package dev.braid.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.assertj.core.api.Assertions.contentOf;

import dev.braid.protocol.model.ClusterView;
import dev.braid.protocol.model.GroupSettings;
import dev.braid.protocol.model.Ids;
import dev.braid.protocol.model.LogInfo;
import dev.braid.protocol.model.ReplicaId;
import dev.braid.protocol.model.TopicSettings;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;

/** While a log is down, some commands take effect and yet are never answered as done. */
@Timeout(value = 10, unit = TimeUnit.MINUTES)
class AuditBesideAnOutageIT {
  @RegisterExtension final TestCluster cluster = new TestCluster();

  @Test
  void theyAreLoggedAllTheSame() throws InterruptedException {
    cluster.start(5, Map.of());
    cluster.admin.createTopic("pay", 10, TopicSettings.DEFAULT);
    cluster.admin.ensureGroup("pay", "ledger", GroupSettings.DEFAULT);
    majorityOfALogOfLanes().forEach(id -> cluster.processes.node(id).kill());

    assertLogged("SeekGroup", () -> cluster.admin.seekGroup("pay", "ledger", GroupSettings.END));
    assertLogged(
        "EnsureGroup[topic=pay, group=late",
        () -> cluster.admin.ensureGroup("pay", "late", GroupSettings.DEFAULT));
    assertLogged("DeleteTopic", () -> cluster.admin.deleteTopic("pay"));
  }

  /** At most one of the two holds the controller. */
  private List<Integer> majorityOfALogOfLanes() {
    ClusterView view = cluster.admin.cluster();
    List<Integer> controller = nodesOf(view.log(Ids.CONTROLLER_LOG).orElseThrow());
    return view.logs().stream()
        .map(AuditBesideAnOutageIT::nodesOf)
        .filter(nodes -> !controller.containsAll(nodes))
        .flatMap(nodes -> nodes.stream().sorted(Comparator.comparing(controller::contains)))
        .limit(2)
        .toList();
  }

  private static List<Integer> nodesOf(LogInfo log) {
    return log.voters().stream().map(ReplicaId::node).toList();
  }

  private void assertLogged(String operation, Runnable command) throws InterruptedException {
    Thread caller =
        Thread.ofPlatform()
            .start(
                () -> {
                  var _ = catchThrowable(command::run);
                });
    try {
      Wait.until(
          () ->
              assertThat(cluster.processes.nodes())
                  .flatMap(node -> contentOf(node.log().toFile()).lines().toList())
                  .filteredOn(line -> line.contains("AUDIT"))
                  .anyMatch(line -> line.contains(" did " + operation)));
    } finally {
      caller.interrupt();
      caller.join();
    }
  }
}
