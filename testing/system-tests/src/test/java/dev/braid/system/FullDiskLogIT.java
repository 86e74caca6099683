package dev.braid.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.braid.client.Producer;
import dev.braid.protocol.model.Message;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.server.local.LocalNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** A node whose disk is full says so, and does not blame its syncs. It needs the right to mount. */
@Tag("slow")
class FullDiskLogIT {
  @RegisterExtension final TestCluster cluster = new TestCluster();

  @Test
  void aWaitForSpaceIsNotLoggedAsASlowSync(@TempDir Path aside) throws IOException {
    cluster.start(1, Map.of("segment-bytes", "1MiB", "disk-reserve-bytes", "2MiB"));
    cluster.admin.createTopic("pay", 1, TopicSettings.DEFAULT);
    LocalNode node = cluster.processes.node(1);
    String data = node.data().toString();
    node.stop();
    assertThat(run("cp", "-a", data + "/.", aside.toString())).isTrue();
    assumeTrue(run("mount", "-t", "tmpfs", "-o", "size=512m", "tmpfs", data));
    try {
      assertThat(run("cp", "-a", aside + "/.", data)).isTrue();
      cluster.processes.start();
      Producer producer = cluster.braid.producer("pay");
      producer.send(Message.of("merchant", "order", new byte[1])).join();
      int earlier = Files.readString(node.log()).length();

      run("dd", "if=/dev/zero", "bs=1M", "of=" + data + "/ballast");
      // Small enough to be buffered, so that the wait comes just before the sync.
      var sent = producer.send(Message.of("merchant", "order", new byte[20_000]));
      Wait.until(() -> assertThat(node.log()).content().contains("No space left"));
      Wait.millis(10_000);
      Files.delete(node.data().resolve("ballast"));
      sent.join();

      Wait.millis(500);
      assertThat(Files.readString(node.log()).substring(earlier))
          .doesNotContainPattern("a sync of .* took ([5-9]\\d{3}|\\d{5,}) ms");
    } finally {
      node.kill();
      run("umount", "--lazy", data);
    }
  }

  private static boolean run(String... command) throws IOException {
    return new ProcessBuilder(command).start().onExit().join().exitValue() == 0;
  }
}
