package dev.braid.protocol.model;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HostsTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "a",
        "braid_1",
        "n-1.example.",
        "192.0.2.1",
        "[::1]",
        "::1",
        "[::]",
        "[fe80::1%eth0]"
      })
  void aLegalHostIsKeptAsGiven(String host) {
    assertThat(Address.parse(host + ":7400")).isEqualTo(new Address(host, 7400));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"http://a", "a b", "a:7400 b", "a:7400;b", "a..b", "[::1", "[a]", "user@a"})
  void anyOtherIsRefusedByName(String host) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> Address.parse(host + ":7400"))
        .withMessageContaining(host);
  }
}
