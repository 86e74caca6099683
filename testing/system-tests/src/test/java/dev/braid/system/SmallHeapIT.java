package dev.braid.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.protocol.Limits;
import dev.braid.server.local.Launch;
import dev.braid.server.local.LocalCluster;
import dev.braid.server.local.LocalNode;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * What a node lets its clients tie up must fit in its heap. A small heap stands for one that lanes
 * and deduplication have nearly filled.
 */
@Tag("slow")
class SmallHeapIT {
  /** The first is the control. */
  @ParameterizedTest(name = "{0} requests of 1 MB")
  @ValueSource(ints = {8, 120})
  void halfSentRequestsStopNoNode(int requests, @TempDir Path folder) throws IOException {
    Launch launch = Launch.DEFAULT.withJvmFlags(_ -> List.of("-Xms80m", "-Xmn16m", "-Xmx80m"));
    LocalCluster cluster = LocalCluster.found(folder, 1, launch);
    List<Wire> crowd = new ArrayList<>();
    try {
      LocalNode node = cluster.node(1);
      node.awaitReady(Duration.ofSeconds(60));
      sendHalves(node, requests, crowd);
      Wait.millis(5_000);

      assertThat(node.process()).as("the node's process").isPresent();
    } finally {
      cluster.kill();
      for (Wire wire : crowd) {
        wire.close();
      }
    }
  }

  private static void sendHalves(LocalNode node, int requests, List<Wire> crowd) {
    try {
      while (crowd.size() < requests) {
        crowd.add(new Wire(node.address()));
        crowd.getLast().greet();
      }
      for (Wire wire : crowd) {
        wire.claim(Limits.MESSAGE_BYTES, new byte[1_000_000]);
      }
    } catch (IOException hungUpOn) {
      // The assertion says whether the node has gone.
    }
  }
}
