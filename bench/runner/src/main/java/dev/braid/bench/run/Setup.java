package dev.braid.bench.run;

import java.nio.file.Path;
import java.time.Instant;
import java.util.List;

/**
 * Where and how a workload is run.
 *
 * @param data the folder under which brokers keep their disks
 * @param history where to keep the history, or null to delete it
 * @param chaos whether faults are drawn at random, instead of taken from the workload
 * @param outside null unless the cluster was started by somebody else
 * @param jvmFlags for every process that the run starts
 */
public record Setup(
    String target, Path data, Path history, boolean chaos, Outside outside, List<String> jvmFlags) {

  public Setup(String target, Path data, Path history, boolean chaos, Outside outside) {
    this(target, data, history, chaos, outside, List.of());
  }

  /**
   * A cluster that is already running, and the machines that load it.
   *
   * @param peers the address of each machine's {@code bench run}, or none if there is only this one
   * @param share this machine's index among them
   * @param start when the warm-up begins, or null for as soon as all are ready
   * @param faultProgram carries out faults on brokers; null if there are none
   */
  public record Outside(
      String seeds, List<String> peers, int share, Instant start, Path faultProgram) {}
}
