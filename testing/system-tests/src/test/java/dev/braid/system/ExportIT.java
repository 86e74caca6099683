package dev.braid.system;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toList;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.server.local.LocalNode;
import dev.braid.system.Release.Ended;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** {@code braid node export}, on real folders. {@code ExportTest} has the kinds of damage. */
@Tag("slow")
class ExportIT {
  private static final String[] CONTENT = {"key", "sub_key", "headers", "value"};
  private static final String[] STORED = {"id", "lane", "offset", "time", "headers", "value"};

  @RegisterExtension final TestCluster cluster = new TestCluster();
  @TempDir Path folder;
  private Release braid;

  @BeforeEach
  void start() throws IOException {
    braid = new Release(folder);
    cluster.start(3, Map.of());
    cluster.admin.createTopic("pay", 1, TopicSettings.DEFAULT.withSplitting(false));
    produce(0);
  }

  @Test
  void oneDiskRefillsATopicInOrder() throws IOException {
    braid.text(online("lane split " + cluster.admin.cluster().lanes().getFirst().id()));
    produce(100);
    String live = consume("pay");
    Path data = cluster.processes.node(1).data().toAbsolutePath();
    assertThat(braid.fail(1, "node export pay " + data, "")).contains("stop it first");
    copyAll("a");
    List<String> before = filesOf(folder.resolve("a1"));

    Ended one = braid.run("node export pay a1", "");

    assertThat(one.status()).as(one.err()).isEqualTo(3);
    assertThat(bySubKey(one.out(), STORED)).isEqualTo(bySubKey(live, STORED));
    assertThat(braid.text("node export pay a1 a2 a1 --vouch")).isEqualTo(one.out());
    assertThat(braid.run("node export pay a1 a2", "").status()).isEqualTo(3);
    assertThat(filesOf(folder.resolve("a1"))).isEqualTo(before);
    cluster.admin.createTopic("copy", 5, TopicSettings.DEFAULT);
    braid.succeed(online("produce copy --json"), one.out());
    assertThat(bySubKey(consume("copy"), CONTENT)).isEqualTo(bySubKey(live, CONTENT));
    assertThat(braid.fail(1, "node export pya a1", "")).contains("only of [pay]");
    assertThat(braid.fail(1, "node export pay lib", "")).contains("not a node's data folder");
  }

  @Test
  void twoHistoriesAreExportedApartAndNeverMixed() throws IOException {
    copyAll("backup");
    produce(100);
    copyAll("a");
    cluster.processes.stop();
    for (LocalNode node : cluster.processes.nodes()) {
      node.wipe();
      FaultsIT.copy(folder.resolve("backup" + node.id()), node.data());
    }
    cluster.processes.start();
    produce(200);
    copyAll("b");

    assertThat(braid.fail(1, "node export pay a1 b2", "")).contains("not of one history");
    assertThat(braid.text("node export pay a1 a2 --vouch"))
        .contains("\"n\":\"199\"")
        .hasLineCount(200);
    assertThat(braid.text("node export pay b1 b2 --vouch"))
        .contains("\"n\":\"299\"")
        .hasLineCount(200);
  }

  private void produce(int first) {
    String lines =
        IntStream.range(first, first + 100)
            .mapToObj(
                n ->
                    """
                    {"key":"m%d","sub_key":"é%d","headers":{"n":"%d","raw":{"base64":"/wA="}},"value":{"base64":"AAr/%04d"}}
                    """
                        .formatted(n % 7, n % 7, n, n))
            .collect(joining());
    braid.succeed(online("produce pay --json"), lines);
  }

  private String consume(String topic) {
    return braid.text(online("consume " + topic + " --group g --json --count 200"));
  }

  private String online(String command) {
    return command + " --seeds " + cluster.seeds();
  }

  private void copyAll(String prefix) throws IOException {
    Wait.millis(1_500); // A follower that is a second behind still counts as in sync.
    cluster.awaitHealthy();
    cluster.processes.stop();
    for (LocalNode node : cluster.processes.nodes()) {
      FaultsIT.copy(node.data(), folder.resolve(prefix + node.id()));
    }
    cluster.processes.start();
    cluster.awaitHealthy();
  }

  private static Map<JsonNode, List<ObjectNode>> bySubKey(String lines, String... fields) {
    return lines
        .lines()
        .map(line -> (ObjectNode) new Ended(0, line, "").json())
        .collect(groupingBy(it -> it.get("sub_key"), mapping(it -> it.retain(fields), toList())));
  }

  private static List<String> filesOf(Path data) throws IOException {
    try (Stream<Path> all = Files.walk(data)) {
      return all.map(Path::toFile)
          .map(it -> it + " " + it.length() + " " + it.lastModified())
          .sorted()
          .toList();
    }
  }
}
