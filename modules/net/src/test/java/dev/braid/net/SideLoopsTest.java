package dev.braid.net;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.protocol.model.Address;
import dev.braid.protocol.port.Clock;
import dev.braid.protocol.port.Connection;
import dev.braid.protocol.port.Loop;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A loop beside a node's, on real threads. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class SideLoopsTest {
  private final BlockingQueue<Throwable> failures = new LinkedBlockingQueue<>();

  /** Its thread is taken to compute for all the time, or for none. */
  private volatile boolean computes;

  private long cpuNanos;
  private long sampledAt = System.nanoTime();
  private final NodeThreads node =
      NodeThreads.start(1, Optional.empty(), this::cpuNanos, failures::add);
  private final Loop loop = node.host().loop();
  private final SideLoops sides = node.sideLoops();
  private final SideLoop side = onLoop(sides::add);

  @AfterEach
  void stop() {
    node.close();
    assertThat(failures).isEmpty();
  }

  @Test
  void anIdleNodeRunsItOnItsOwnThread() {
    CompletableFuture<Thread> ran = new CompletableFuture<>();

    side.execute(
        () -> side.schedule(Clock.MILLISECOND, () -> ran.complete(Thread.currentThread())));

    assertThat(ran.join()).isSameAs(onLoop(Thread::currentThread));
  }

  @Test
  void aBusyLoopGoesApartAndComesBackOnceTheLoadHasPassed() {
    SideLoop idle = onLoop(sides::add);
    computes = true;
    side.execute(this::work);

    await(side::isApart);
    assertThat(idle.isApart()).isFalse();
    long before = onLoop(loop::helpersBusyNanos).get(1);
    await(() -> onLoop(loop::helpersBusyNanos).get(1) > before);

    computes = false;
    await(() -> !side.isApart());
  }

  /** Its wake-ups take half a core, and a thread for its log cost a sixth more CPU. */
  @Test
  void aNodeWithLittleTrafficKeepsItsLoops() {
    assertThat(SideLoops.isWorthAThread(0.16, 0.55)).isFalse();
    assertThat(SideLoops.mayStay(0.16, 0.4)).isFalse();
    assertThat(SideLoops.isWorthAThread(0.16, 0.9)).isTrue();
  }

  /** As after a cold start, when it must also come back. */
  @Test
  void aLargeLoopStaysAtHomeWhileTheNodeHasTimeToSpare() {
    assertThat(SideLoops.isWorthAThread(0.33, 0.6)).isFalse();
    assertThat(SideLoops.isWorthAThread(0.33, 0.8)).isTrue();
    assertThat(SideLoops.mayStay(0.25, 0.4)).isFalse();
    assertThat(SideLoops.mayStay(0.3, 0.5)).isTrue();
  }

  /** The lists are plain, so a loop that ran on two threads at once would also spoil them. */
  @Test
  void messagesTasksAndTimersKeepTheirOrderWhileItMovesToAndFro() {
    List<Integer> heard = new ArrayList<>();
    List<Integer> answers = new ArrayList<>();
    List<Integer> tasks = new ArrayList<>();
    List<Integer> timers = new ArrayList<>();
    int sent = 0;
    for (int moves = 0; moves < 200; sent++) {
      int number = sent;
      Runnable message =
          () -> {
            heard.add(number);
            side.toNode(() -> answers.add(number));
            side.schedule(Clock.MILLISECOND, () -> timers.add(number));
          };
      loop.execute(() -> side.fromNode(message));
      side.execute(() -> tasks.add(number));
      if (sent % 20 == 0 && onLoop(this::move)) {
        moves++;
      }
    }

    List<Integer> all = IntStream.range(0, sent).boxed().toList();
    await(() -> onLoop(answers::size) == all.size() && onSide(timers::size) == all.size());
    assertThat(List.of(onSide(() -> heard), answers, tasks, timers)).containsOnly(all);
  }

  @Test
  void noClientIsReadWhileItIsBehind() throws IOException {
    AtomicInteger frames = new AtomicInteger();
    CompletableFuture<Void> release = new CompletableFuture<>();
    try (Socket client = connect(frames)) {
      stallUntil(release, sides::holdsClients);

      sendFrame(client);
      await(() -> onLoop(loop::clientWaitNanos) > 20 * Clock.MILLISECOND || frames.get() > 0);
      assertThat(frames).hasValue(0);

      release.complete(null);
      await(() -> frames.get() == 1);
    } finally {
      release.complete(null);
    }
  }

  @Test
  void noPeerIsReadOnceItHasStalled() throws IOException {
    AtomicInteger frames = new AtomicInteger();
    CompletableFuture<Void> release = new CompletableFuture<>();
    try (Socket peer = connect(frames)) {
      sendFrame(peer);
      await(() -> frames.get() == 1);
      stallUntil(release, sides::holdsPeers);

      sendFrame(peer);
      await(() -> onLoop(() -> !node.sockets.loop.sockets.toRead.isEmpty()) || frames.get() > 1);
      assertThat(frames).hasValue(1);

      release.complete(null);
      await(() -> frames.get() == 2);
    } finally {
      release.complete(null);
    }
  }

  @Test
  void whatEscapesATaskThatIsApartIsReported() throws InterruptedException {
    loop.execute(() -> sides.setPlacing(SideLoops.Placing.APART));
    await(side::isApart);
    RuntimeException bug = new IllegalStateException();

    side.execute(
        () -> {
          throw bug;
        });

    assertThat(failures.take()).isSameAs(bug);
  }

  private void stallUntil(CompletableFuture<Void> release, Supplier<Boolean> isNoticed) {
    loop.execute(() -> sides.setPlacing(SideLoops.Placing.APART));
    await(side::isApart);
    loop.execute(() -> side.fromNode(release::join));
    await(() -> onLoop(isNoticed));
  }

  private static void sendFrame(Socket socket) throws IOException {
    socket.getOutputStream().write(new byte[] {0, 0, 0, 1, 0});
  }

  private long cpuNanos() {
    long now = System.nanoTime();
    cpuNanos += computes ? now - sampledAt : 0;
    sampledAt = now;
    return cpuNanos;
  }

  private void work() {
    if (computes) {
      LockSupport.parkNanos(2 * Clock.MILLISECOND);
      side.schedule(0, this::work);
    }
  }

  /** Returns whether it went apart. */
  private boolean move() {
    boolean wasHome = !side.isApart();
    side.recall();
    side.sendApart();
    return wasHome;
  }

  /** It is a client, and after its first frame a peer. */
  private Socket connect(AtomicInteger frames) throws IOException {
    Address address;
    try (ServerSocket free = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      address = new Address(free.getInetAddress().getHostAddress(), free.getLocalPort());
    }
    Connection.Listener listener =
        new Connection.Listener() {
          @Override
          public void onFrame(Connection connection, byte[] frame) {
            connection.expedite();
            frames.incrementAndGet();
          }

          @Override
          public void onClosed(Connection connection) {}
        };
    node.listen(address, NodeThreads.STRANGERS, () -> listener);
    return new Socket(address.host(), address.port());
  }

  private <T> T onLoop(Supplier<T> question) {
    return CompletableFuture.supplyAsync(question, loop).join();
  }

  private <T> T onSide(Supplier<T> question) {
    return CompletableFuture.supplyAsync(question, side).join();
  }

  private static void await(BooleanSupplier condition) {
    while (!condition.getAsBoolean()) {
      LockSupport.parkNanos(Clock.MILLISECOND);
    }
  }
}
