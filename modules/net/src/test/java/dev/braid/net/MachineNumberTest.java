package dev.braid.net;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.knownbugs.KnownBug;
import java.net.InetSocketAddress;
import java.util.OptionalInt;
import org.junit.jupiter.api.Test;

class MachineNumberTest {
  @Test
  void besideTheNodesItIsTheEndOfTheAddress() {
    assertThat(number("10.1.2.3", "10.1.0.9")).hasValue(0x0A010203);
    assertThat(number("fd00::1:2", "fd00::9")).hasValue(0x00010002);
  }

  @Test
  void anAddressThatMayBeBehindANatIsNotUsed() {
    assertThat(number("172.17.0.2", "172.31.0.9"))
        .isPresent()
        .isEqualTo(number("192.168.0.7", "172.31.0.9"));
  }

  /** Rootless containers have this address on every host. */
  @Test
  @KnownBug("one-address-one-relay")
  void norIsItUsedIfTheNatHasTheNodesPrefix() {
    assertThat(number("10.0.2.100", "10.0.7.9")).isNotEqualTo(OptionalInt.of(0x0A000264));
  }

  @Test
  void onLoopbackThereIsNone() {
    assertThat(number("127.0.0.1", "127.0.0.1")).isEmpty();
  }

  private static OptionalInt number(String local, String remote) {
    return MachineNumber.of(new InetSocketAddress(local, 1), new InetSocketAddress(remote, 1));
  }
}
