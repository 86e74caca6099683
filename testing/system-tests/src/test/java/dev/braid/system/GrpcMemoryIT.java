package dev.braid.system;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.gateway.grpc.v1.ProduceRequest;
import dev.braid.protocol.model.Address;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.server.local.Launch;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What a client that writes its own HTTP/2 frames can make a gateway hold. */
class GrpcMemoryIT {
  private static final int STREAMS = 300;
  private static final int REQUEST_BYTES = 1 << 20;

  @RegisterExtension final TestCluster cluster = new TestCluster();
  @RegisterExtension final GrpcClients clients = new GrpcClients(cluster);

  /**
   * With a window of 0, the status with which the gateway ends a stream is never written. The small
   * heap leaves its buffers under half of their full limits. With the large one, direct memory is
   * the limit.
   */
  @ParameterizedTest
  @CsvSource({"65535, -Xmx200m, 25", "0, -Xmx200m, 25", "0, -Xmx2g, 128"})
  void unfinishedRequestsFitTheBudgetEvenIfNoResponseIsRead(
      int receiveWindow, String heap, long gatewayMebibytes) throws IOException {
    cluster.start(
        1, Launch.DEFAULT.withSettings(Map.of("grpc", "on")).withJvmFlags(_ -> List.of(heap)));
    cluster.admin.createTopic("pay", 1, TopicSettings.DEFAULT);
    Wait.until(
        () ->
            assertThat(clients.metric("memory_limit_bytes"))
                .isLessThanOrEqualTo((double) (gatewayMebibytes << 20)));
    Address gateway = cluster.processes.addressesOf("grpc").getFirst();
    try (Socket socket = new Socket(gateway.host(), gateway.port())) {
      Http2 client = new Http2(socket, receiveWindow);
      for (int stream = 1; stream < 2 * STREAMS; stream += 2) {
        client.open(stream);
      }
      for (int stream = 1; stream < 2 * STREAMS; stream += 2) {
        client.sendAllButTheEnd(stream);
      }
      client.catchUp();
      long heldBytes = (long) REQUEST_BYTES * (STREAMS - client.closed.size());
      assertThat(heldBytes).isPositive().isLessThan(gatewayMebibytes << 20);
    }
  }

  private static final class Http2 {
    static final int DATA = 0;
    static final int HEADERS = 1;
    static final int RESET = 3;
    static final int SETTINGS = 4;
    static final int PING = 6;
    static final int WINDOW_UPDATE = 8;
    static final int END_STREAM = 1;
    static final int END_HEADERS = 4;
    static final short INITIAL_WINDOW_SETTING = 4;
    static final int INITIAL_WINDOW = 65_535;
    static final int FRAME_BYTES = 16_384;

    final Socket socket;
    final DataInputStream in;

    /** By stream; 0 is the connection. */
    final Map<Integer, Integer> windows = new HashMap<>(Map.of(0, INITIAL_WINDOW));

    final Set<Integer> closed = new HashSet<>();
    boolean hasPong;

    Http2(Socket socket, int receiveWindow) throws IOException {
      this.socket = socket;
      this.in = new DataInputStream(socket.getInputStream());
      socket.setTcpNoDelay(true);
      socket.setSoTimeout((int) Wait.LIMIT.toMillis());
      socket.getOutputStream().write("PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n".getBytes(US_ASCII));
      var settings = ByteBuffer.allocate(6).putShort(INITIAL_WINDOW_SETTING).putInt(receiveWindow);
      write(SETTINGS, 0, 0, settings.array());
    }

    void open(int stream) throws IOException {
      var block = new ByteArrayOutputStream();
      addHeader(block, ":method", "POST");
      addHeader(block, ":scheme", "http");
      addHeader(block, ":path", "/braid.v1.Braid/Produce");
      addHeader(block, "content-type", "application/grpc");
      addHeader(block, "te", "trailers");
      windows.put(stream, INITIAL_WINDOW);
      write(HEADERS, END_HEADERS, stream, block.toByteArray());
      var open = ProduceRequest.Open.newBuilder().setTopic("pay").setName("a");
      byte[] request = ProduceRequest.newBuilder().setOpen(open).build().toByteArray();
      sendData(stream, lengthPrefix(request.length));
      sendData(stream, request);
    }

    void sendAllButTheEnd(int stream) throws IOException {
      sendData(stream, lengthPrefix(REQUEST_BYTES + 1));
      for (int sent = 0; sent < REQUEST_BYTES; sent += FRAME_BYTES) {
        sendData(stream, new byte[FRAME_BYTES]);
      }
    }

    /** Reads all that the gateway has said, such as which streams it has ended. */
    void catchUp() throws IOException {
      write(PING, 0, 0, new byte[8]);
      while (!hasPong) {
        readFrame();
      }
    }

    void sendData(int stream, byte[] bytes) throws IOException {
      while (!closed.contains(stream)
          && Math.min(windows.get(0), windows.get(stream)) < bytes.length) {
        readFrame();
      }
      if (!closed.contains(stream)) {
        windows.merge(0, -bytes.length, Integer::sum);
        windows.merge(stream, -bytes.length, Integer::sum);
        write(DATA, 0, stream, bytes);
      }
    }

    void readFrame() throws IOException {
      int lengthAndType = in.readInt();
      int type = lengthAndType & 0xFF;
      int flags = in.readUnsignedByte();
      int stream = in.readInt();
      ByteBuffer payload = ByteBuffer.wrap(in.readNBytes(lengthAndType >>> 8));
      hasPong |= type == PING;
      if (type == WINDOW_UPDATE) {
        windows.merge(stream, payload.getInt(), Integer::sum);
      } else if (type == RESET || (type == HEADERS && (flags & END_STREAM) != 0)) {
        closed.add(stream);
      }
    }

    void write(int type, int flags, int stream, byte[] payload) throws IOException {
      ByteBuffer frame = ByteBuffer.allocate(9 + payload.length);
      frame.putInt(payload.length << 8 | type).put((byte) flags).putInt(stream).put(payload);
      socket.getOutputStream().write(frame.array());
    }

    static byte[] lengthPrefix(int length) {
      return ByteBuffer.allocate(5).putInt(1, length).array();
    }

    /** An HPACK literal. */
    static void addHeader(ByteArrayOutputStream block, String name, String value) {
      block.write(0);
      for (String text : new String[] {name, value}) {
        block.write(text.length());
        block.writeBytes(text.getBytes(US_ASCII));
      }
    }
  }
}
