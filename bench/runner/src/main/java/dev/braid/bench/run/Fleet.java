package dev.braid.bench.run;

import dev.braid.bench.driver.Endpoint;
import dev.braid.bench.driver.Servers;
import dev.braid.bench.history.Time;
import dev.braid.bench.workload.Fault.Action;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Brokers that run as processes of this machine. Each is kept in the state that its faults call
 * for.
 */
final class Fleet implements Brokers {
  /** After this many, a broker that stops by itself is left so. */
  private static final int REVIVALS = 20;

  private static final long SLOW_CPU_PERIOD = 100 * Time.MILLISECOND;
  private static final long SLOW_CPU_STOPPED = 40 * Time.MILLISECOND;

  private final Random random;
  private final Workspace workspace;
  private final Servers servers;
  private final Consumer<String> onLine;
  private final List<Node> nodes = new CopyOnWriteArrayList<>();
  private final List<Child> everStarted = new CopyOnWriteArrayList<>();

  Fleet(Workspace workspace, Servers servers, int count, long seed, Consumer<String> onLine) {
    this.random = new Random(seed);
    this.workspace = workspace;
    this.servers = servers;
    this.onLine = onLine;
    for (int id = 1; id <= count; id++) {
      nodes.add(new Node(id));
    }
    nodes.forEach(node -> node.start(true));
  }

  @Override
  public Endpoint endpoint() {
    return servers.endpoint();
  }

  @Override
  public boolean areLocal() {
    return true;
  }

  @Override
  public Optional<String> console() {
    return servers.console();
  }

  @Override
  public void begin(Action action, List<Integer> victims) {
    if (action == Action.ADD_BROKER) {
      add();
    } else if (action == Action.BRIDGE) {
      victims.forEach(id -> beginBridge(nodes.get(id - 1)));
    }
    victims.parallelStream().forEach(id -> nodes.get(id - 1).begin(action));
  }

  private synchronized void add() {
    nodes.add(new Node(nodes.size() + 1));
    nodes.getLast().start(false);
  }

  @Override
  public void end(Action action, List<Integer> victims) {
    if (action == Action.BRIDGE) {
      victims.forEach(id -> endBridge(nodes.get(id - 1)));
    }
    victims.forEach(id -> nodes.get(id - 1).end(action));
  }

  private synchronized void beginBridge(Node victim) {
    List<Node> others = new ArrayList<>(nodes);
    others.remove(victim);
    Collections.shuffle(others, random);
    victim.bridges.add(others.subList(0, Math.ceilDiv(others.size(), 2)));
    victim.bridges.getLast().forEach(other -> setCut(victim, other, true));
  }

  private synchronized void endBridge(Node victim) {
    victim.bridges.remove().forEach(other -> setCut(victim, other, false));
  }

  private static void setCut(Node one, Node other, boolean cut) {
    one.setCutFrom(other.id, cut);
    other.setCutFrom(one.id, cut);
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

    /** A peer is here once for each fault that parts it from this node. */
    private final List<Integer> cutFrom = new ArrayList<>();

    /** For each of its bridge faults, oldest first, the peers drawn. Guarded by the fleet. */
    private final Deque<List<Node>> bridges = new ArrayDeque<>();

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
      if (action == Action.SLOW_CPU && Collections.frequency(faults, action) == 1) {
        Thread.ofPlatform().name("slow-cpu").daemon().start(this::starve);
      }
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

    synchronized void setCutFrom(Integer peer, boolean cut) {
      var _ = cut ? cutFrom.add(peer) : cutFrom.remove(peer);
      if (process != null) {
        tellFaults();
      }
    }

    private void starve() {
      for (long next = System.nanoTime(); setStarved(true); Time.sleep(next - System.nanoTime())) {
        Time.sleep(next + SLOW_CPU_STOPPED - System.nanoTime());
        setStarved(false);
        next = Math.max(next + SLOW_CPU_PERIOD, System.nanoTime());
      }
    }

    /** False once the fault is over. */
    private synchronized boolean setStarved(boolean starved) {
      boolean lasts = faults.contains(Action.SLOW_CPU);
      if (process != null) {
        process.setStopped((starved && lasts) || faults.contains(Action.PAUSE));
      }
      return lasts;
    }

    private void settle(Action changed) {
      boolean staysDown = faults.stream().anyMatch(Action::endsTheProcess);
      if (staysDown || changed == Action.WRONG_CLOCK) {
        if (process != null) {
          process.kill();
          process = null;
        }
      }
      if (staysDown) {
        return;
      }
      if (process == null) {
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
      process.tell(
          Stream.concat(faults.stream().map(Action::name), cutFrom.stream().map(String::valueOf))
              .collect(Collectors.joining(" ")));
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
