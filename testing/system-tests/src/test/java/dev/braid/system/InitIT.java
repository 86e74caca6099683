package dev.braid.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.server.local.Ports;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Founding a cluster on nodes that were started as they will be every day. */
class InitIT {
  private final Map<Integer, Process> nodes = new HashMap<>();
  private final int firstPort = Ports.reserve(4);
  private final String seeds =
      " --seeds "
          + IntStream.rangeClosed(1, 3).mapToObj(this::address).collect(Collectors.joining(","));
  private Release braid;

  @BeforeEach
  void unpack(@TempDir Path folder) throws IOException {
    braid = new Release(folder);
  }

  @AfterEach
  void killAll() {
    nodes.values().forEach(node -> node.destroyForcibly().onExit().join());
  }

  @Test
  void aClusterIsFoundedOnceAndOnlyWhenEveryFounderAnswers() throws IOException {
    start(1, "a");
    start(2, "a");
    Wait.until(
        () ->
            assertThat(braid.fail(1, "cluster health --timeout 2s" + seeds, ""))
                .contains("cluster init"));
    assertThat(braid.fail(1, "cluster init --timeout 5s" + seeds, "")).contains("no answer");

    start(3, "a");
    start(4, "a");
    assertThat(braid.text("cluster init --nodes 4 --timeout 60s" + seeds)).contains("Founded");
    Wait.until(() -> braid.text("cluster health" + seeds));
    braid.text("topic create pay --timeout 60s" + seeds);
    braid.succeed("produce pay --key k" + seeds, "hello\n");
    assertThat(braid.fail(1, "cluster init" + seeds, "")).contains("already in a cluster");

    // The founders come back without their volumes, and a script runs the command again.
    for (int id = 1; id <= 3; id++) {
      nodes.get(id).destroyForcibly().onExit().join();
    }
    for (int id = 1; id <= 3; id++) {
      start(id, "b");
    }
    assertThat(braid.fail(1, "cluster init --timeout 60s" + seeds, "")).contains("already");
  }

  private void start(int id, String disk) throws IOException {
    String flags =
        "--id %d --machine m%d --listen %s --data %s%d".formatted(id, id, address(id), disk, id);
    ProcessBuilder node = braid.command("server " + flags + seeds).redirectErrorStream(true);
    // As Kubernetes sets them for a Service named braid.
    node.environment().put("BRAID_SERVICE_PORT", "7400");
    node.environment().put("BRAID_PORT", "tcp://10.96.0.7:7400");
    node.environment().put("BRAID_PORT_7400_TCP_ADDR", "10.96.0.7");
    nodes.put(id, node.redirectOutput(braid.folder.resolve(disk + id + ".log").toFile()).start());
  }

  private String address(int id) {
    return "127.0.0.1:" + (firstPort + id - 1);
  }
}
