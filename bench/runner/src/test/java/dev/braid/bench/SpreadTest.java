package dev.braid.bench;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.contentOf;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.braid.server.local.Launch;
import dev.braid.server.local.Ports;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.jar.Attributes;
import java.util.jar.JarOutputStream;
import java.util.jar.Manifest;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** The script {@code bench/spread}, with three loopback addresses as its broker hosts. */
@EnabledOnOs(OS.LINUX)
@Timeout(300)
class SpreadTest {
  private static final List<String> HOSTS = List.of("0", "1", "2");
  private static final String SALE =
      """
      seed: 1
      warmup_s: 3
      duration_s: 8
      cluster: { brokers: 3, lanes: 4, zones: 3 }
      producers: { count: 8 }
      traffic: { rate: 100, keys: 20, zipf: 0.5, payload_bytes: { median: 64, p99: 256 }, events_per_order: [3, 8], order_span_ms: 500 }
      surges: [{ key: hot, base_rate: 10, at_s: 1, ramp_s: 1, rate: 1500, hold_s: 5, decay_s: 0 }]
      groups: [{ name: ledger, workers: 6, cost_us: 2000 }]
      faults: [{ on: 'split:hot', nth: 1, do: kill, target: 'leader:hot', for_s: 2 }]
      """;

  @TempDir Path kit;
  private final int port = Ports.reserve(1 + HOSTS.size());

  /** As {@code spread pack} would, but from the classes under test. */
  @BeforeEach
  void pack() throws IOException {
    Files.copy(Path.of("../spread"), kit.resolve("spread"), StandardCopyOption.COPY_ATTRIBUTES);
    Files.write(kit.resolve("node.options"), Launch.standardJvmFlags());
    Files.writeString(kit.resolve("remote"), "shift; exec bash -c \"$1\"\n");
    Files.writeString(kit.resolve("sale.yaml"), SALE);
    Manifest manifest = new Manifest();
    manifest.getMainAttributes().put(Attributes.Name.MANIFEST_VERSION, "1.0");
    manifest
        .getMainAttributes()
        .put(
            Attributes.Name.CLASS_PATH,
            Stream.of(System.getProperty("java.class.path").split(File.pathSeparator))
                .map(entry -> Path.of(entry).toUri().toString())
                .collect(Collectors.joining(" ")));
    Path jar = Files.createDirectory(kit.resolve("lib")).resolve("all.jar");
    new JarOutputStream(Files.newOutputStream(jar), manifest).close();
  }

  @AfterEach
  void stop() throws IOException {
    for (String host : HOSTS) {
      spread("stop", host);
    }
    assertThat(kit.resolve("disks")).isDirectoryNotContaining("glob:**/node-*");
  }

  @Test
  void aSplitGetsItsLeaderKilledAndRestartedOnItsOwnHost() throws IOException {
    for (String host : HOSTS) {
      assertThat(spread("start", host)).as(this::output).isZero();
    }
    assertThat(spread("load", "0", "sale.yaml", "--report", "run.json"))
        .as(this::output)
        .isLessThan(2);

    JsonNode report = new ObjectMapper().readTree(kit.resolve("run.json").toFile());
    assertThat(report.get("explanations")).isEmpty();
    assertThat(report.get("problems")).isEmpty();
    assertThat(report.get("delivered").longValue())
        .isGreaterThan(8_000)
        .isEqualTo(report.get("sent").longValue());
    List<Long> starts = new ArrayList<>();
    for (int node = 1; node <= HOSTS.size(); node++) {
      List<String> log = Files.readAllLines(kit.resolve("logs/node-" + node + ".log"));
      starts.add(log.stream().filter(line -> line.contains("is starting")).count());
    }
    assertThat(starts).as(this::output).containsExactlyInAnyOrder(1L, 1L, 2L);
  }

  private int spread(String... arguments) throws IOException {
    List<String> command = new ArrayList<>(List.of(arguments));
    command.addFirst(kit.resolve("spread").toString());
    ProcessBuilder script =
        new ProcessBuilder(command)
            .directory(kit.toFile())
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.appendTo(kit.resolve("output").toFile()));
    script
        .environment()
        .putAll(
            Map.of(
                "BROKER_HOSTS", "127.0.0.1 127.0.0.2 127.0.0.3",
                "LOAD_HOSTS", "127.0.0.1",
                "PORT", Integer.toString(port),
                "DISKS", kit.resolve("disks").toString(),
                "LOGS", kit.resolve("logs").toString(),
                "JAVA_HOME", System.getProperty("java.home"),
                "REMOTE", "bash " + kit.resolve("remote")));
    return script.start().onExit().join().exitValue();
  }

  private String output() {
    return contentOf(kit.resolve("output").toFile());
  }
}
