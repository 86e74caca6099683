package dev.braid.net;

import java.math.BigInteger;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.util.OptionalInt;

/** Tells this machine from the others that dial the same nodes. */
final class MachineNumber {
  private static final int OF_THIS_PROCESS = new WideRandom().nextInt();

  private MachineNumber() {}

  /**
   * The end of its IP address, if a node sees that same address and port. Otherwise it is behind a
   * NAT or a proxy, where a thousand containers may have one address, and the number is random.
   */
  static OptionalInt of(SocketAddress local, long seenAs) {
    if (!(local instanceof InetSocketAddress from) || from.getAddress().isLoopbackAddress()) {
      return OptionalInt.empty();
    }
    return OptionalInt.of(endOf(local) == seenAs ? (int) seenAs : OF_THIS_PROCESS);
  }

  /** See {@link dev.braid.protocol.port.Connection#remoteEnd}. */
  static long endOf(SocketAddress address) {
    if (!(address instanceof InetSocketAddress end) || end.isUnresolved()) {
      return 0;
    }
    int lastBits = new BigInteger(end.getAddress().getAddress()).intValue();
    return (long) end.getPort() << Integer.SIZE | Integer.toUnsignedLong(lastBits);
  }
}
