package dev.braid.system;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.braid.server.local.Ports;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * The procedures in the guide's "Backups" and "When a majority is lost", by the release's commands.
 */
class BackupIT {
  private static final String SLOW = " --timeout 60s";
  private static final int BATCH = 3_000;

  private final ObjectMapper json = new ObjectMapper();
  private Release braid;

  /** Fills several segments of each log, on both sides of a split. */
  @BeforeEach
  void start(@TempDir Path folder) throws IOException {
    braid = new Release(folder);
    braid.text("cluster up --set segment-bytes=256KiB --port " + Ports.reserve(3));
    braid.text("topic create pay --lanes 1 --splitting off" + SLOW);
    send(0);
    braid.text("lane split " + json.readTree(consume("first", 1)).get("lane") + " --ways 3" + SLOW);
    send(BATCH);
  }

  @AfterEach
  void stop() {
    braid.run("cluster down", "");
  }

  @Test
  void aStoppedClusterIsCopiedAndRestored() throws Exception {
    List<String> handled = consume("ledger", 2 * BATCH).lines().toList();
    send(2 * BATCH);
    braid.text("cluster down");
    shell("cd .braid/cluster && tar -cf ../../backup.tar node-*/data");
    braid.text("cluster up");
    send(9 * BATCH);
    braid.text("cluster down");

    shell("cd .braid/cluster && rm -r node-*/data && tar -xf ../../backup.tar");
    braid.text("cluster up");
    send(3 * BATCH);

    assertThat(byOrder(String.join("\n", handled) + "\n" + consume("ledger", 2 * BATCH)))
        .isEqualTo(expected(4));
    assertThat(byOrder(consume("audit", 4 * BATCH))).isEqualTo(expected(4));
  }

  @Test
  void oneNodesDiskIsExportedIntoANewCluster() throws Exception {
    String export = "node export .braid/cluster/node-2/data pay";
    assertThat(braid.fail(1, export, "")).contains("stop it first");
    Wait.until(() -> braid.text("cluster health"));
    braid.text("cluster down");
    String checksums = "find .braid/cluster/node-2/data -type f -exec cksum {} + | sort";
    shell(checksums + " >before");

    Release.Ended exported = braid.succeed(export, "");
    shell(checksums + " | cmp - before");
    assertThat(exported.err()).contains(2 * BATCH + " messages");
    assertThat(byOrder(exported.out())).isEqualTo(expected(2));
    assertThat(braid.fail(1, export + "s", "")).contains("no lane of topic pays");

    shell(
        "for f in .braid/cluster/node-2/data/log-[1-9]*/*1.log; do printf damage | dd of=$f bs=1"
            + " seek=100000 conv=notrunc; done");
    assertThat(braid.fail(1, export, "")).contains("damaged");

    braid.text("cluster down --delete --dir .braid/cluster");
    braid.text("cluster up --port " + Ports.reserve(3));
    braid.text("topic create pay" + SLOW);
    braid.succeed("produce pay --json" + SLOW, exported.out());
    assertThat(byOrder(consume("ledger", 2 * BATCH))).isEqualTo(expected(2));
  }

  private void send(int first) {
    String line = "{\"key\": \"m%d\", \"sub_key\": \"o%d\", \"value\": \"%0200d\"}\n";
    braid.succeed(
        "produce pay --json" + SLOW,
        IntStream.range(first, first + BATCH)
            .mapToObj(i -> line.formatted(i % 20, i % 100, i))
            .collect(Collectors.joining()));
  }

  private String consume(String group, int count) {
    return braid.text("consume pay --json --group " + group + " --count " + count + SLOW).strip();
  }

  private Map<String, List<Integer>> byOrder(String lines) throws IOException {
    Map<String, List<Integer>> orders = new TreeMap<>();
    for (String line : lines.lines().toList()) {
      JsonNode message = json.readTree(line);
      orders
          .computeIfAbsent(message.get("sub_key").asText(), _ -> new ArrayList<>())
          .add(Integer.parseInt(message.get("value").asText()));
    }
    return orders;
  }

  private static Map<String, List<Integer>> expected(int batches) {
    return IntStream.range(0, batches * BATCH)
        .boxed()
        .collect(Collectors.groupingBy(i -> "o" + i % 100));
  }

  private void shell(String script) throws Exception {
    Process shell =
        new ProcessBuilder("bash", "-ec", script).directory(braid.folder.toFile()).start();
    assertThat(shell.waitFor()).as(script).isZero();
  }
}
