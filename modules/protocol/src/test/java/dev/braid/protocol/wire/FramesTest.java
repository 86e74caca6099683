package dev.braid.protocol.wire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.braid.protocol.Limits;
import dev.braid.protocol.codec.ByteSlice;
import dev.braid.protocol.codec.Codec;
import dev.braid.protocol.codec.Format;
import dev.braid.protocol.codec.MalformedException;
import dev.braid.protocol.model.Address;
import dev.braid.protocol.model.Page;
import dev.braid.protocol.model.Range;
import dev.braid.protocol.model.Routes;
import dev.braid.protocol.model.SubKey;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;
import org.junit.jupiter.api.Test;

/** The pinned bytes were worked out by hand. If one changes, clients in the field break. */
class FramesTest {
  @Provide
  Arbitrary<Request> requests() {
    return Values.of(Request.class).map(Request.class::cast);
  }

  @Provide
  Arbitrary<Reply> replies() {
    return Values.of(Reply.class).map(Reply.class::cast);
  }

  @Property(tries = 500)
  void aRequestSurvivesTheWireWholeOrNotAtAll(@ForAll("requests") Request request) {
    survivesWholeOrNotAtAll(Request.CODEC.in(Format.CURRENT), request);
  }

  @Property(tries = 500)
  void aReplySurvivesTheWireWholeOrNotAtAll(@ForAll("replies") Reply reply) {
    survivesWholeOrNotAtAll(Reply.CODEC.in(Format.CURRENT), reply);
  }

  @Test
  void theHandshakeIsPinned() {
    pinned(Request.CODEC, new Request.Hello(1, 0, 0, "t"), "01 02 00 00 0274");
    pinned(Reply.CODEC, new Reply.Welcome(1, 3, 7, 1000, 5), "01 02 06 0e d00f 0a");
    Problem problem = new Problem(Problem.Code.UNSUPPORTED_VERSION, "no");
    pinned(Reply.CODEC, new Reply.Goodbye(problem), "02 01 046e6f");
  }

  @Test
  void anAppendAndItsAnswersArePinned() {
    Request.Appends append = Request.Appends.of(1, 10_001, 5, 4, 9, 1000, 2, true, new byte[] {-1});
    pinned(Request.CODEC, append, "38 22 02 0b a29c01 0a 02 04 00 d00f 00000009 02ff");
    pinned(
        Request.CODEC,
        new Request.Relay(3, Request.CODEC.encode(new Request.Locate(1))),
        "03 06 04 0402");
    pinned(Reply.CODEC, Reply.Acks.of(10_001, 5, 9, true), "38 12 04 a29c01 0a 00000009");
    Routes routes =
        new Routes(
            List.of(new Routes.ToLane(2, 1, new Range(0, 64))),
            List.of(new Routes.ToLog(2, 7, 3, List.of(3, 1))),
            List.of(new Routes.ToNode(3, new Address("h", 80))));
    pinned(
        Reply.CODEC,
        new Reply.Refused(1, 5, 2, new Refusal.Sealed(4, 9, 0, routes)),
        "04 02 0a 04 03 08 12 00 02 04 02 00 8001 02 04 0e 06 04 06 02 02 06 0268 a001");
  }

  @Test
  void aWorkersFramesArePinned() {
    pinned(
        Reply.CODEC,
        new Reply.Assign(9, 1, 2, new Range(0, 64), 3, 1, 5, List.of(new SubKey("a", "b"))),
        "07 12 02 04 00 8001 06 02 0a 02 0261 0262");
    pinned(Reply.CODEC, new Reply.Lease(-1, List.of(9L), List.of(3)), "08 01 02 12 02 06 00");
    pinned(
        Reply.CODEC,
        new Reply.Deliver(9, new Page(2, 3, 4, new byte[0]), false),
        "09 12 04 06 08 00 00 01");
    pinned(Request.CODEC, new Request.Progress(9, 3, 4, 5), "07 12 06 08 0a 00");
  }

  @Test
  void theLargestRecordFitsInARequest() {
    long most = Long.MIN_VALUE;
    int mostInt = Integer.MIN_VALUE;
    byte[] record = new byte[Limits.RECORD_BYTES];
    Request.Appends append =
        Request.Appends.of(mostInt, most, most, most, mostInt, most, mostInt, true, record);
    assertThat(
            Request.CODEC.encode(new Request.Relay(mostInt, Request.CODEC.encode(append))).length)
        .isLessThanOrEqualTo(Limits.REQUEST_BYTES);
  }

  private static <T> void survivesWholeOrNotAtAll(Codec<T> codec, T frame) {
    byte[] bytes = codec.encode(frame);
    assertSame(codec.decode(bytes), frame);
    for (int length : new int[] {0, bytes.length / 2, bytes.length - 1, bytes.length + 1}) {
      assertThatThrownBy(() -> codec.decode(Arrays.copyOf(bytes, length)))
          .isInstanceOf(MalformedException.class);
    }
  }

  private static <T> void pinned(Codec<T> codec, T frame, String hex) {
    byte[] bytes = HexFormat.of().parseHex(hex.replace(" ", ""));
    assertThat(codec.encode(frame)).isEqualTo(bytes);
    assertSame(codec.decode(bytes), frame);
  }

  private static void assertSame(Object actual, Object expected) {
    assertThat(actual)
        .hasSameClassAs(expected)
        .usingRecursiveComparison()
        .withEqualsForType((a, b) -> Arrays.equals(a.copy(), b.copy()), ByteSlice.class)
        .isEqualTo(expected);
  }
}
