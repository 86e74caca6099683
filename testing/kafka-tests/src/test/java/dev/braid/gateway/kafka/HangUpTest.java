package dev.braid.gateway.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.gateway.GatewayThread;
import dev.braid.protocol.port.Clock;
import dev.braid.protocol.port.Connection;
import dev.braid.protocol.port.Host;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.HashMap;
import java.util.Random;
import java.util.stream.Stream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** No node answers and the clock stands still, so no lookup ends before the test lets it. */
class HangUpTest {
  @RegisterExtension final IdleGateway node = new IdleGateway();

  private final ManualLoop loop = new ManualLoop();
  private final PortThread thread =
      new PortThread(
          Side.PRODUCERS,
          node.gateway,
          new GatewayThread(new Host(loop, (_, _) -> new Unanswered(), new Random(1)), null),
          new Brokers(
              node.gateway.node(),
              node.gateway.node().address(),
              node.gateway.node().address().port()),
          node.gateway.metrics(KafkaPort.SETTING).register("producer"),
          new HashMap<>(),
          new SubKeyHeaders(),
          null);

  /** Its producers' lookups outlive its connection, and must be paid for until they end. */
  @Test
  void hangingUpFreesNoMemoryThatIsStillInUse() {
    assertThat(isServedAndHangsUp()).isTrue();
    assertThat(node.memory.heldBytes()).isGreaterThanOrEqualTo(8 << 20);
    assertThat(Stream.generate(this::isServedAndHangsUp).limit(100)).contains(false);

    loop.advance(60 * Clock.SECOND);
    assertThat(node.memory.heldBytes()).isZero();
    assertThat(isServedAndHangsUp()).isTrue();
  }

  private boolean isServedAndHangsUp() {
    var batch = MemoryRecords.withRecords(Compression.NONE, new SimpleRecord(new byte[1]));
    byte[] frame =
        RawClient.encode(RawClient.widestRequest("pay", batch), RawClient.PRODUCE_VERSION);
    EmbeddedChannel socket = new EmbeddedChannel();
    socket.pipeline().addLast(new KafkaConnection(socket, thread, () -> {}));
    socket.writeInbound(Unpooled.buffer().writeInt(frame.length).writeBytes(frame));
    boolean isServed = socket.isOpen();
    socket.finishAndReleaseAll();
    loop.advance(0);
    return isServed;
  }

  private static final class Unanswered implements Connection {
    @Override
    public void send(byte[] frame) {}

    @Override
    public boolean isWritable() {
      return true;
    }

    @Override
    public void expedite() {}

    @Override
    public void close() {}
  }
}
