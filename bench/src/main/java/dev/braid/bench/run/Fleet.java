package dev.braid.bench.run;

import dev.braid.bench.driver.Servers;
import dev.braid.bench.workload.Fault.Action;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * Brokers that run as processes of this machine. Each is kept in the state that its faults call
 * for.
 */
final class Fleet implements Brokers {
  /** After this many, a broker that stops by itself is left so. */
  private static final int REVIVALS = 20;

  private final Workspace workspace;
  private final Servers servers;
  private final Consumer<String> onLine;
  private final List<Node> nodes = new CopyOnWriteArrayList<>();
  private final List<Child> everStarted = new CopyOnWriteArrayList<>();

  Fleet(Workspace workspace, Servers servers, int count, Consumer<String> onLine) {
    this.workspace = workspace;
    this.servers = servers;
    this.onLine = onLine;
    for (int id = 1; id <= count; id++) {
      nodes.add(new Node(id));
    }
    nodes.forEach(node -> node.start(true));
  }

  @Override
  public String seeds() {
    return servers.seeds();
  }

  @Override
  public Optional<String> console() {
    return servers.console();
  }

  @Override
  public void begin(Action action, List<Integer> victims) {
    if (action == Action.ADD_BROKER) {
      add();
    }
    victims.parallelStream().forEach(id -> nodes.get(id - 1).begin(action));
  }

  private synchronized void add() {
    nodes.add(new Node(nodes.size() + 1));
    nodes.getLast().start(false);
  }

  @Override
  public void end(Action action, List<Integer> victims) {
    victims.forEach(id -> nodes.get(id - 1).end(action));
  }

  @Override
  public void backUp() {
    nodes.parallelStream().forEach(node -> Disks.copy(servers.disk(node.id), node.backup()));
  }

  @Override
  public List<String> reviveCrashed() {
    return nodes.stream().flatMap(node -> node.revive().stream()).toList();
  }

  @Override
  public Double cpuSeconds() {
    return everStarted.stream().mapToDouble(Child::cpuSeconds).sum();
  }

  @Override
  public Long diskBytes() {
    return nodes.stream().mapToLong(node -> Disks.size(servers.disk(node.id))).sum();
  }

  @Override
  public Long peakBytes() {
    long peak = everStarted.stream().mapToLong(Child::peakBytes).max().orElse(0);
    return peak == 0 ? null : peak;
  }

  private final class Node {
    private final int id;
    private final List<Action> faults = new ArrayList<>();
    private Child process;
    private int crashes;

    Node(int id) {
      this.id = id;
    }

    Path backup() {
      return workspace.root().resolve("backup-" + id);
    }

    synchronized void begin(Action action) {
      faults.add(action);
      settle(action);
      Path disk = servers.disk(id);
      if (action == Action.CORRUPT) {
        Disks.corrupt(disk, new Random(id + 31L * everStarted.size()));
      } else if (action.destroysData()) {
        Disks.delete(disk);
      }
      if (action == Action.ROLLBACK) {
        Disks.copy(backup(), disk);
      }
    }

    synchronized void end(Action action) {
      faults.remove(action);
      settle(action);
    }

    private void settle(Action changed) {
      if (faults.stream().anyMatch(Action::endsTheProcess)) {
        if (process != null) {
          process.kill();
          process = null;
        }
      } else if (process == null) {
        start(false);
      } else if (changed == Action.PAUSE) {
        process.setStopped(faults.contains(Action.PAUSE));
      } else {
        tellFaults();
      }
    }

    synchronized void start(boolean founding) {
      process =
          workspace.java(
              "node-" + id,
              servers.launch(id, founding),
              line -> {
                onLine.accept(line);
                return false;
              });
      everStarted.add(process);
      tellFaults();
      if (faults.contains(Action.PAUSE)) {
        process.setStopped(true);
      }
    }

    private void tellFaults() {
      process.tell(faults.stream().map(Action::name).collect(Collectors.joining(" ")));
    }

    synchronized Optional<String> revive() {
      if (process == null) {
        return Optional.empty();
      }
      process.measure();
      Optional<String> crash = process.crash();
      if (crash.isPresent()) {
        process = null;
        if (++crashes <= REVIVALS) {
          start(false);
        }
      }
      return crashes > 1 ? crash.map(_ -> "node-" + id + " stopped by itself again") : crash;
    }
  }
}
