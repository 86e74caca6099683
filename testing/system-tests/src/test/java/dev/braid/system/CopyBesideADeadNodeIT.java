package dev.braid.system;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.client.Producer;
import dev.braid.protocol.model.LogInfo;
import dev.braid.protocol.model.Message;
import dev.braid.protocol.model.ReplicaId;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.server.local.LocalNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** One node of six dies for good. Another is started on a snapshot, and then on its own disk. */
@Tag("slow")
class CopyBesideADeadNodeIT {
  private static final int MESSAGES = 600;

  @RegisterExtension final TestCluster cluster = new TestCluster();
  @TempDir Path folder;

  @Test
  void everyAcknowledgedMessageCanBeReadWithNoVouch() throws IOException {
    cluster.start(6, Map.of("replace-after-millis", "3600000"));
    cluster.admin.createTopic("pay", 12, TopicSettings.DEFAULT);
    List<String> values = IntStream.range(0, MESSAGES).mapToObj(Integer::toString).toList();
    try (Producer producer = cluster.braid.producer("pay")) {
      values.stream()
          .map(it -> producer.send(Message.of("m" + it, "", it.getBytes(UTF_8))))
          .toList()
          .forEach(it -> it.join());
    }
    List<LocalNode> pair = twoOfALogThatDoNotControl();
    LocalNode swapped = pair.getFirst();
    Path snapshot = swapped.data().resolveSibling("snapshot");
    Path own = swapped.data().resolveSibling("own");
    swapped.pause();
    FaultsIT.copy(swapped.data(), snapshot);
    swapped.resume();
    pair.get(1).kill();
    Wait.millis(6_000);

    swapped.stop();
    Files.move(swapped.data(), own);
    Files.move(snapshot, swapped.data());
    swapped.start();
    swapped.awaitReady(Wait.LIMIT);
    Wait.millis(2_000);
    swapped.stop();
    Files.move(swapped.data(), snapshot);
    Files.move(own, swapped.data());
    swapped.start();

    String read =
        new Release(folder)
            .text(
                "consume pay --group g --idle 60s --count %d --seeds %s"
                    .formatted(MESSAGES, cluster.seeds()));
    assertThat(read.lines().distinct().count()).isEqualTo(MESSAGES);
    assertThat(read.lines()).isSubsetOf(values);
  }

  private List<LocalNode> twoOfALogThatDoNotControl() {
    List<LogInfo> logs = cluster.admin.cluster().logs();
    List<Integer> controlling = logs.getFirst().voters().stream().map(ReplicaId::node).toList();
    return logs.stream()
        .map(
            log ->
                log.voters().stream().map(ReplicaId::node).filter(it -> !controlling.contains(it)))
        .map(nodes -> nodes.map(cluster.processes::node).toList())
        .filter(nodes -> nodes.size() > 1)
        .findFirst()
        .orElseThrow();
  }
}
