package dev.braid.bench.run;

import dev.braid.bench.driver.Endpoint;
import dev.braid.bench.workload.Fault.Action;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;

/**
 * A cluster that somebody else started. Faults are left to their program: {@code PROGRAM begin|end
 * ACTION NODE...}. For triggers, {@code PROGRAM watch} prints what the nodes log from then on.
 */
final class OutsideBrokers implements Brokers {
  private final Setup.Outside outside;
  private final Peers peers;
  private final AtomicInteger faults = new AtomicInteger();
  private Child watch;

  OutsideBrokers(Setup.Outside outside, Peers peers) {
    this.outside = outside;
    this.peers = peers;
  }

  void watch(Workspace workspace, Consumer<String> onLine) {
    watch =
        workspace.start(
            "watch",
            command("watch"),
            line -> {
              onLine.accept(line);
              return false;
            });
  }

  @Override
  public Endpoint endpoint() {
    return new Endpoint(outside.seeds(), System.getenv("BENCH_TLS"));
  }

  @Override
  public boolean areLocal() {
    return false;
  }

  /** The brokers are their owner's to revive, but a run whose watch has failed is blind. */
  @Override
  public List<String> reviveCrashed() {
    Optional<String> crash = Optional.ofNullable(watch).flatMap(Child::crash);
    if (crash.isPresent()) {
      watch = null;
    }
    return crash.stream().toList();
  }

  /** Also posts the victims, for hosts that the program cannot reach. */
  @Override
  public void begin(Action action, List<Integer> nodes) {
    if (!nodes.isEmpty()) {
      peers.post("victims-" + faults.incrementAndGet(), () -> nodes);
    }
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
    List<String> command = command(verb, action.word());
    nodes.forEach(node -> command.add(node.toString()));
    try {
      if (new ProcessBuilder(command).inheritIO().start().onExit().join().exitValue() != 0) {
        throw new IllegalStateException(String.join(" ", command) + " failed");
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private List<String> command(String... arguments) {
    List<String> command = new ArrayList<>(List.of(arguments));
    command.addFirst(outside.faultProgram().toAbsolutePath().toString());
    return command;
  }
}
