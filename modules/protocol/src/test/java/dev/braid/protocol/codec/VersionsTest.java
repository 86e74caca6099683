package dev.braid.protocol.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** Two releases of one format: the second adds a nested field, and the third version a member. */
class VersionsTest {
  sealed interface Old {
    record Line(long amount, String note) {}

    @Tag(1)
    record Order(List<Line> lines, int shop) implements Old {}
  }

  sealed interface New {
    record Line(long amount, @Since(2) Optional<String> currency, String note) {}

    @Tag(1)
    record Order(List<Line> lines, int shop) implements New {}

    @Tag(2)
    @Since(3)
    record Refund(long amount) implements New {}
  }

  private static final Codec<Old> OLD = Codec.of(Old.class);
  private static final Codec<New> NEW = Codec.of(New.class);
  private static final Old ORDER = new Old.Order(List.of(new Old.Line(64, "tea")), 7);

  private static New order(Optional<String> currency) {
    return new New.Order(List.of(new New.Line(64, currency, "tea")), 7);
  }

  @Test
  void untilANewFieldIsUsedTheBytesAreTheOldOnes() {
    assertThat(NEW.encode(order(Optional.empty()))).isEqualTo(OLD.encode(ORDER));
    assertThat(NEW.decode(OLD.encode(ORDER))).isEqualTo(order(Optional.empty()));
  }

  @Test
  void anOldReaderRefusesANewerValueByItsVersion() {
    for (New value : List.of(order(Optional.of("EUR")), new New.Refund(1))) {
      assertThat(NEW.decode(NEW.encode(value))).isEqualTo(value);
      assertThatThrownBy(() -> OLD.decode(NEW.encode(value)))
          .isInstanceOf(UnknownFormatException.class)
          .hasMessageContaining(value instanceof New.Refund ? "format 3" : "format 2");
    }
  }

  @Test
  void aReplyToAnOldClientLeavesNewFieldsOut() {
    assertThat(OLD.decode(NEW.encode(order(Optional.of("EUR")), 1))).isEqualTo(ORDER);
  }

  @Test
  void noNumberIsMistakenForThePrefix() {
    Codec<Long> numbers = Codec.of(Long.class);
    for (long number = -20_000; number < 20_000; number++) {
      assertThat(numbers.decode(numbers.encode(number))).isEqualTo(number);
    }
  }
}
