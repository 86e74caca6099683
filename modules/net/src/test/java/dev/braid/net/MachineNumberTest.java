package dev.braid.net;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetSocketAddress;
import java.util.OptionalInt;
import org.junit.jupiter.api.Test;

class MachineNumberTest {
  @Test
  void withNoNatItIsTheEndOfTheAddress() {
    assertThat(number("10.1.2.3", "10.1.2.3", 1)).hasValue(0x0A010203);
    assertThat(number("192.168.0.7", "192.168.0.7", 1)).hasValue(0xC0A80007);
    assertThat(number("fd00::1:2", "fd00::1:2", 1)).hasValue(0x00010002);
  }

  @Test
  void anAddressBehindANatIsNotUsed() {
    assertThat(number("172.17.0.2", "172.31.0.9", 1))
        .isPresent()
        .isEqualTo(number("192.168.0.7", "172.31.0.8", 1));
  }

  /** Rootless containers have this address on every host. */
  @Test
  void norIsItUsedIfTheNatHasTheNodesPrefix() {
    assertThat(number("10.0.2.100", "10.0.7.9", 1)).isNotEqualTo(OptionalInt.of(0x0A000264));
  }

  @Test
  void norIfAProxyHappensToHaveTheSameAddress() {
    assertThat(number("10.0.2.100", "10.0.2.100", 2)).isNotEqualTo(OptionalInt.of(0x0A000264));
  }

  @Test
  void onLoopbackThereIsNone() {
    assertThat(number("127.0.0.1", "127.0.0.1", 1)).isEmpty();
  }

  private static OptionalInt number(String local, String seen, int seenPort) {
    return MachineNumber.of(
        new InetSocketAddress(local, 1),
        MachineNumber.endOf(new InetSocketAddress(seen, seenPort)));
  }
}
