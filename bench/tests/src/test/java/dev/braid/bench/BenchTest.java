package dev.braid.bench;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.braid.protocol.model.Address;
import dev.braid.server.local.Launch;
import dev.braid.server.local.LocalCluster;
import dev.braid.server.local.Ports;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The whole tool, on real processes. These assert safety and progress, never speed. */
@Timeout(300)
class BenchTest {
  private static final String SALE =
      """
      seed: 1
      warmup_s: 3
      duration_s: 8
      cluster: { brokers: 3, lanes: 4, zones: 3 }
      producers: { count: 8, sleepers: { count: 4, wake_at_s: 4 } }
      traffic: { rate: 100, keys: 20, zipf: 0.5, payload_bytes: { median: 64, p99: 256 }, events_per_order: [3, 8], order_span_ms: 500 }
      surges: [{ key: hot, base_rate: 10, at_s: 1, ramp_s: 1, rate: 1500, hold_s: 5, decay_s: 0 }]
      groups: [{ name: ledger, workers: 6, cost_us: 2000 }]
      """;

  @TempDir Path folder;

  private String path(String name) {
    return folder.resolve(name).toString();
  }

  private String workload(String more) throws IOException {
    return Files.writeString(folder.resolve("sale.yaml"), SALE + more).toString();
  }

  /** Runs a workload, with its report in run.json. */
  private int run(String file, String... options) {
    return BenchMain.execute(
        Stream.concat(
                Stream.of("run", file, "--data", path("data"), "--report", path("run.json")),
                Stream.of(options))
            .toArray(String[]::new));
  }

  private JsonNode soundReport(String name) throws IOException {
    JsonNode report = safeReport(name);
    assertThat(report.get("problems")).isEmpty();
    return report;
  }

  private JsonNode safeReport(String name) throws IOException {
    JsonNode report = new ObjectMapper().readTree(folder.resolve(name).toFile());
    assertThat(report.get("explanations")).isEmpty();
    assertThat(report.get("acked").longValue())
        .isGreaterThan(8_000)
        .isEqualTo(report.get("sent").longValue())
        .isEqualTo(report.get("delivered").longValue());
    assertThat(report.at("/lanes/splits").intValue()).isPositive();
    return report;
  }

  @Test
  void aSaleWhoseLeaderDiesAsItSplitsIsSafeAndItsHistoryChecksTheSame() throws IOException {
    String file =
        workload("faults: [{ on: 'split:hot', nth: 1, do: kill, target: 'leader:hot', for_s: 2 }]");
    int status = run(file, "--history", path("history"));
    JsonNode report = soundReport("run.json");
    assertThat(report.get("faults")).hasSize(1);
    assertThat(status).isEqualTo(report.get("passed").booleanValue() ? 0 : 1);
    assertThat(folder.resolve("data")).isEmptyDirectory();

    assertThat(BenchMain.execute("check", path("history"), "--report", path("check.json")))
        .isEqualTo(status);
    assertThat(soundReport("check.json").toString()).isEqualTo(report.toString());
  }

  @Test
  void grayFailuresOverTlsAreCarriedOutAndLoseNothing() throws IOException {
    String file =
        Files.writeString(
                folder.resolve("gray.yaml"),
                SALE.replace("zones: 3", "zones: 3, tls: true")
                    + """
                    faults:
                      - { at_s: 0, do: slow-cpu, target: random, for_s: 1 }
                      - { at_s: 1, do: slow-call, target: 'worker:ledger', for_s: 1 }
                      - { at_s: 2, do: cut-clients, target: 'leader:hot', for_s: 1 }
                      - { at_s: 4, do: bridge, target: 'leader:hot', for_s: 1 }
                      - { at_s: 6, do: wrong-clock, target: 'leader:hot', for_s: 1 }
                    """)
            .toString();
    assertThat(run(file)).isLessThan(2);
    JsonNode report = soundReport("run.json");
    assertThat(report.get("faults")).as("the wrong clock's two restarts count apart").hasSize(6);
    assertThat(report.at("/noise/fsync_ms/worst_second").doubleValue()).isPositive();
  }

  @Test
  void twoSharesLoadAClusterThatTheyDidNotStartAndMakeOneReport() throws IOException {
    String file = workload("");
    try (LocalCluster cluster = LocalCluster.found(folder.resolve("cluster"), 3, Launch.DEFAULT)) {
      String seeds =
          cluster.seeds().stream().map(Address::toString).collect(Collectors.joining(","));
      String peers = "127.0.0.1:" + Ports.reserve() + ",127.0.0.1:" + Ports.reserve();
      IntFunction<Integer> share =
          index ->
              run(file, "--cluster", seeds, "--peers", peers, "--share", Integer.toString(index));
      CompletableFuture<Integer> second =
          CompletableFuture.supplyAsync(() -> share.apply(1), Thread::startVirtualThread);
      assertThat(share.apply(0)).isLessThan(2);
      assertThat(second.join()).isZero();
    }
    assertThat(soundReport("run.json").get("clock_error_ms").doubleValue()).isPositive();
  }

  @Test
  void aSplitTriggersAnOutsideFaultProgramWhichFailsTheRunIfItDoesNothing() throws IOException {
    String file = workload("faults: [{ on: 'split:hot', do: kill, target: 'leader:hot' }]");
    try (LocalCluster cluster = LocalCluster.found(folder.resolve("cluster"), 3, Launch.DEFAULT)) {
      Path program =
          Files.writeString(
              folder.resolve("faults"),
              """
              #!/bin/sh
              if [ $1 = watch ]; then tail -qn0 -f %s; else echo "$@" >>%s; fi
              """
                  .formatted(
                      cluster.nodes().stream()
                          .map(node -> node.log().toString())
                          .collect(Collectors.joining(" ")),
                      path("calls")));
      assertThat(program.toFile().setExecutable(true)).isTrue();
      assertThat(
              run(
                  file,
                  "--cluster",
                  cluster.seeds().getFirst().toString(),
                  "--fault-program",
                  program.toString()))
          .isEqualTo(1);
      JsonNode report = safeReport("run.json");
      assertThat(report.get("faults")).hasSize(1);
      assertThat(report.get("problems"))
          .singleElement()
          .asString()
          .contains("nobody was seen to carry out kill");
      String call = Files.readString(folder.resolve("calls"));
      assertThat(call).matches("begin kill \\d\n");
      assertThat(cluster.node(Integer.parseInt(call.replaceAll("\\D", ""))).log())
          .content()
          .contains("sealing: kind=SPLIT");
    }
  }

  @Test
  void anInterruptedRunLeavesNoProcessAndNoData() throws IOException {
    String file = workload("faults: [{ at_s: 0, do: pause, target: random }]");
    Process run =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-cp",
                System.getProperty("java.class.path"),
                BenchMain.class.getName(),
                "run",
                file,
                "--data",
                path("data"))
            .redirectErrorStream(true)
            .start();
    assertThat(run.inputReader().lines().anyMatch(line -> line.contains("fault: pause"))).isTrue();
    List<ProcessHandle> children = run.descendants().toList();
    run.toHandle().destroy();
    run.onExit().join();
    assertThat(children).hasSize(6).noneMatch(ProcessHandle::isAlive);
    assertThat(folder.resolve("data")).isEmptyDirectory();
  }
}
