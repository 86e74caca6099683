package dev.braid.server.security;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.net.ClientThreads;
import dev.braid.net.NodeThreads;
import dev.braid.net.Tls;
import dev.braid.protocol.model.Address;
import dev.braid.protocol.port.Connection;
import dev.braid.protocol.port.Host;
import dev.braid.protocol.port.Loop;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketException;
import java.net.SocketTimeoutException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The network under TLS, on real sockets. It is here because certificates are made here. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class TlsNetworkTest {
  private static final int HANDSHAKES = 32;

  private final BlockingQueue<Integer> closed = new LinkedBlockingQueue<>();
  private Authority authority;
  private ClientThreads threads;
  private Host client;

  @BeforeEach
  void start(@TempDir Path folder) {
    authority = Authority.in(folder);
    threads =
        ClientThreads.start(
            "test", 1, Optional.of(Tls.read(authority.client(Authority.ADMIN))), _ -> {});
    client = threads.next();
  }

  @AfterEach
  void stop() {
    threads.close();
  }

  @Test
  void aNodeThatKeptAHandshakeWaitingIsDialledInTurns() throws Exception {
    try (ServerSocket mute = new ServerSocket(0)) {
      Address address = new Address("127.0.0.1", mute.getLocalPort());
      long began = System.nanoTime();
      var dialled =
          CompletableFuture.supplyAsync(() -> dial(address, 1, (_, _) -> {}), client.loop());
      try (Socket socket = mute.accept()) {
        assertThat(socket.getInputStream().read()).isNotNegative();
        assertThat(dialled.get().isCostlyToReplace()).isTrue();
        Thread.sleep(200 + 3 * (System.nanoTime() - began) / 1_000_000);
      }
      closed.take();
      var turns =
          CompletableFuture.supplyAsync(
              () ->
                  List.of(
                      client.network().takeTurnToDial(address),
                      client.network().takeTurnToDial(address)),
              client.loop());
      assertThat(turns.get()).containsExactly(true, false);
    }
  }

  @Test
  void handshakesBeginAFewAtATimeTheNewestFirstAndNeverOnceGivenUp() throws Exception {
    try (ServerSocket mute = new ServerSocket(0, 200)) {
      Address address = new Address("127.0.0.1", mute.getLocalPort());
      List<Connection> dialled =
          CompletableFuture.supplyAsync(
                  () ->
                      IntStream.range(0, 100)
                          .mapToObj(n -> dial(address, n, (_, _) -> {}))
                          .toList(),
                  client.loop())
              .join();
      List<Socket> begun = acceptAll(mute);
      assertThat(begun).hasSize(HANDSHAKES);

      begun.getFirst().close();
      assertThat(closed.take()).isLessThan(HANDSHAKES);
      mute.setSoTimeout(0);
      mute.accept().close();
      assertThat(closed.take()).isEqualTo(99);
      Socket last = mute.accept();

      client.loop().execute(() -> dialled.forEach(Connection::close));
      for (int i = 2; i < dialled.size(); i++) {
        closed.take();
      }
      last.getInputStream().readAllBytes(); // Its handshake has been broken off.
      assertThat(acceptAll(mute)).isEmpty();
      assertThat(closed).isEmpty();
    }
  }

  /**
   * So neither do they hold it up. One that is given up on meanwhile is closed, and sends nothing.
   */
  @Test
  void handshakesGoOnWhileTheLoopIsHeldUp() throws Exception {
    Path node = authority.node(1, List.of("127.0.0.1"));
    SslContextBuilder tls =
        SslContextBuilder.forServer(
                node.resolve(Tls.CERTIFICATE).toFile(), node.resolve(Tls.KEY).toFile())
            .sslProvider(SslProvider.JDK);
    var sockets = ((JdkSslContext) tls.build()).context().getServerSocketFactory();
    try (ServerSocket server = sockets.createServerSocket(0)) {
      Address address = new Address("127.0.0.1", server.getLocalPort());
      for (boolean givesUp : List.of(false, true)) {
        Connection dialled =
            CompletableFuture.supplyAsync(() -> dial(address, 1, (_, _) -> {}), client.loop())
                .get();
        CompletableFuture<Void> held = new CompletableFuture<>();
        CompletableFuture<Void> shaken = new CompletableFuture<>();
        try (SSLSocket socket = (SSLSocket) server.accept()) {
          Runnable hold =
              () -> {
                held.complete(null);
                shaken.join();
                dialled.send(new byte[1]);
                if (givesUp) {
                  dialled.close();
                }
              };
          client.loop().execute(hold);
          held.get();
          socket.setSoTimeout(30_000);
          socket.startHandshake();
          shaken.complete(null);
          if (givesUp) {
            assertThat(closed.take()).isOne();
            assertThat(endsWithNoByte(socket)).isTrue();
          } else {
            assertThat(socket.getInputStream().readNBytes(5)).isEqualTo(framed(new byte[1]));
            client.loop().execute(dialled::close);
            assertThat(closed.take()).isOne();
          }
        } finally {
          shaken.complete(null);
        }
      }
    }
  }

  private static boolean endsWithNoByte(Socket socket) throws IOException {
    try {
      return socket.getInputStream().read() < 0;
    } catch (SocketException | SSLException reset) {
      return true;
    }
  }

  /** The kernel takes half of some record, and the rest must leave before any other. */
  @Test
  void smallFramesThatFillTheSocketArriveWholeAndInOrder() throws Exception {
    int count = 8_000;
    Address address = freeAddress();
    Tls tls = Tls.read(authority.node(1, List.of(address.host())));
    CompletableFuture<Connection> accepted = new CompletableFuture<>();
    CompletableFuture<Void> allSent = new CompletableFuture<>();
    BlockingQueue<byte[]> heard = new LinkedBlockingQueue<>();
    try (NodeThreads node =
        NodeThreads.start(1, Optional.of(tls), allSent::completeExceptionally)) {
      node.listen(
          address, NodeThreads.STRANGERS, () -> listener(0, (from, _) -> accepted.complete(from)));
      BiConsumer<Connection, byte[]> deafAtFirst =
          (_, frame) -> {
            allSent.join();
            heard.add(frame);
          };
      client.loop().execute(() -> dial(address, 1, deafAtFirst).send(new byte[1]));
      Connection connection = accepted.get();
      for (int i = 0; i < count; i++) {
        byte[] frame = frame(i);
        CompletableFuture.runAsync(() -> connection.send(frame), node.host().loop()).get();
        Thread.sleep(0, 200_000);
      }
      allSent.complete(null);
      for (int i = 0; i < count; i++) {
        assertThat(Arrays.equals(heard.poll(20, SECONDS), frame(i))).as("frame %d", i).isTrue();
      }
    }
  }

  /** While the loop is busy, most of the sockets are paused in the middle of a record. */
  @Test
  void aPrincipalsFloodOverManySocketsArrivesWholeAndInOrder() throws Exception {
    int sockets = 160;
    int each = 100;
    Address address = freeAddress();
    Tls tls = Tls.read(authority.node(1, List.of(address.host())));
    Semaphore heard = new Semaphore(0);
    Map<Connection, Integer> counts = new HashMap<>();
    BiConsumer<Connection, byte[]> counter =
        (from, frame) -> {
          int number = counts.merge(from, 1, Integer::sum) - 1;
          if (number == 0) {
            from.chargeTo("flood");
            from.send(frame);
          }
          heard.release(Arrays.equals(frame, number == 0 ? new byte[1] : frame(number)) ? 1 : 0);
        };
    try (NodeThreads node = NodeThreads.start(1, Optional.of(tls), Throwable::printStackTrace)) {
      node.listen(address, NodeThreads.STRANGERS, () -> listener(0, counter));
      BlockingQueue<Connection> greeted = new LinkedBlockingQueue<>();
      for (int i = 0; i < sockets; i++) {
        client.loop().execute(() -> dial(address, 1, (it, _) -> greeted.add(it)).send(new byte[1]));
      }
      heard.acquire(sockets);
      List<Connection> all = new ArrayList<>();
      while (all.size() < sockets) {
        all.add(greeted.take());
      }
      node.host().loop().execute(() -> LockSupport.parkNanos(SECONDS.toNanos(2)));
      for (Connection it : all) {
        client.loop().execute(() -> IntStream.rangeClosed(1, each).forEach(n -> it.send(frame(n))));
      }

      assertThat(heard.tryAcquire(sockets * each, 60, SECONDS)).isTrue();
      assertThat(closed).isEmpty();
    }
  }

  /** A reply this large is encrypted on another thread, while the loop reads the next change. */
  @Test
  void keysMayChangeWhileRepliesAreWritten() throws Exception {
    byte[] large = new byte[300_000];
    Address address = freeAddress();
    Tls tls = Tls.read(authority.node(1, List.of(address.host())));
    BiConsumer<Connection, byte[]> echo =
        (from, frame) -> List.of(large, frame).forEach(from::send);
    try (NodeThreads node = NodeThreads.start(2, Optional.of(tls), Throwable::printStackTrace)) {
      node.listen(address, NodeThreads.STRANGERS, () -> listener(0, echo));
      try (SSLSocket socket = dialByTheJdk(address)) {
        DataInputStream in = new DataInputStream(socket.getInputStream());
        for (int i = 0; i < 300; i++) {
          socket.getOutputStream().write(framed(frame(i)));
          socket.startHandshake(); // In TLS 1.3, it asks the node to change its keys too.
          if (i >= 3) {
            assertThat(in.readNBytes(in.readInt()).length).isEqualTo(large.length);
            assertThat(in.readNBytes(in.readInt())).isEqualTo(frame(i - 3));
          }
        }
      }
    }
  }

  /**
   * Fronts read for a loaded loop, while frames come in halves, keys change, and either end closes.
   * New sockets are given the numbers of those.
   */
  @ParameterizedTest(name = "with TLS: {0}")
  @ValueSource(booleans = {true, false})
  void aLoadedLoopHearsEachSocketsOwnFramesInOrderAndThenItsClose(boolean secure) throws Exception {
    int sockets = 20;
    int each = 60;
    Address address = freeAddress();
    Optional<Tls> tls =
        Optional.of(Tls.read(authority.node(1, List.of(address.host())))).filter(_ -> secure);
    Map<Connection, List<byte[]>> heard = new ConcurrentHashMap<>();
    BlockingQueue<Connection> greeted = new LinkedBlockingQueue<>();
    BiConsumer<Connection, byte[]> recorder =
        (from, frame) -> {
          if (heard.putIfAbsent(from, new ArrayList<>()) == null) {
            greeted.add(from);
            from.send(frame);
          } else {
            heard.get(from).add(frame);
          }
        };
    Set<Thread> before = Thread.getAllStackTraces().keySet();
    try (NodeThreads node = NodeThreads.start(2, tls, Throwable::printStackTrace)) {
      node.listen(address, NodeThreads.STRANGERS, () -> listener(0, recorder));
      keepLoaded(node.host().loop());
      for (int round = 0; round < 3; round++) {
        List<Socket> dialled = new ArrayList<>();
        List<Connection> accepted = new ArrayList<>();
        while (dialled.size() < sockets) {
          Socket socket =
              secure ? dialByTheJdk(address) : new Socket(address.host(), address.port());
          socket.setTcpNoDelay(true);
          socket.getOutputStream().write(framed(new byte[1]));
          socket.getInputStream().readNBytes(Integer.BYTES + 1);
          dialled.add(socket);
          accepted.add(greeted.take());
        }
        for (int n = 0; n < sockets * each; n++) {
          int to = n % sockets;
          if (to >= sockets / 2 || n / sockets <= to) {
            sendInHalves(dialled.get(to), framed(smallFrame(n)), n % 7 == 0);
          }
          if (to < sockets / 2 && n / sockets == to) {
            node.host().loop().execute(accepted.get(to)::close);
          }
          LockSupport.parkNanos(100_000);
        }
        for (Socket socket : dialled.subList(sockets / 2, sockets)) {
          socket.shutdownOutput();
        }
        for (int i = 0; i < sockets; i++) {
          closed.take();
        }
        for (int i = 0; i < sockets; i++) {
          dialled.get(i).close();
          List<byte[]> frames = heard.get(accepted.get(i));
          assertThat(frames.size()).isBetween(i < sockets / 2 ? 0 : each, each);
          for (int n = 0; n < frames.size(); n++) {
            assertThat(frames.get(n)).isEqualTo(smallFrame(n * sockets + i));
          }
        }
      }
      assertThat(Thread.getAllStackTraces().keySet())
          .as("a front")
          .anyMatch(it -> it.getName().startsWith("braid-front") && !before.contains(it));
    }
  }

  private static void keepLoaded(Loop loop) {
    loop.schedule(
        1,
        () -> {
          LockSupport.parkNanos(300_000);
          keepLoaded(loop);
        });
  }

  private static void sendInHalves(Socket socket, byte[] bytes, boolean changeKeys)
      throws IOException {
    socket.getOutputStream().write(bytes, 0, bytes.length / 2);
    if (changeKeys && socket instanceof SSLSocket secure) {
      secure.startHandshake();
    }
    socket.getOutputStream().write(bytes, bytes.length / 2, bytes.length - bytes.length / 2);
  }

  private static byte[] smallFrame(int number) {
    byte[] frame = new byte[number % 13 == 0 ? 12_000 : 8 + number % 300];
    new Random(number).nextBytes(frame);
    return frame;
  }

  @Test
  void whatFollowsAHelloIsHeardOnlyOnceThatIsAnsweredAndLeftOpen() throws Exception {
    Address address = freeAddress();
    Tls tls = Tls.read(authority.node(1, List.of(address.host())));
    BlockingQueue<Connection> heard = new LinkedBlockingQueue<>();
    try (NodeThreads node = NodeThreads.start(1, Optional.of(tls), Throwable::printStackTrace)) {
      node.listen(address, NodeThreads.STRANGERS, () -> listener(0, (from, _) -> heard.add(from)));
      for (boolean isWelcome : List.of(true, false)) {
        try (SSLSocket socket = dialByTheJdk(address)) {
          socket.getOutputStream().write(framed(new byte[1], new byte[1], new byte[40_000]));
          Connection connection = heard.take();
          assertThat(heard.poll(1, SECONDS)).isNull();
          Runnable answer =
              () -> {
                connection.send(new byte[1]);
                if (!isWelcome) {
                  connection.close();
                }
              };
          node.host().loop().execute(answer);
          if (isWelcome) {
            assertThat(List.of(heard.take(), heard.take())).containsOnly(connection);
          }
          assertThat(socket.getInputStream().readNBytes(5)).isEqualTo(framed(new byte[1]));
        }
        closed.take();
        assertThat(heard).isEmpty();
      }
    }
  }

  private SSLSocket dialByTheJdk(Address address) throws IOException {
    Path trusted = authority.client(Authority.ADMIN).resolve(Tls.AUTHORITY);
    SslContextBuilder tls = SslContextBuilder.forClient().sslProvider(SslProvider.JDK);
    var context = ((JdkSslContext) tls.trustManager(trusted.toFile()).build()).context();
    return (SSLSocket) context.getSocketFactory().createSocket(address.host(), address.port());
  }

  private static byte[] framed(byte[]... frames) {
    ByteBuffer bytes = ByteBuffer.allocate(Arrays.stream(frames).mapToInt(f -> 4 + f.length).sum());
    Arrays.stream(frames).forEach(frame -> bytes.putInt(frame.length).put(frame));
    return bytes.array();
  }

  private static byte[] frame(int number) {
    byte[] frame = new byte[1_000 + number % 1_000];
    Arrays.fill(frame, (byte) number);
    return frame;
  }

  private Connection dial(Address address, int number, BiConsumer<Connection, byte[]> handler) {
    return client.network().connect(address, listener(number, handler));
  }

  private Connection.Listener listener(int number, BiConsumer<Connection, byte[]> handler) {
    return new Connection.Listener() {
      @Override
      public void onFrame(Connection connection, byte[] frame) {
        handler.accept(connection, frame);
      }

      @Override
      public void onClosed(Connection connection) {
        closed.add(number);
      }
    };
  }

  private static List<Socket> acceptAll(ServerSocket server) throws IOException {
    List<Socket> sockets = new ArrayList<>();
    server.setSoTimeout(2_000);
    try {
      while (true) {
        sockets.add(server.accept());
      }
    } catch (SocketTimeoutException noMore) {
      return sockets;
    }
  }

  private static Address freeAddress() throws IOException {
    try (ServerSocket socket = new ServerSocket(0)) {
      return new Address("127.0.0.1", socket.getLocalPort());
    }
  }
}
