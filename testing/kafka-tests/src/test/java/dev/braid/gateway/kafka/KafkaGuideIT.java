package dev.braid.gateway.kafka;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Runs the code in docs/kafka.md, with only its addresses and its topic changed. */
@Timeout(120)
class KafkaGuideIT {
  @RegisterExtension static final KafkaCluster cluster = new KafkaCluster(1, false);

  private static final Path GUIDE = Path.of("../../docs/kafka.md");

  private final String topic = cluster.newTopic(1);

  @Test
  void java() throws Exception {
    String source =
        """
        import org.apache.kafka.clients.producer.*;
        import org.apache.kafka.common.serialization.*;
        void main() throws Exception { %s }
        """
            .formatted(code("java"));
    Path file = Files.writeString(cluster.folder.resolve("Guide.java"), source);
    assertStores("authorized", StockClient.JVM, "-cp", StockClient.CLASS_PATH, file.toString());
  }

  @Test
  void python() throws Exception {
    StockClient.PYTHON.assumeInstalled();
    assertStores("captured", StockClient.PYTHON.path(), "-c", code("python"));
  }

  @Test
  void kcat() throws Exception {
    StockClient.KCAT.assumeInstalled();
    assertStores("settled", "sh", "-c", code("bash"));
  }

  @Test
  void itListsTheTrustedVersions() throws IOException {
    var byName =
        TrustedClients.ALL.stream()
            .map(it -> it.split(" ", 2))
            .collect(groupingBy(it -> it[0], mapping(it -> it[1], toSet())));
    assertThat(between("| client | versions |\n| --- | --- |\n", "\n\n").lines())
        .map(row -> Set.of(row.split("\\|", -1)[2].strip().split(", ", -1)))
        .containsExactlyInAnyOrderElementsOf(byName.values());
  }

  private String code(String language) throws IOException {
    return between("```" + language + "\n", "```")
        .replaceAll("localhost:1040\\d", cluster.port(1).toString())
        .replace("payments", topic);
  }

  private static String between(String start, String end) throws IOException {
    String guide = Files.readString(GUIDE);
    int from = guide.indexOf(start) + start.length();
    return guide.substring(from, guide.indexOf(end, from));
  }

  private void assertStores(String value, String... command) throws Exception {
    try (Program program = new Program(cluster, List.of(command))) {
      program.finish();
    }
    assertThat(cluster.stored(topic))
        .map(it -> List.of(it.message().key(), it.message().subKey(), KafkaCluster.valueOf(it)))
        .containsExactly(List.of("merchant-1", "order-7", value));
  }
}
