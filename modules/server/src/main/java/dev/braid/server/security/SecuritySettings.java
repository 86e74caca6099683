package dev.braid.server.security;

import dev.braid.protocol.model.Address;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.nio.file.Path;
import java.util.Optional;

/**
 * How a node is protected.
 *
 * @param credentials the folder of its certificate, its key and the authority's certificate
 * @param access the file of rules
 * @param insecure whether it may face the network with neither
 * @param maxConnections of clients that have been welcomed; never more than files allow
 */
public record SecuritySettings(
    Optional<Path> credentials,
    Optional<Path> access,
    boolean insecure,
    Optional<Integer> maxConnections) {
  public SecuritySettings {
    if (credentials.isPresent() != access.isPresent()) {
      throw new IllegalArgumentException("'credentials' and 'access' go together: give both");
    } else if (credentials.isPresent() && insecure) {
      throw new IllegalArgumentException("a node cannot both have credentials and be insecure");
    }
  }

  /** Throws if listening there would open the node to the network by accident. */
  public void requireSafe(Address listen) {
    if (credentials.isEmpty() && !insecure && !isLoopback(listen.host())) {
      throw new IllegalArgumentException(
          "anyone who can reach %s could read and forge messages. Give this node 'credentials' (see 'braid credentials --help'), or --insecure"
              .formatted(listen));
    }
  }

  private static boolean isLoopback(String host) {
    try {
      return InetAddress.getByName(host).isLoopbackAddress();
    } catch (UnknownHostException e) {
      return false;
    }
  }
}
