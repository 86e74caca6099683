package dev.braid.protocol.model;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MessageTest {
  private static final byte[] NONE = new byte[0];

  @ParameterizedTest(name = "{index}")
  @ValueSource(strings = {"a\uD83C", "\uDF81a", "\uDF81\uD83C", "\uD83C\uD83C\uDF81"})
  void textThatWouldBeStoredAsAnotherIsRefused(String cut) {
    assertThatThrownBy(() -> Message.of(cut, "", NONE))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining("the key has half of a surrogate pair");
    assertThatThrownBy(() -> Message.of("", cut, NONE)).hasMessageContaining("sub-key");
    assertThatThrownBy(() -> new Message("", "", Map.of(cut, NONE), NONE))
        .hasMessageContaining("header");
    assertThatThrownBy(() -> new SubKey("", cut)).hasMessageContaining("sub-key");
  }

  @ParameterizedTest(name = "{index}")
  @ValueSource(strings = {"", "?", "\0", "\uFFFD", "\uD83C\uDF81\uD83C\uDF81"})
  void anyOtherTextIsAKey(String key) {
    assertThat(new Message(key, key, Map.of(key, NONE), NONE).key()).isEqualTo(key);
  }
}
