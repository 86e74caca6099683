package dev.braid.bench.run;

import dev.braid.bench.workload.Fault.Action;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * A cluster that somebody else started. Faults are left to their program: {@code PROGRAM begin|end
 * ACTION NODE...}.
 */
record OutsideBrokers(String seeds, Path faultProgram) implements Brokers {
  @Override
  public void begin(Action action, List<Integer> nodes) {
    call("begin", action, nodes);
  }

  @Override
  public void end(Action action, List<Integer> nodes) {
    call("end", action, nodes);
  }

  private void call(String verb, Action action, List<Integer> nodes) {
    List<String> command =
        new ArrayList<>(List.of(faultProgram.toAbsolutePath().toString(), verb, action.word()));
    nodes.forEach(node -> command.add(node.toString()));
    try {
      if (new ProcessBuilder(command).inheritIO().start().onExit().join().exitValue() != 0) {
        throw new IllegalStateException(String.join(" ", command) + " failed");
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
