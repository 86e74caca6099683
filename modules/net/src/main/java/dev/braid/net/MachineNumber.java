package dev.braid.net;

import java.math.BigInteger;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.util.Arrays;
import java.util.OptionalInt;

/** Tells this machine from the others that dial the same nodes. */
final class MachineNumber {
  private static final int OF_THIS_PROCESS = new WideRandom().nextInt();

  private MachineNumber() {}

  /**
   * The end of its IP address, if the first half is the same as the node's. Otherwise it may be
   * behind a NAT, where a thousand containers have one address, and the number is random.
   */
  static OptionalInt of(SocketAddress local, SocketAddress remote) {
    if (!(local instanceof InetSocketAddress from && remote instanceof InetSocketAddress to)
        || from.getAddress().isLoopbackAddress()) {
      return OptionalInt.empty();
    }
    byte[] own = from.getAddress().getAddress();
    byte[] other = to.getAddress().getAddress();
    boolean near = Arrays.equals(own, 0, own.length / 2, other, 0, other.length / 2);
    return OptionalInt.of(near ? new BigInteger(own).intValue() : OF_THIS_PROCESS);
  }
}
