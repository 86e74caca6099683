package dev.braid.server;

import com.sun.management.UnixOperatingSystemMXBean;
import dev.braid.net.NodeThreads;
import java.lang.management.ManagementFactory;
import java.util.Optional;

/**
 * How a node divides the files that it may have open, so that clients never take the logs' share.
 *
 * @param connections of clients that have been welcomed
 * @param strangers connections that have yet to be answered
 */
record FileBudget(int connections, int strangers) {
  /** For the disk, peers and the HTTP port. */
  private static final int RESERVED_FILES = 2_560;

  private static final int MOST_CONNECTIONS = 32_768;

  static FileBudget ofThisProcess(ServerSettings settings) {
    return of(filesOfThisProcess(), gatewaySockets(settings), settings.security().maxConnections());
  }

  /** A gateway has half of the clients' files. */
  static int gatewaySockets(ServerSettings settings) {
    long half = forClients(filesOfThisProcess()) / 2;
    return settings.gatewayPorts().isEmpty() ? 0 : Math.clamp(half, 2, MOST_CONNECTIONS);
  }

  private static long forClients(long files) {
    return files - Math.min(RESERVED_FILES, files / 8 * 5);
  }

  private static long filesOfThisProcess() {
    return ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean unix
        ? unix.getMaxFileDescriptorCount()
        : Integer.MAX_VALUE;
  }

  static FileBudget of(long files, Optional<Integer> maxConnections) {
    return of(files, 0, maxConnections);
  }

  private static FileBudget of(long files, int gatewaySockets, Optional<Integer> maxConnections) {
    long forClients = forClients(files) - gatewaySockets;
    long fitting = forClients - Math.min(NodeThreads.STRANGERS, files / 8);
    int connections = Math.clamp(fitting, 1, maxConnections.orElse(MOST_CONNECTIONS));
    return new FileBudget(connections, Math.clamp(forClients - connections, 1, MOST_CONNECTIONS));
  }
}
