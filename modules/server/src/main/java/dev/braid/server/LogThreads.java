package dev.braid.server;

import dev.braid.broker.BrokerSettings;
import dev.braid.broker.replica.LogHost;
import dev.braid.net.SideLoop;
import dev.braid.net.SideLoops;
import dev.braid.net.SideLoops.Placing;
import dev.braid.protocol.port.Host;
import dev.braid.server.disk.FileDisk;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;

/** Gives a node's logs loops of their own, which take threads while the node is busy. */
final class LogThreads {
  /** The node's loop, its fronts, its disk and its collector can fill so many. */
  private static final int OTHER_CORES = 5;

  /** Each loop has a copy of the metadata, and may be saving a checkpoint. */
  private static final long LEAST_HEAP_BYTES = 512 << 20;

  /**
   * With {@code apart} or {@code restless}, any node has loops for its logs, and they have threads
   * whatever the load. It lets a small test find data races. It is off because an idle node then
   * wakes more threads, and answers later. See journal/log-threads.md.
   */
  private static final String PLACING_PROPERTY = "braid.logs";

  private LogThreads() {}

  /** One for each replica that a node usually has, as far as it has cores for them. */
  static int byDefault(BrokerSettings settings) {
    int replicas = settings.tuning().replicasPerNode();
    return placing() == Placing.BY_LOAD
        ? count(Runtime.getRuntime().availableProcessors(), settings.heap().heapBytes(), replicas)
        : replicas;
  }

  static int count(int cores, long heapBytes, int replicas) {
    return heapBytes < LEAST_HEAP_BYTES ? 0 : Math.clamp(cores - OTHER_CORES, 0, replicas);
  }

  private static Placing placing() {
    String name = System.getProperty(PLACING_PROPERTY, "by_load");
    return Stream.of(Placing.values())
        .filter(it -> it.name().toLowerCase(Locale.ROOT).equals(name))
        .findAny()
        .orElseThrow(
            () ->
                new IllegalArgumentException(
                    PLACING_PROPERTY + " must be apart or restless, not " + name));
  }

  /** On the node's loop. */
  static List<LogHost> hosts(int count, SideLoops loops, FileDisk disk, Decorators decorators) {
    loops.setPlacing(placing());
    return Stream.generate(() -> hostOn(loops.add(), disk, decorators)).limit(count).toList();
  }

  private static LogHost hostOn(SideLoop loop, FileDisk disk, Decorators decorators) {
    Host real = loop.newHost();
    return new LogHost(
        new Host(decorators.loop(loop), real.network(), real.random()),
        decorators.disk(disk.on(loop), loop),
        loop::fromNode,
        loop::toNode);
  }
}
