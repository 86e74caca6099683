package dev.braid.protocol.wire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.braid.protocol.codec.MalformedException;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

class RequestHeadTest {
  private static final byte[] APPEND =
      Request.CODEC.encode(new Request.Append(7, 10_001, 5, 4, 0, 0, 2, false, new byte[1_000]));

  @Test
  void anAppendsHeadHasWhatItsRefusalNeedsAndNoRecord() {
    for (byte[] frame : List.of(APPEND, Request.CODEC.encode(new Request.Relay(3, APPEND)))) {
      Request.Append head = (Request.Append) RequestHead.decode(frame);
      assertThat(head.topic()).isEqualTo(7);
      assertThat(List.of(head.lane(), head.sequence())).containsExactly(10_001L, 5L);
      assertThat(head.round()).isEqualTo(2);
      assertThat(head.record()).isEmpty();
    }
    assertThat(APPEND).startsWith(RequestHead.appendPrefix(7));
  }

  @Test
  void aCallsHeadIsReadThoughItsListCouldNotBe() {
    byte[] frame =
        Request.CODEC.encode(new Request.Call(9, new Operation.MergeLanes(1, List.of(2L, 3L))));
    Arrays.fill(frame, frame.length - 3, frame.length, (byte) 0xFF);
    assertThatThrownBy(() -> Request.CODEC.decode(frame)).isInstanceOf(MalformedException.class);
    assertThat(RequestHead.decode(frame))
        .isEqualTo(new Request.Call(9, new Operation.MergeLanes(1, List.of())));
  }
}
