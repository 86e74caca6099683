package dev.braid.protocol.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;

class StandInTest {
  private static final Codec<Shape> TO_OLD_CLIENTS = repliesOf(Shape.class, 2);

  enum Colour implements StandIn<Colour> {
    RED,
    BLUE,
    @Since(3)
    NAVY,
    @Since(4)
    MIDNIGHT;

    @Override
    public Colour standIn() {
      return this == MIDNIGHT ? NAVY : BLUE;
    }
  }

  sealed interface Shape {}

  @Tag(1)
  record Square(@Since(3) String name, Colour colour) implements Shape {}

  @Tag(2)
  @Since(3)
  record Circle(Colour colour) implements Shape, StandIn<Shape> {
    @Override
    public Shape standIn() {
      return new Square("round", colour);
    }
  }

  private static <T> Codec<T> repliesOf(Class<T> type, int format) {
    return new Codec<>(type, format, Codec.Rules.STANDING_IN);
  }

  @Test
  void aClientGetsTheNewestThatItsFormatHas() {
    Shape sent = new Circle(Colour.MIDNIGHT);
    Codec<Shape> reader = Codec.of(Shape.class);

    assertThat(reader.in(2).decode(TO_OLD_CLIENTS.encode(sent)))
        .isEqualTo(new Square("", Colour.BLUE));
    assertThat(reader.in(3).decode(repliesOf(Shape.class, 3).encode(sent)))
        .isEqualTo(new Circle(Colour.NAVY));
  }

  @Test
  void aMissingStandInIsFoundAsTheCodecIsMade() {
    assertThatThrownBy(() -> repliesOf(SinceTest.Colour.class, 2))
        .hasMessageContaining("Colour has a stand-in");
    assertThatThrownBy(() -> repliesOf(Bare.class, 2)).hasMessageContaining("Dot has a stand-in");
  }

  sealed interface Bare {}

  @Tag(1)
  @Since(3)
  record Dot() implements Bare {}
}
