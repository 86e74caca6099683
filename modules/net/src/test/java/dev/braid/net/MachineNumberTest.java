package dev.braid.net;

import static org.assertj.core.api.Assertions.assertThat;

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

  @Test
  void onLoopbackThereIsNone() {
    assertThat(number("127.0.0.1", "127.0.0.1")).isEmpty();
  }

  private static OptionalInt number(String local, String remote) {
    return MachineNumber.of(new InetSocketAddress(local, 1), new InetSocketAddress(remote, 1));
  }
}
