package dev.braid.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.braid.junit.BraidNode;
import dev.braid.protocol.model.Address;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.net.ConnectException;
import java.net.Socket;
import java.nio.file.Path;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** What {@link BraidNode} does when things go wrong. The Spring example has its ordinary use. */
class JunitExtensionIT {
  @RegisterExtension final BraidNode node = new BraidNode().withTopic("payments");

  @Test
  void aTestThatIsKilledLeavesNothingAndReachesNoOtherCluster(@TempDir Path temporary)
      throws IOException {
    assertThatThrownBy(() -> node.run("topic", "describe", "refunds"))
        .hasMessageContaining("there is no topic 'refunds'");
    var command =
        new ProcessBuilder(
            ProcessHandle.current().info().command().orElseThrow(),
            "-Djava.io.tmpdir=" + temporary,
            "-Dbraid.release=" + System.getProperty("braid.release"),
            "--class-path=" + System.getProperty("java.class.path"),
            Hanging.class.getName());
    command.environment().put("BRAID_SEEDS", node.seeds());
    Process test = command.redirectError(ProcessBuilder.Redirect.INHERIT).start();
    Address its;
    try {
      its = Address.parse(test.inputReader().readLine());
      new Socket(its.host(), its.port()).close();
    } finally {
      test.destroyForcibly();
    }

    Wait.until(() -> assertThat(temporary.toFile().list()).isEmpty());
    assertThatThrownBy(() -> new Socket(its.host(), its.port()).close())
        .isInstanceOf(ConnectException.class);
    assertThat(node.run("topic", "list")).contains("payments").doesNotContain("refunds");
  }

  /** Stands for a test that starts a node, and never ends. */
  static final class Hanging {
    public static void main(String[] unused) {
      BraidNode node = new BraidNode().withTopic("refunds");
      Class<?>[] types = {ExtensionContext.class};
      node.beforeAll(
          (ExtensionContext)
              Proxy.newProxyInstance(Hanging.class.getClassLoader(), types, (_, _, _) -> "its ID"));
      System.out.println(node.seeds());
      while (true) {
        LockSupport.park(node);
      }
    }
  }
}
