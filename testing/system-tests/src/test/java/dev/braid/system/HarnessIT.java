package dev.braid.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Tests that run side by side leave each other alone, and a failure tells its cause. */
class HarnessIT {
  @RegisterExtension final TestCluster cluster = new TestCluster();

  @Test
  void aNodeThatEndsAsItStartsIsNamedRatherThanThoseThatWaitForIt() {
    cluster.start(3, Map.of());
    cluster.processes.kill();
    cluster.processes.node(1).start();
    cluster.processes.node(2).start("--no-such-setting=1");
    cluster.processes.node(3).start();

    assertThatThrownBy(cluster.processes::awaitReady)
        .hasMessageStartingWith("node 2 has ended with status 2")
        .hasMessageContaining("no-such-setting");
  }

  /** As if the ID of one of its nodes, which ended long ago, had been given out again. */
  @Test
  @EnabledOnOs(OS.LINUX)
  void aScriptSignalsNoProcessOfAnotherTest() throws IOException {
    Process other = new ProcessBuilder("cat").start();
    assertThat(script("pid[1]=" + other.pid())).isZero();

    other.getOutputStream().close();
    assertThat(other.onExit().join().exitValue()).isZero();
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void aScriptSignalsItsChildrenAndOrphans() throws IOException {
    assertThat(script("sleep 60 & kill -9 $!; wait $!")).isEqualTo(137);
    assertThat(script("kill -9 $(sh -c 'sleep 60 >/dev/null & sleep 1; echo $!')")).isZero();
  }

  private static int script(String body) throws IOException {
    Path shared = Path.of("src", "test", "scripts", "cluster.bash");
    return new ProcessBuilder("bash", "-c", "first_port=0; source $0 .; " + body, shared.toString())
        .start()
        .onExit()
        .join()
        .exitValue();
  }
}
