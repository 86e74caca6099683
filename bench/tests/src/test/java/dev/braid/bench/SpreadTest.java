package dev.braid.bench;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.contentOf;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.braid.bench.history.Time;
import dev.braid.server.local.Launch;
import dev.braid.server.local.Ports;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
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
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** The script {@code bench/spread}, with loopback addresses as its hosts. */
@EnabledOnOs(OS.LINUX)
@Timeout(300)
class SpreadTest {
  private static final List<String> HOSTS =
      List.of("127.0.0.1", "127.0.0.2", "127.0.0.3", "127.0.0.4", "127.0.0.5");
  private static final int BROKERS = 3;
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
      """;

  @TempDir Path kit;
  @TempDir Path folder;
  private String agentFlags = "";
  private final List<Process> started = new ArrayList<>();
  private final int port = Ports.reserve(HOSTS.size()) + 1;

  /** As {@code spread pack} would, but from the classes under test. */
  @BeforeEach
  void pack() throws IOException {
    for (String script : List.of("spread", "spread-summary")) {
      Files.copy(Path.of("..", script), kit.resolve(script), StandardCopyOption.COPY_ATTRIBUTES);
    }
    Files.write(
        kit.resolve("hosts"),
        HOSTS.stream()
            .map(it -> (HOSTS.indexOf(it) < BROKERS ? "broker " : "load ") + it)
            .toList());
    Files.write(kit.resolve("node.options"), Launch.standardJvmFlags());
    Files.writeString(kit.resolve("remote"), "shift; exec bash -c \"$1\"\n");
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
  void nothingIsLeft() {
    List<ProcessHandle> left = started.stream().flatMap(Process::descendants).toList();
    left.forEach(ProcessHandle::destroyForcibly);
    started.forEach(Process::destroy);
    assertThat(folder.resolve("disks")).isEmptyDirectory();
  }

  @Test
  void aSplitGetsItsLeaderKilledAndRestartedOnItsOwnHost() throws IOException {
    Files.writeString(
        folder.resolve("sale.yaml"),
        SALE + "faults: [{ on: 'split:hot', nth: 1, do: kill, target: 'leader:hot', for_s: 2 }]");
    assertThat(statusOf(spread("launch", "sale.yaml", "results"))).as(this::output).isLessThan(2);

    JsonNode report = report();
    assertThat(report.get("explanations")).isEmpty();
    assertThat(report.get("problems")).isEmpty();
    long sent = report.get("sent").longValue();
    assertThat(report.get("delivered").longValue()).isGreaterThan(8_000).isEqualTo(sent);
    assertThat(report.get("frames").get("from_client.Appends").longValue())
        .isGreaterThan(sent / 20);
    // Messages share frames, but each one that is saved is in this histogram.
    assertThat(
            report.get("broker_events").properties().stream()
                .filter(it -> it.getKey().matches("intake\\.save\\.\\d+"))
                .mapToLong(it -> it.getValue().longValue())
                .sum())
        .isGreaterThan(sent / 2);
    assertThat(starts()).as(this::output).containsExactlyInAnyOrder(1L, 1L, 2L);
    assertThat(output())
        .containsPattern("safe +yes")
        .containsPattern("other keys in the run, from \\d+ ms +[\\d,]+( +\\d+\\.\\d){7}")
        .containsPattern("packets a message, before the sale +\\d");
  }

  @Test
  void partsKillTheirOwnNodesAndAnyLoadHostCanStopTheRun() throws IOException {
    Files.writeString(
        folder.resolve("sale.yaml"),
        SALE.replace("duration_s: 8", "duration_s: 600")
            + "faults: [{ at_s: 2, do: kill, target: 'leader:hot', for_s: 2 }]");
    HOSTS.forEach(host -> spread("part", host, "sale.yaml", "results/" + host));
    while (!hasRestartedANode()) {
      assertThat(started).as(this::output).allMatch(Process::isAlive);
      Time.sleep(Time.SECOND);
    }
    assertThat(statusOf(spread("stop", "results/" + HOSTS.getLast()))).as(this::output).isZero();
    started.forEach(part -> part.onExit().join());

    JsonNode report = report();
    assertThat(report.get("explanations")).isEmpty();
    assertThat(report.get("problems")).isEmpty();
    assertThat(report.get("safe").isNull()).isTrue();
    assertThat(report.get("not_reread").longValue())
        .isPositive()
        .isEqualTo(report.get("acked").longValue());
    assertThat(statusOf(spread("summary", "results"))).as(this::output).isZero();
    assertThat(output()).contains("no violation, but stopped at");
  }

  /** Otherwise every machine would be held for minutes. */
  @Test
  void aLoadHostThatFailsEndsEveryPart() throws IOException {
    Files.writeString(folder.resolve("sale.yaml"), SALE);
    HOSTS
        .subList(0, BROKERS + 1)
        .forEach(host -> spread("part", host, "sale.yaml", "results/" + host));
    agentFlags = "-XX:+NoSuchFlag";
    spread("part", HOSTS.getLast(), "sale.yaml", "results/last");

    assertThat(started).as(this::output).map(SpreadTest::statusOf).containsOnly(2);
    assertThat(output())
        .contains("spread: share 0 failed", "share 1 failed")
        .doesNotContain("does not answer");
  }

  private boolean hasRestartedANode() {
    return HOSTS.stream()
        .map(host -> resultsOf(host).resolve("faults").toFile())
        .anyMatch(faults -> faults.exists() && contentOf(faults).contains("end kill"));
  }

  private List<Long> starts() throws IOException {
    List<Long> starts = new ArrayList<>();
    for (int node = 1; node <= BROKERS; node++) {
      Path log = resultsOf(HOSTS.get(node - 1)).resolve("node-" + node + ".log.gz");
      try (InputStream in = new GZIPInputStream(Files.newInputStream(log))) {
        starts.add(
            new String(in.readAllBytes(), UTF_8)
                .lines()
                .filter(line -> line.contains("is starting"))
                .count());
      }
    }
    return starts;
  }

  private Path resultsOf(String host) {
    return folder.resolve("results").resolve(host);
  }

  private JsonNode report() throws IOException {
    return new ObjectMapper()
        .readTree(resultsOf(HOSTS.get(BROKERS)).resolve("report.json").toFile());
  }

  private static int statusOf(Process process) {
    return process.onExit().join().exitValue();
  }

  private Process spread(String... arguments) {
    List<String> command = new ArrayList<>(List.of(arguments));
    command.addFirst(kit.resolve("spread").toString());
    ProcessBuilder script =
        new ProcessBuilder(command)
            .directory(folder.toFile())
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.appendTo(folder.resolve("output").toFile()));
    script
        .environment()
        .putAll(
            Map.of(
                "PORT", Integer.toString(port),
                "DISKS", folder.resolve("disks").toString(),
                "KIT", folder.resolve("kits").toString(),
                "JAVA_HOME", System.getProperty("java.home"),
                "NODE_OPTS", "--http=off",
                "REMOTE", arguments[0].equals("launch") ? "bash " + kit.resolve("remote") : ""));
    script.environment().put("AGENT_JAVA_OPTS", agentFlags);
    try {
      started.add(script.start());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return started.getLast();
  }

  private String output() {
    return contentOf(folder.resolve("output").toFile());
  }
}
