package dev.braid.net;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.braid.protocol.Limits;
import dev.braid.protocol.codec.ByteWriter;
import dev.braid.protocol.model.Address;
import dev.braid.protocol.port.Connection;
import dev.braid.protocol.port.Host;
import dev.braid.protocol.port.Loop;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Real sockets, between a node's threads and a client's. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class NetworkTest {
  private static final String CLOSED = "closed";

  private final BlockingQueue<Throwable> failures = new LinkedBlockingQueue<>();
  private final BlockingQueue<Object> atNode = new LinkedBlockingQueue<>();
  private final NodeThreads node = NodeThreads.start(2, failures::add);
  private final ClientThreads clients = ClientThreads.start("test", 2);
  private final Address address = new Address("127.0.0.1", freePort());

  @AfterEach
  void stop() {
    clients.close();
    node.close();
    assertThat(failures).isEmpty();
  }

  @Test
  void framesOfAnySizeComeBackWholeAndInOrder() throws Exception {
    serve(Connection::send);
    List<byte[]> frames = frames(0, 1, 3, 100, 65_532, 65_536, 0, Limits.REQUEST_BYTES, 7);
    assertReceives(dial(new Address("localhost", address.port()), frames), frames);
  }

  @Test
  void aFrameThatIsSentInPlaceIsItsPartsInOrder() throws Exception {
    Function<byte[], ByteWriter> twice =
        it -> new ByteWriter().int8(1).bytes(it).bytes(it, 1, it.length - 1).int8(2);
    serve((connection, frame) -> connection.sendInPlace(twice.apply(frame)));
    List<byte[]> frames = frames(1, 200, 131_064, 300_000, 5);
    assertReceives(
        dial(address, frames), frames.stream().map(twice).map(ByteWriter::finish).toList());
  }

  /** A sort whose key followed the clock would crash the node. */
  @Test
  void aNodesClockStandsStillWithinATaskAndOnlyThere() throws Exception {
    Loop loop = node.host().loop();
    Supplier<List<Long>> task =
        () -> {
          long first = loop.nanos();
          return List.of(
              first,
              CompletableFuture.supplyAsync(loop::nanos, clients.next().loop()).join(),
              loop.nanos());
        };
    List<Long> readings = CompletableFuture.supplyAsync(task, loop).get();

    assertThat(readings.get(2)).isEqualTo(readings.get(0));
    assertThat(readings.get(1)).as("on another thread").isGreaterThan(readings.get(0));
    assertThat(CompletableFuture.supplyAsync(loop::nanos, loop).get())
        .isGreaterThan(readings.get(1));
  }

  @Test
  void orderHoldsWhileConnectionsAreExpedited() throws Exception {
    serve(
        (connection, frame) -> {
          connection.send(frame);
          if (frame.length == 1) {
            connection.expedite();
          }
        });
    Random random = new Random(1);
    for (int round = 0; round < 30; round++) {
      int[] sizes = random.ints(2_000, 2, 8_000).toArray();
      sizes[random.nextInt(sizes.length)] = 1;
      List<byte[]> frames = frames(sizes);
      assertReceives(dial(address, frames), frames);
    }
  }

  /** The kernel takes half of some frame, and the rest must leave first, from whichever thread. */
  @Test
  void smallFramesThatFillTheSocketArriveWholeAndInOrder() throws Exception {
    serve((connection, hello) -> atNode.add(connection));
    List<byte[]> frames = frames(new Random(1).ints(1_000, 10_000, 20_000).toArray());
    try (Socket socket = new Socket(address.host(), address.port())) {
      socket.getOutputStream().write(new byte[Integer.BYTES]);
      Connection connection = (Connection) atNode.take();
      for (int i = 0; i < frames.size(); i++) {
        byte[] frame = frames.get(i);
        CompletableFuture.runAsync(() -> connection.send(frame), node.host().loop()).get();
        if (i == frames.size() / 2) {
          node.host().loop().execute(connection::expedite);
        }
        Thread.sleep(0, 200_000);
      }
      DataInputStream in = new DataInputStream(socket.getInputStream());
      for (byte[] frame : frames) {
        assertThat(in.readInt()).isEqualTo(frame.length);
        assertThat(in.readNBytes(frame.length)).isEqualTo(frame);
      }
    }
  }

  /**
   * Each turn writes to every socket, so other threads do. Meanwhile sockets close, and new ones
   * are given their numbers.
   */
  @Test
  void eachOfManySocketsGetsOnlyItsOwnFramesInOrderAndThenItsClose() throws Exception {
    int each = 40;
    Map<Connection, long[]> nextByConnection = new HashMap<>();
    serve(
        (from, hello) -> nextByConnection.put(from, new long[] {ByteBuffer.wrap(hello).getLong()}));
    Loop loop = node.host().loop();
    loop.execute(
        new Runnable() {
          @Override
          public void run() {
            for (var to : List.copyOf(nextByConnection.keySet())) {
              long number = nextByConnection.get(to)[0]++;
              to.send(ByteBuffer.allocate(Long.BYTES).putLong(number).array());
              if ((number + 1) % each == 0) {
                to.close();
                nextByConnection.remove(to);
              }
            }
            loop.schedule(100_000, this);
          }
        });
    List<Socket> sockets = new ArrayList<>();
    for (int dialled = 0, read = 0; read < 2_000; read++) {
      for (; dialled < read + 200; dialled++) {
        sockets.add(new Socket(address.host(), address.port()));
        byte[] hello = ByteBuffer.allocate(12).putInt(8).putLong((long) dialled * each).array();
        sockets.get(dialled).getOutputStream().write(hello);
        if (dialled % 2 == 0 && dialled >= 20) {
          sockets.get(dialled - 20).close();
        }
      }
      try (Socket socket = sockets.get(read)) {
        if (read % 2 == 1) {
          ByteBuffer expected = ByteBuffer.allocate(12 * each);
          for (int i = 0; i < each; i++) {
            expected.putInt(8).putLong((long) read * each + i);
          }
          assertThat(socket.getInputStream().readAllBytes()).isEqualTo(expected.array());
        }
      }
    }
    for (Socket socket : sockets) {
      socket.close();
    }
  }

  @Test
  void aPeerMaySendALargeFrameRightBehindItsHello() throws Exception {
    serve(
        (connection, frame) -> {
          connection.expedite();
          connection.send(frame);
        });
    List<byte[]> frames = frames(5, Limits.FRAME_BYTES, 5, Limits.REQUEST_BYTES + 1);
    assertReceives(dial(address, frames), frames);
  }

  @Test
  void aPeerThatHangsUpIsHeardToClose() throws Exception {
    serve((connection, frame) -> connection.expedite());
    for (int i = 0; i < 200; i++) {
      try (Socket socket = new Socket(address.host(), address.port())) {
        socket.getOutputStream().write(new byte[4]);
        Thread.sleep(i % 3);
      }
      assertThat(atNode.take()).isEqualTo(CLOSED);
    }
  }

  @Test
  void anOversizedFrameIsRefusedAndTheAnswerStillGoesOut() throws Exception {
    serve(Connection::send);
    for (int length : new int[] {Limits.REQUEST_BYTES + 1, Limits.FRAME_BYTES + 1, -1}) {
      try (Socket socket = new Socket(address.host(), address.port())) {
        new DataOutputStream(socket.getOutputStream()).writeInt(length);
        assertThat(new DataInputStream(socket.getInputStream()).readAllBytes()).hasSize(4 + 3);
      }
      assertThat(atNode.take()).isEqualTo(Integer.toUnsignedLong(length));
      assertThat(atNode.take()).isEqualTo(CLOSED);
    }
  }

  @Test
  void aFailureToConnectIsAClose() throws Exception {
    assertThat(dial(address, frames(1)).take()).isEqualTo(CLOSED);
    assertThat(dial(new Address("no-such-host.invalid", 1), frames(1)).take()).isEqualTo(CLOSED);
  }

  @Test
  void aClientThatDoesNotReadBecomesUnwritableAndIsThenClosed() throws Exception {
    byte[] megabyte = new byte[1 << 20];
    serve(
        (connection, frame) -> {
          int writable = 0;
          for (int i = 0; i < 100; i++) {
            writable += connection.isWritable() ? 1 : 0;
            connection.send(megabyte);
          }
          atNode.add(writable);
        });
    try (Socket socket = new Socket(address.host(), address.port())) {
      socket.getOutputStream().write(new byte[4]);
      assertThat(atNode.take()).isEqualTo(4);
      assertThat(atNode.take()).isEqualTo(CLOSED);
    }
  }

  @Test
  void aStalledLoopStopsTheReadingAndLosesNothing() throws Exception {
    CompletableFuture<Void> stall = new CompletableFuture<>();
    int count = 4_000;
    CountDownLatch received = new CountDownLatch(count);
    serve(
        (connection, frame) -> {
          stall.join();
          received.countDown();
        });
    AtomicLong written = new AtomicLong();
    try (Socket socket = new Socket(address.host(), address.port())) {
      byte[] frame = ByteBuffer.allocate(65_536).putInt(65_532).array();
      CompletableFuture<Void> writer = flood(socket, frame, count, written);
      Thread.sleep(1_000);
      long whileStalled = written.get();
      stall.complete(null);
      assertThat(whileStalled).isLessThan(64 << 20);
      writer.get();
      received.await();
    }
  }

  @Test
  void timersRunDuringAFloodOfFrames() throws Exception {
    AtomicLong handled = new AtomicLong();
    serve(
        (connection, frame) -> {
          long end = System.nanoTime() + 100_000;
          while (System.nanoTime() < end) {
            Thread.onSpinWait();
          }
          if (handled.incrementAndGet() == 1) {
            node.host().loop().schedule(0, () -> atNode.add(handled.get()));
          }
        });
    try (Socket socket = new Socket(address.host(), address.port())) {
      socket.getOutputStream().write(new byte[4 * 10_000]);
      assertThat((Long) atNode.take()).isLessThan(100);
    }
  }

  @Test
  void whatEscapesAListenerIsReported() throws Exception {
    serve(
        (connection, frame) -> {
          throw new AssertionError("broken");
        });
    dial(address, frames(1));
    assertThat(failures.take()).hasMessage("broken");
  }

  @Test
  void aPortInUseIsAClearError() throws Exception {
    serve(Connection::send);
    assertThatThrownBy(() -> serve(Connection::send)).hasMessageContaining("listen on " + address);
  }

  private static CompletableFuture<Void> flood(
      Socket socket, byte[] frame, int count, AtomicLong written) {
    return CompletableFuture.runAsync(
        () -> {
          try {
            for (int i = 0; i < count; i++) {
              socket.getOutputStream().write(frame);
              written.addAndGet(frame.length);
            }
          } catch (IOException e) {
            throw new AssertionError(e);
          }
        });
  }

  private void serve(BiConsumer<Connection, byte[]> handler) throws IOException {
    node.listen(address, NodeThreads.STRANGERS, () -> listener(handler, atNode));
  }

  private BlockingQueue<Object> dial(Address to, List<byte[]> frames) {
    BlockingQueue<Object> heard = new LinkedBlockingQueue<>();
    Host host = clients.next();
    Connection.Listener listener = listener((connection, frame) -> heard.add(frame), heard);
    host.loop().execute(() -> frames.forEach(host.network().connect(to, listener)::send));
    return heard;
  }

  private static Connection.Listener listener(
      BiConsumer<Connection, byte[]> handler, BlockingQueue<Object> events) {
    return new Connection.Listener() {
      @Override
      public void onFrame(Connection connection, byte[] frame) {
        handler.accept(connection, frame);
      }

      @Override
      public void onOversized(Connection connection, long bytes) {
        events.add(bytes);
        connection.send(new byte[3]);
        connection.close();
      }

      @Override
      public void onClosed(Connection connection) {
        events.add(CLOSED);
      }
    };
  }

  private static void assertReceives(BlockingQueue<Object> heard, List<byte[]> frames)
      throws InterruptedException {
    for (byte[] frame : frames) {
      assertThat(heard.poll(20, SECONDS)).isEqualTo(frame);
    }
  }

  private static List<byte[]> frames(int... sizes) {
    Random random = new Random(sizes.length);
    List<byte[]> frames = new ArrayList<>();
    for (int size : sizes) {
      byte[] frame = new byte[size];
      random.nextBytes(frame);
      frames.add(frame);
    }
    return frames;
  }

  private static int freePort() {
    try (ServerSocket socket = new ServerSocket(0)) {
      return socket.getLocalPort();
    } catch (IOException e) {
      throw new AssertionError(e);
    }
  }
}
