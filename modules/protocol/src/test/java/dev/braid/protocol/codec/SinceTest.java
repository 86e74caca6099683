package dev.braid.protocol.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class SinceTest {
  private static final Codec<Shape> NOW = Codec.of(Shape.class);
  private static final Codec<Shape> BEFORE = NOW.in(2);

  enum Colour {
    RED,
    @Since(3)
    BLUE
  }

  sealed interface Shape {}

  record Corner(@Since(3) String name, int x, Colour colour) {}

  @Tag(1)
  record Polygon(List<Corner> corners, @Since(3) Optional<Corner> centre, int z) implements Shape {}

  @Tag(2)
  @Since(3)
  record Circle(int radius) implements Shape {}

  record NoEmptyValue(@Since(3) Corner corner) {}

  record FromTheFuture(@Since(Format.CURRENT + 1) int value) {}

  private static Polygon polygon(String name, Colour colour) {
    return new Polygon(List.of(new Corner(name, 1, colour)), Optional.empty(), 3);
  }

  @Test
  void anEarlierFormatLacksNewComponentsAtAnyDepth() {
    byte[] old = {1, 2, 2, 0, 6};
    assertThat(BEFORE.decode(old)).isEqualTo(polygon("", Colour.RED));
    assertThat(BEFORE.encode(polygon("", Colour.RED))).isEqualTo(old);
  }

  @Test
  void theCurrentFormatKeepsEverything() {
    for (Shape shape : List.of(polygon("top", Colour.BLUE), new Circle(4))) {
      assertThat(NOW.decode(NOW.encode(shape))).isEqualTo(shape);
    }
  }

  @Test
  void aValueNeedsOnlyTheFormatOfItsNewestPart() {
    assertThat(NOW.oldestFormatFor(polygon("", Colour.RED), 2)).isEqualTo(2);
    assertThat(NOW.oldestFormatFor(polygon("", Colour.BLUE), 2)).isEqualTo(3);
    assertThat(NOW.oldestFormatFor(new Circle(4), 4)).isEqualTo(4);
  }

  @Test
  void nothingIsWrittenInAFormatThatWouldLoseIt() {
    assertThatThrownBy(() -> BEFORE.encode(polygon("top", Colour.RED)))
        .hasMessage("format 2 has no Corner.name");
    assertThatThrownBy(() -> BEFORE.encode(polygon("", Colour.BLUE)))
        .hasMessage("format 2 has no Colour.BLUE");
    assertThatThrownBy(() -> BEFORE.encode(new Circle(4))).hasMessage("format 2 has no Circle");
  }

  @Test
  void nothingIsReadFromAFormatThatLacksIt() {
    assertThatThrownBy(() -> BEFORE.decode(NOW.encode(new Circle(4))))
        .isInstanceOf(MalformedException.class)
        .hasMessage("format 2 has no Circle");
    assertThatThrownBy(() -> BEFORE.decode(new byte[] {1, 2, 2, 1, 6}))
        .hasMessage("no Colour is numbered 1");
  }

  @Test
  void aMarkThatCannotWorkIsRefusedAtOnce() {
    assertThatThrownBy(() -> Codec.of(NoEmptyValue.class)).hasMessageContaining("an Optional");
    assertThatThrownBy(() -> Codec.of(FromTheFuture.class)).hasMessageContaining("value is marked");
  }
}
