package dev.braid.net;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.protocol.Limits;
import dev.braid.protocol.model.Address;
import dev.braid.protocol.port.Clock;
import dev.braid.protocol.port.Connection;
import dev.braid.protocol.port.Loop;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Real sockets, on the two fronts of a node whose loop is kept loaded. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class FrontsTest implements Connection.Listener {
  private record Client(Socket socket, Connection connection) {}

  private final BlockingQueue<Throwable> failures = new LinkedBlockingQueue<>();
  private final NodeThreads node = NodeThreads.start(2, failures::add);
  private final Loop loop = node.host().loop();
  private final Fronts fronts = node.sockets.fronts;
  private final List<Socket> sockets = new ArrayList<>();
  private final BlockingQueue<Connection> closed = new LinkedBlockingQueue<>();
  private volatile BiConsumer<Connection, byte[]> handler = Connection::send;
  private volatile Connection lastHeard;
  private volatile boolean isLoaded = true;
  private Address address;

  @BeforeEach
  void listen() throws IOException {
    try (ServerSocket free = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      address = new Address(free.getInetAddress().getHostAddress(), free.getLocalPort());
    }
    node.listen(address, NodeThreads.STRANGERS, () -> this);
    repeat(1, () -> LockSupport.parkNanos(Clock.MILLISECOND)); // Longer than any nap.
  }

  @AfterEach
  void stop() throws IOException {
    for (Socket socket : sockets) {
      socket.close();
    }
    node.close();
    assertThat(failures).isEmpty();
  }

  @Test
  void socketsAreSharedAmongTheFrontsAndComeBackOnceTheLoadHasPassed() throws IOException {
    List<Client> clients = onFronts(6);
    assertThat(onLoop(fronts::sockets)).containsExactly(3, 3);

    isLoaded = false;
    await(() -> socketsOnFronts() == 0);
    for (Client client : clients) {
      assertEchoes(client.socket, new byte[100_000]);
    }
    assertThat(closed).isEmpty();
  }

  @Test
  void aFrontThatIsFullSharesItsSocketsWithAnother() throws IOException {
    List<Client> clients = onFronts(8, 1);
    repeat(
        Clock.MILLISECOND,
        () -> fronts.links.get(0).order(() -> LockSupport.parkNanos(Clock.MILLISECOND)));

    while (onLoop(fronts::sockets).get(1) < 3) {
      for (Client client : clients) {
        assertEchoes(client.socket, new byte[2]);
      }
    }
    assertThat(closed).isEmpty();
  }

  @Test
  void onlyAFewSocketsMoveAtOnce() throws IOException {
    List<AcceptedConnection> connections = new ArrayList<>();
    while (connections.size() < 3 * Fronts.MOVES) {
      Socket socket = new Socket(address.host(), address.port());
      sockets.add(socket);
      assertEchoes(socket, new byte[2]);
      assertEchoes(socket, new byte[2]);
      connections.add((AcceptedConnection) lastHeard);
    }

    long moved = 0;
    while (moved == 0 && socketsOnFronts() < connections.size()) {
      moved = onLoop(() -> offerToFronts(connections));
    }

    assertThat(moved).isBetween(1L, (long) Fronts.MOVES);
  }

  /** An ordinary day has 5,000 reads a second, and takes half a core in wake-ups. */
  @Test
  void frontsThatABurstBroughtInAreNotKeptOnAnOrdinaryDay() {
    assertThat(Fronts.Gate.by(System::nanoTime, true).closesAt(0.7, 6_000)).isTrue();
    assertThat(Fronts.Gate.by(System::nanoTime, true).closesAt(0.7, 12_000)).isFalse();
  }

  @Test
  void withoutTlsOnlyALoopThatIsNearlyFullIsHelped() {
    assertThat(Fronts.Gate.by(System::nanoTime, true).opensAt(0.8, 35_000)).isTrue();
    assertThat(Fronts.Gate.by(System::nanoTime, false).opensAt(0.8, 35_000)).isFalse();
    assertThat(Fronts.Gate.by(System::nanoTime, false).opensAt(0.95, 35_000)).isTrue();
  }

  /** They move in the midst of requests and replies, change principals, and become peers. */
  @Test
  void framesStayWholeAndInOrderWhileSocketsMoveToAndFro() throws IOException {
    List<Client> clients = onFronts(8);
    AtomicInteger recalled = new AtomicInteger();
    repeat(
        Clock.MILLISECOND,
        () -> {
          recalled.addAndGet(Integer.signum(fronts.sockets().get(0)));
          fronts.links.forEach(it -> it.recall(2));
        });
    handler =
        (from, frame) -> {
          from.sendLast(frame);
          from.chargeTo("principal " + frame.length % 3);
          if (frame.length == 1) {
            from.expedite();
          }
        };
    for (int round = 0; round < 5 || recalled.get() < 200; round++) {
      List<List<byte[]>> sent = new ArrayList<>();
      for (int i = 0; i < clients.size(); i++) {
        List<byte[]> frames = frames(new Random(round * 100L + i), 400);
        if (i == round && i % 2 == 1) {
          frames.set(200, new byte[1]);
        }
        sent.add(frames);
        Socket socket = clients.get(i).socket;
        inBackground(() -> frames.forEach(frame -> send(socket, frame)));
      }
      for (int i = 0; i < clients.size(); i++) {
        for (byte[] frame : sent.get(i)) {
          assertThat(ByteBuffer.wrap(receive(clients.get(i).socket)))
              .isEqualTo(ByteBuffer.wrap(frame));
        }
      }
    }
    assertEchoes(clients.get(1).socket, new byte[Limits.REQUEST_BYTES + 1]);
    clients.forEach(it -> await(() -> onLoop(it.connection::queuedBytes) == 0));
    assertThat(closed).isEmpty();
  }

  @Test
  void aStalledLoopStopsTheFrontsReadingAndLosesNothing() throws Exception {
    Socket socket = onFronts(1).get(0).socket;
    int count = 2_000;
    CompletableFuture<Long> stall = new CompletableFuture<>();
    CountDownLatch received = new CountDownLatch(count);
    handler =
        (from, frame) -> {
          stall.join();
          received.countDown();
        };
    AtomicLong written = new AtomicLong();
    inBackground(
        () -> {
          for (int i = 0; i < count; i++) {
            send(socket, new byte[64 << 10]);
            written.addAndGet(64 << 10);
          }
        });
    Thread.sleep(1_000);
    stall.complete(written.get());

    assertThat(stall.get()).as("with the kernel's buffers").isLessThan(48 << 20);
    received.await();
  }

  /** A worker must not lose its slices for a silence that is the node's. */
  @Test
  void aStalledFrontCountsAsClientsWaiting() throws IOException {
    Client client = onFronts(1).get(0);
    CompletableFuture<Void> stall = new CompletableFuture<>();
    loop.execute(() -> fronts.links.get(0).order(stall::join));
    await(() -> onLoop(loop::clientWaitNanos) > Clock.SECOND / 2);
    stall.complete(null);

    await(() -> onLoop(loop::clientWaitNanos) < Clock.SECOND / 2);
    assertEchoes(client.socket, new byte[3]);
  }

  @Test
  void aRequestWaitsForLittleOfAnotherPrincipalsFlood() throws Exception {
    List<Client> clients = onFronts(41);
    Client honest = clients.remove(40);
    for (Client client : clients) {
      loop.execute(() -> client.connection.chargeTo("flood"));
      loop.execute(() -> client.connection.send(new byte[0]));
      receive(client.socket);
    }
    AtomicInteger dearServed = new AtomicInteger();
    CompletableFuture<Integer> cheapServed = new CompletableFuture<>();
    handler =
        (from, frame) -> {
          if (from == honest.connection) {
            cheapServed.complete(dearServed.get());
          } else if (!cheapServed.isDone()) {
            LockSupport.parkNanos(Clock.MILLISECOND);
            dearServed.incrementAndGet();
          }
        };
    for (Client client : clients) {
      client.socket.getOutputStream().write(new byte[Integer.BYTES * 4_000]);
    }
    await(() -> dearServed.get() > 100);

    int before = dearServed.get();
    send(honest.socket, new byte[0]);

    assertThat(cheapServed.get() - before).as("of over 7,000 that were read").isLessThan(2_000);
  }

  @Test
  void aClientThatHasHungUpStillGetsTheRepliesToItsLastFrames() throws Exception {
    for (Client client : onFronts(20)) {
      send(client.socket, new byte[] {7});
      client.socket.shutdownOutput();

      assertThat(client.socket.getInputStream().readAllBytes()).containsExactly(0, 0, 0, 1, 7);
      assertThat(closed.take()).isSameAs(client.connection);
    }
    assertThat(socketsOnFronts()).isZero();
  }

  @Test
  void nothingIsHeardAfterACloseButThat() throws Exception {
    Socket socket = onFronts(1).get(0).socket;
    AtomicInteger heard = new AtomicInteger();
    handler =
        (from, frame) -> {
          heard.incrementAndGet();
          from.send(frame);
          from.close();
        };
    socket.getOutputStream().write(new byte[Integer.BYTES * 100]);

    assertThat(receive(socket)).isEmpty();
    closed.take();
    assertThat(heard).hasValue(1);
  }

  @Test
  void anOversizedFrameIsRefusedAndTheAnswerStillGoesOut() throws Exception {
    Client client = onFronts(1).get(0);
    byte[] claim = ByteBuffer.allocate(Integer.BYTES).putInt(Limits.REQUEST_BYTES + 1).array();
    client.socket.getOutputStream().write(claim);

    assertThat(client.socket.getInputStream().readAllBytes()).hasSize(Integer.BYTES + 3);
    assertThat(closed.take()).isSameAs(client.connection);
  }

  @Test
  void aClientThatDoesNotReadBecomesUnwritableAndIsThenClosed() throws Exception {
    List<Client> clients = onFronts(2);
    Connection deaf = clients.get(0).connection;
    byte[] megabyte = new byte[1 << 20];
    int writable = 0;
    for (int i = 0; i < 200 && closed.isEmpty(); i++) {
      writable += onLoop(deaf::isWritable) ? 1 : 0;
      loop.execute(() -> deaf.send(megabyte));
    }

    assertThat(writable).as("with the kernel's buffers").isBetween(4, 40);
    assertThat(closed.take()).isSameAs(deaf);
    await(() -> onLoop(clients.get(1).connection::isWritable));
  }

  /** Either front alone is within the bound, and the one that has the stalest has nothing to do. */
  @Test
  void halfSentRequestsOnAllLoopsShareOneBound() throws Exception {
    List<Client> clients = onFronts(4);
    node.buffers().setScale(0);
    byte[] half = ByteBuffer.allocate(700_000).putInt(700_000).array();
    for (Client client : clients.subList(0, 3)) {
      client.socket.getOutputStream().write(half);
    }

    assertThat(List.of(closed.take(), closed.take())).doesNotContain(clients.get(3).connection);
    assertEchoes(clients.get(3).socket, new byte[10]);
  }

  @Test
  void aNodeThatStopsFirstWritesWhatItHasSent() throws IOException {
    List<Client> clients = onFronts(6);
    loop.execute(
        () -> {
          fronts.links.forEach(it -> it.recall(1));
          clients.forEach(it -> it.connection.send(new byte[] {7}));
        });
    node.sockets.loop.stop();

    for (Client client : clients) {
      assertThat(client.socket.getInputStream().readAllBytes()).containsExactly(0, 0, 0, 1, 7);
    }
  }

  private List<Client> onFronts(int count) throws IOException {
    return onFronts(count, 2);
  }

  private List<Client> onFronts(int count, int used) throws IOException {
    List<Client> clients = new ArrayList<>();
    while (clients.size() < count) {
      Socket socket = new Socket(address.host(), address.port());
      socket.setTcpNoDelay(true);
      sockets.add(socket);
      while (socketsOnFronts() == clients.size()) {
        loop.execute(() -> fronts.use(used));
        assertEchoes(socket, new byte[2]);
      }
      clients.add(new Client(socket, lastHeard));
    }
    return clients;
  }

  /** On the loop, as if each had bytes to read. Returns how many move. */
  private static long offerToFronts(List<AcceptedConnection> connections) {
    return connections.stream().filter(it -> !it.isOnAFront() && !it.beforeRead()).count();
  }

  private int socketsOnFronts() {
    return onLoop(fronts::sockets).stream().mapToInt(it -> it).sum();
  }

  private <T> T onLoop(Supplier<T> question) {
    return CompletableFuture.supplyAsync(question, loop).join();
  }

  private void repeat(long gapNanos, Runnable task) {
    loop.schedule(
        gapNanos,
        () -> {
          if (isLoaded) {
            task.run();
            repeat(gapNanos, task);
          }
        });
  }

  private static void await(BooleanSupplier condition) {
    while (!condition.getAsBoolean()) {
      LockSupport.parkNanos(5 * Clock.MILLISECOND);
    }
  }

  private static void inBackground(Runnable task) {
    Thread thread = new Thread(task);
    thread.setDaemon(true);
    thread.start();
  }

  private static List<byte[]> frames(Random random, int count) {
    List<byte[]> frames = new ArrayList<>();
    while (frames.size() < count) {
      byte[] frame = new byte[2 + random.nextInt(random.nextInt(20) == 0 ? 300_000 : 300)];
      random.nextBytes(frame);
      frames.add(frame);
    }
    return frames;
  }

  private static void assertEchoes(Socket socket, byte[] frame) throws IOException {
    send(socket, frame);
    assertThat(receive(socket)).isEqualTo(frame);
  }

  private static void send(Socket socket, byte[] frame) {
    ByteBuffer framed = ByteBuffer.allocate(Integer.BYTES + frame.length);
    try {
      socket.getOutputStream().write(framed.putInt(frame.length).put(frame).array());
    } catch (IOException broken) {
      throw new UncheckedIOException(broken);
    }
  }

  private static byte[] receive(Socket socket) throws IOException {
    DataInputStream in = new DataInputStream(socket.getInputStream());
    return in.readNBytes(in.readInt());
  }

  @Override
  public void onFrame(Connection connection, byte[] frame) {
    lastHeard = connection;
    handler.accept(connection, frame);
  }

  @Override
  public void onOversized(Connection connection, long bytes) {
    connection.send(new byte[3]);
    connection.close();
  }

  @Override
  public void onClosed(Connection connection) {
    closed.add(connection);
  }
}
