package dev.braid.bench.cli;

import dev.braid.bench.workload.WorkloadFile;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** Lets each host of {@code bench/spread} refuse a bad workload before it starts anything. */
@Command(name = "brokers", hidden = true, description = "Print a workload's number of brokers.")
public final class BrokersCommand implements Runnable {
  @Parameters(paramLabel = "FILE")
  Path file;

  @Override
  public void run() {
    System.out.println(WorkloadFile.read(file).cluster().brokers());
  }
}
