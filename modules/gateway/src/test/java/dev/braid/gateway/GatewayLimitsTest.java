package dev.braid.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class GatewayLimitsTest {
  private final MeterRegistry meters = new SimpleMeterRegistry();

  @Test
  void fullAccountsLeaveRoomForAnotherAndShrinkWithTheNodesBuffers() {
    AtomicLong limit = new AtomicLong(9_000);
    GatewayMemory memory = new GatewayMemory(limit::get, meters);
    assertThat(memory.of("hog").workers().tryCharge(5_999)).isTrue();
    assertThat(memory.of("hog").workers().tryCharge(1)).isFalse();
    assertThat(memory.of("hog").producers().tryCharge(1_999)).isTrue();
    assertThat(memory.of("shop").producers().hasRoomFor(600)).isTrue();
    assertThat(memory.of("shop").producers().hasRoomFor(700)).isFalse();

    limit.set(7_000);
    assertThat(memory.of("shop").producers().hasRoom()).isFalse();
    memory.of("hog").workers().release(5_999);
    assertThat(memory.of("shop").producers().hasRoomFor(3_000)).isTrue();
  }

  @Test
  void aGroupThatTakesAllItMayLeavesRoomForAnothersPages() {
    MemoryAccount account = new GatewayMemory(() -> 12_000, meters).of("shop").workers();
    while (account.hasRoomForPages(1, 100)) {
      account.charge(100);
      account.countPages(1, 100);
    }
    assertThat(account.hasRoomForPages(2, 1_000)).isTrue();

    account.countPages(1, -account.heldBytes());
    account.release(account.heldBytes());
    assertThat(account.hasRoomForPages(1, 6_900)).isTrue();
  }

  @Test
  void acceptedSocketsHaveHalfOfTheFilesAndGiveThemBack() {
    EmbeddedChannel listener = new EmbeddedChannel(new SocketLimit(8, meters));
    List<EmbeddedChannel> sockets = Stream.generate(EmbeddedChannel::new).limit(5).toList();
    listener.writeInbound(sockets.toArray());
    assertThat(listener.inboundMessages()).containsExactlyElementsOf(sockets.subList(0, 4));
    assertThat(sockets.getLast().isOpen()).isFalse();

    sockets.getFirst().finish();
    assertThat(meters.get("braid.gateway.free.sockets").gauge().value()).isEqualTo(5);
    listener.writeInbound(new EmbeddedChannel());
    assertThat(listener.inboundMessages()).hasSize(5);
  }
}
