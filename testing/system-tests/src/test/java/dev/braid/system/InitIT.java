package dev.braid.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.server.local.Ports;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** {@code braid cluster init}, on nodes whose command lines never change. */
class InitIT {
  private final List<Process> nodes = new ArrayList<>();

  @AfterEach
  void stop() {
    nodes.forEach(node -> node.destroyForcibly().onExit().join());
  }

  @Test
  void itFoundsAClusterThatServesAndThenChangesNothing(@TempDir Path folder) throws IOException {
    Release braid = new Release(folder);
    int port = Ports.reserve(3);
    String seeds = "127.0.0.1:%d,127.0.0.1:%d,127.0.0.1:%d".formatted(port, port + 1, port + 2);
    for (int id = 1; id <= 3; id++) {
      String command =
          "server --id %d --machine m%d --data d%d --listen 127.0.0.1:%d --http off --seeds %s"
              .formatted(id, id, id, port + id - 1, seeds);
      nodes.add(
          braid
              .command(command)
              .redirectErrorStream(true)
              .redirectOutput(folder.resolve(id + ".log").toFile())
              .start());
    }
    String viaTheLast = " --timeout 60s --seeds 127.0.0.1:" + (port + 2);

    assertThat(braid.text("cluster init" + viaTheLast)).contains("Founded");
    braid.text("topic create pay" + viaTheLast);

    assertThat(braid.text("cluster init" + viaTheLast)).contains("founded already");
    assertThat(braid.run("topic create pay" + viaTheLast, "").err()).contains("already exists");
  }
}
