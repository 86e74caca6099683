package dev.braid.bench.cli;

import dev.braid.bench.workload.Workload;
import dev.braid.bench.workload.WorkloadFile;
import java.nio.file.Path;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** A workload, and what to run it on. */
final class Subject {
  @Parameters(paramLabel = "FILE", description = "A workload; see bench/workloads.md.")
  Path file;

  @Option(
      names = "--target",
      defaultValue = "braid",
      description =
          "braid (the default), kafka, kafka-salted, kafka-salted-fsync, pulsar or pulsar-salted.")
  String target;

  @Option(names = "--seed", paramLabel = "N", description = "Use this seed instead of the file's.")
  Long seed;

  Workload workload() {
    Workload workload = WorkloadFile.read(file);
    return seed == null ? workload : workload.withSeed(seed);
  }
}
