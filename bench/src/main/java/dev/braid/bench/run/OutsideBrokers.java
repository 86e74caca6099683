package dev.braid.bench.run;

import dev.braid.bench.workload.Fault.Action;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * A cluster that somebody else started. Faults are left to their program: {@code PROGRAM begin|end
 * ACTION NODE...}. For triggers, {@code PROGRAM watch} prints what the nodes log from then on.
 */
record OutsideBrokers(String seeds, Path faultProgram) implements Brokers {
  void watch(Workspace workspace, Consumer<String> onLine) {
    var _ =
        workspace.start(
            "watch",
            List.of(faultProgram.toAbsolutePath().toString(), "watch"),
            line -> {
              onLine.accept(line);
              return false;
            });
  }

  @Override
  public void begin(Action action, List<Integer> nodes) {
    call("begin", action, nodes);
  }

  @Override
  public void end(Action action, List<Integer> nodes) {
    call("end", action, nodes);
  }

  private void call(String verb, Action action, List<Integer> nodes) {
    if (nodes.isEmpty() && action != Action.ADD_BROKER) {
      return;
    }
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
