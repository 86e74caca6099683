package dev.braid.net;

import dev.braid.protocol.port.Host;
import io.netty.channel.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A few daemon threads that any number of clients share. Each is an event loop, with its own
 * sockets.
 */
public final class ClientThreads implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(ClientThreads.class);

  private final List<NettyLoop> loops = new ArrayList<>();
  private final List<Host> hosts = new ArrayList<>();
  private final AtomicInteger turn = new AtomicInteger();

  private ClientThreads() {}

  /**
   * Starts the threads. A task's exception is logged and its loop continues, since other clients
   * share it.
   */
  public static ClientThreads start(String name, int count) {
    return start(name, count, Optional.empty());
  }

  /** Starts threads that connect with TLS, if {@code tls} is present. */
  public static ClientThreads start(String name, int count, Optional<Tls> tls) {
    if (count < 1) {
      throw new IllegalArgumentException("at least one thread is needed, not " + count);
    }
    ClientThreads threads = new ClientThreads();
    for (int i = 0; i < count; i++) {
      NettyLoop loop =
          new NettyLoop(name + "-" + i, e -> LOG.error("a task failed", e))
              .pacedBy(WakeupPacer.forClient());
      threads.loops.add(loop);
      threads.hosts.add(loop.newHost(tls));
    }
    return threads;
  }

  /** Returns the threads' hosts round-robin. May be called from any thread. */
  public Host next() {
    return hosts.get(Math.floorMod(turn.getAndIncrement(), hosts.size()));
  }

  /** The Netty event loop behind one of these hosts, so that other sockets can share it. */
  public EventLoop eventLoopOf(Host host) {
    return loops.get(hosts.indexOf(host)).thread;
  }

  /**
   * Runs the tasks already submitted, then closes every socket without telling its listener. Later
   * tasks are refused with a {@link java.util.concurrent.RejectedExecutionException}.
   */
  @Override
  public void close() {
    loops.forEach(NettyLoop::stop);
  }
}
