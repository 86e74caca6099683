package dev.braid.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.server.local.Ports;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Starts this build on a data directory that release 0.1.0 wrote, with closed segments, a split and
 * a group's progress. {@code -Dgolden} writes it afresh, which is right only before that release.
 */
class GoldenDataIT {
  private static final Path GOLDEN = Path.of("golden", "data-0.1.0.tar.gz").toAbsolutePath();
  private static final String SLOW = " --timeout 60s";

  private Release braid;

  @Test
  void theDataOfTheFirstReleaseIsServed(@TempDir Path folder) throws Exception {
    braid = new Release(folder);
    try {
      if (Boolean.getBoolean("golden")) {
        writeGolden();
      }
      start();
      braid.text("cluster down");
      shell("rm -r .braid/cluster/node-1/data && tar -xzf " + GOLDEN);
      braid.text("cluster up");

      send(800, 810);
      assertThat(braid.text("consume pay --group ledger --count 710" + SLOW))
          .isEqualTo(lines(100, 810));
      assertThat(braid.text("consume pay --group audit --count 810" + SLOW))
          .isEqualTo(lines(0, 810));
    } finally {
      braid.run("cluster down", "");
    }
  }

  private void writeGolden() throws Exception {
    start();
    braid.text("topic create pay --lanes 1 --splitting off --retention 36500d" + SLOW);
    send(0, 400);
    String first = braid.text("consume pay --group ledger --count 100 --json" + SLOW);
    braid.text("lane split " + first.replaceAll("(?s).*?\"lane\":(\\d+).*", "$1") + SLOW);
    send(400, 800);
    braid.text("cluster down");
    Files.createDirectories(GOLDEN.getParent());
    shell("tar --owner=0 --group=0 --numeric-owner -czf " + GOLDEN + " .braid/cluster/node-1/data");
    braid.text("cluster down --delete --dir .braid/cluster");
  }

  private void start() {
    braid.text("cluster up --nodes 1 --set segment-bytes=64KiB --port " + Ports.reserve());
  }

  private void send(int from, int to) {
    braid.succeed("produce pay --key merchant" + SLOW, lines(from, to));
  }

  private static String lines(int from, int to) {
    return IntStream.range(from, to).mapToObj("%0200d\n"::formatted).collect(Collectors.joining());
  }

  private void shell(String script) throws IOException, InterruptedException {
    Process shell =
        new ProcessBuilder("bash", "-ec", script).directory(braid.folder.toFile()).start();
    assertThat(shell.waitFor()).as(script).isZero();
  }
}
