package dev.braid.view;

import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class UnitsTest {
  @ParameterizedTest
  @ValueSource(strings = {"+999999999-01-01T00:00:00Z", "-999999999-01-01T00:00:00Z", "soon"})
  void aStartThatIsNoTimeIsAMistake(String text) {
    assertThatIllegalArgumentException().isThrownBy(() -> Units.parseStart(text));
  }
}
