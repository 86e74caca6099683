package dev.braid.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.client.Producer;
import dev.braid.protocol.model.LogInfo;
import dev.braid.protocol.model.Message;
import dev.braid.protocol.model.ReplicaId;
import dev.braid.protocol.model.TopicSettings;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * In a healthy cluster, a write waits at most 5 s.
 *
 * <p>Trigger: the three nodes of a log are retired as the runbook says, with a drain and then a
 * stop, while a producer sends nothing to that log. A fourth node stays, and the producer stays
 * connected to it.
 */
@Tag("slow")
class ReplacedNodesIT {
  @RegisterExtension final TestCluster cluster = new TestCluster();

  /** Retiring only the leader and one follower is the control. */
  @ParameterizedTest(name = "{0} of the log's nodes are retired")
  @ValueSource(ints = {2, 3})
  void aProducerThatWasIdleFindsItsLogAgain(int retired) {
    cluster.start(4, Map.of());
    cluster.admin.createTopic("payments", 1, TopicSettings.DEFAULT);
    List<Producer> producers =
        Stream.generate(() -> cluster.braid.producer("payments")).limit(40).toList();
    assertThat(longestWait(producers)).isLessThan(Duration.ofSeconds(5));

    int id = cluster.admin.cluster().lanes().getFirst().log();
    LogInfo log = cluster.admin.cluster().log(id).orElseThrow();
    List<Integer> old =
        Stream.concat(Stream.of(log.leader()), log.replicas().stream().map(ReplicaId::node))
            .distinct()
            .limit(retired)
            .toList();
    old.forEach(_ -> cluster.processes.add());
    cluster.processes.awaitReady();
    old.forEach(this::drain);
    cluster.awaitHealthy();
    old.forEach(node -> cluster.processes.node(node).stop());
    Wait.millis(5_000);

    assertThat(longestWait(producers)).as("the longest wait").isLessThan(Duration.ofSeconds(5));
  }

  private void drain(int node) {
    cluster.admin.drainNode(node, true);
    Wait.until(
        () ->
            assertThat(cluster.admin.cluster().logs())
                .flatMap(LogInfo::replicas)
                .noneMatch(replica -> replica.node() == node));
  }

  private static Duration longestWait(List<Producer> producers) {
    long began = System.nanoTime();
    List<CompletableFuture<Duration>> sends =
        producers.stream()
            .map(producer -> producer.send(Message.of("merchant", "order", new byte[1])))
            .map(sent -> sent.handle((_, _) -> Duration.ofNanos(System.nanoTime() - began)))
            .toList();
    List<Duration> waits = sends.stream().map(CompletableFuture::join).sorted().toList();
    System.out.println("waits, in ms: " + waits.stream().map(Duration::toMillis).toList());
    return waits.getLast();
  }
}
