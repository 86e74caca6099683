package dev.braid.protocol.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.braid.protocol.model.Range;
import java.nio.charset.StandardCharsets;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CodecTest {
  private static final HexFormat HEX = HexFormat.of();
  private static final Codec<Sample> CODEC = Codec.of(Sample.class);

  enum Colour {
    RED,
    GREEN
  }

  sealed interface Sample {}

  @Tag(1)
  record Count(int value) implements Sample {}

  @Tag(2)
  record Many(List<Long> values) implements Sample {}

  @Tag(3)
  record Painted(Colour colour) implements Sample {}

  @Tag(4)
  record Checked(Range range) implements Sample {}

  @Tag(200)
  record Mixed(Optional<String> some, Optional<String> none, double share, boolean flag)
      implements Sample {}

  record Grown(int value, @AddedLater List<Long> more) {}

  sealed interface Clashing {}

  @Tag(1)
  record First() implements Clashing {}

  @Tag(1)
  record Second() implements Clashing {}

  @ParameterizedTest
  @CsvSource({
    "0, 00",
    "-1, 01",
    "1, 02",
    "63, 7e",
    "-64, 7f",
    "64, 8001",
    "9223372036854775807, feffffffffffffffff01",
    "-9223372036854775808, ffffffffffffffffff01"
  })
  void varintsArePinned(long value, String hex) {
    assertThat(HEX.formatHex(new ByteWriter().varint(value).finish())).isEqualTo(hex);
    assertThat(new ByteReader(HEX.parseHex(hex)).varint()).isEqualTo(value);
    assertThat(ByteWriter.varintBytes(value)).isEqualTo(hex.length() / 2);
  }

  @Property
  void varintsOfEveryLengthAreReadWhateverFollows(@ForAll long bits, @ForAll byte[] after) {
    for (int shift = 0; shift < Long.SIZE; shift++) {
      byte[] bytes = new ByteWriter().varint(bits >> shift).raw(after, 0, after.length).finish();
      ByteReader in = new ByteReader(bytes);
      assertThat(in.varint()).isEqualTo(bits >> shift);
      assertThat(in.remaining()).isEqualTo(after.length);
    }
  }

  @Property
  void whatIsWrittenIsRead(@ForAll long wide, @ForAll int narrow, @ForAll byte[] bytes) {
    ByteWriter out = new ByteWriter(0).varint(wide).int64(wide).bytes(bytes).int32(narrow);
    ByteReader in = new ByteReader(out.varint(narrow).finish());
    assertThat(in.varint()).isEqualTo(wide);
    assertThat(in.int64()).isEqualTo(wide);
    assertThat(in.bytes()).isEqualTo(bytes);
    assertThat(in.int32()).isEqualTo(narrow);
    assertThat(in.varint32()).isEqualTo(narrow);
    assertThat(in.remaining()).isZero();
  }

  @Test
  void aListThatWasAddedLaterIsEmptyInAnOlderFile() {
    Codec<Grown> codec = Codec.of(Grown.class).in(Format.OLDEST);
    Grown grown = new Grown(7, List.of(8L));
    assertThat(codec.decode(codec.encode(grown))).isEqualTo(grown);
    assertThat(codec.decode(Codec.of(Count.class).encode(new Count(7))))
        .isEqualTo(new Grown(7, List.of()));
  }

  @Test
  void aReaderStaysWithinItsStretch() {
    ByteReader in = new ByteReader(new byte[] {9, 1, 2, 3, 9, 9}, 1, 3);
    assertThatThrownBy(in::int32).isInstanceOf(MalformedException.class);
  }

  @Test
  void optionalsDoublesAndHighTagsArePinned() {
    Sample mixed = new Mixed(Optional.of("é"), Optional.empty(), 0.5, true);
    String hex = "c8" + "0204c3a9" + "00" + "3fe0000000000000" + "01";
    assertThat(HEX.formatHex(CODEC.encode(mixed))).isEqualTo(hex);
    assertThat(CODEC.decode(HEX.parseHex(hex))).isEqualTo(mixed);
  }

  @ParameterizedTest
  @CsvSource({
    "'', truncated",
    "09, no Sample has tag 9",
    "010000, 1 bytes left over",
    "018080808010, does not fit 32 bits",
    "018080808080808080808000, past 10 bytes",
    "0201, a length of -1",
    "02feffffff0f, a length of 2147483647",
    "0302, no Colour is numbered 2",
    "040202, no range runs from 1 to 1"
  })
  void badBytesAreRefusedWithTheReason(String hex, String reason) {
    assertThatThrownBy(() -> CODEC.decode(HEX.parseHex(hex)))
        .isInstanceOf(MalformedException.class)
        .hasMessageContaining(reason);
  }

  @Test
  void aReusedTagIsCaughtAtStart() {
    assertThatThrownBy(() -> Codec.of(Clashing.class)).hasMessageContaining("reuses a tag");
  }

  @Test
  void theChecksumIsCrc32c() {
    byte[] digits = "123456789".getBytes(StandardCharsets.US_ASCII);
    assertThat(Checksum.of(digits, 0, digits.length)).isEqualTo(0xe3069283);
  }
}
