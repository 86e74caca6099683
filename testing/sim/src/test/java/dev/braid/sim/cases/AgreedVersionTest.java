package dev.braid.sim.cases;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.broker.cluster.PeerMessage;
import dev.braid.protocol.Limits;
import dev.braid.protocol.codec.ByteWriter;
import dev.braid.protocol.codec.Format;
import dev.braid.protocol.wire.Reply;
import dev.braid.protocol.wire.Request;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What this release does with a later one's hellos and frames. See docs/formats.md. */
class AgreedVersionTest {
  private static final Request LOCATE = new Request.Locate(1);

  private final Shop shop = Shop.byHand(3, 1);
  private final List<Reply> replies = new ArrayList<>();
  private int clients;

  @Test
  void aLaterClientIsWelcomedAtTheClustersVersionThroughATunnelToo() {
    connect(Limits.PROTOCOL_VERSION + 1, 0).send(new Request.Tunnel(2)).send(LOCATE);
    shop.run(1);

    assertThat(replies).hasSize(3).last().isInstanceOf(Reply.Located.class);
    assertThat(replies.subList(0, 2))
        .map(it -> ((Reply.Welcome) it).version())
        .containsOnly(Limits.PROTOCOL_VERSION);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, Format.FIRST_ROLLING, Format.CURRENT + 1, 255})
  void aWrongMarkIsRefusedDirectlyAndThroughARelay(int format) {
    ByteWriter out = new ByteWriter().int8(255).int8(format);
    Request.CODEC.write(out, LOCATE);
    byte[] marked = out.finish();
    connect(Limits.PROTOCOL_VERSION + 1, 0).frame(marked);
    connect(Limits.PROTOCOL_VERSION + 1, 0).send(new Request.Relay(2, marked));

    assertGoodbyes(2, "marked as format " + format);
  }

  @ParameterizedTest
  @ValueSource(ints = {Format.FIRST_ROLLING - 1, Format.CURRENT + 1})
  void aPeerThatPassesOnAnUnknownFormatStopsNoNode(int format) {
    connect(Limits.PROTOCOL_VERSION, 2)
        .frame(PeerMessage.CODEC.encode(new PeerMessage.Tunnelled("", format)))
        .send(LOCATE);

    assertGoodbyes(1, "no frame is sent in format " + format);
  }

  private RawClient connect(int version, int asNode) {
    RawClient client =
        new RawClient(shop.cluster, "client-" + ++clients, shop.cluster.nodes().getFirst());
    client.onReply = replies::add;
    return client.send(new Request.Hello(version, asNode, 0, ""));
  }

  private void assertGoodbyes(int count, String why) {
    shop.run(1);
    assertThat(replies)
        .filteredOn(it -> !(it instanceof Reply.Welcome))
        .hasSize(count)
        .allSatisfy(it -> assertThat(((Reply.Goodbye) it).problem().message()).contains(why));
  }
}
