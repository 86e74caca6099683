package dev.braid.protocol.model;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AddressTest {
  @Test
  void aListIsSplitAtCommasAndEachAtItsLastColon() {
    assertThat(Address.parseAll("a:1, [::1]:65535"))
        .containsExactly(new Address("a", 1), new Address("[::1]", 65_535));
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "a", "a:", ":1", "a:0", "a:65536", "a:-1", "a:99999999999", "a:1,"})
  void anythingElseIsRefusedInPlainWords(String text) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> Address.parseAll(text))
        .withMessageContaining("host");
  }
}
