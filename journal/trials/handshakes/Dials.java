import dev.braid.net.ClientThreads;
import dev.braid.net.NodeThreads;
import dev.braid.net.Tls;
import dev.braid.protocol.model.Address;
import dev.braid.protocol.port.Connection;
import dev.braid.protocol.port.Host;
import dev.braid.server.security.Authority;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/**
 * One load machine's TLS handshakes at full size: 133 producers dial 32 relays, and then 11 more,
 * as after the loss of a zone. An echo shares their loop. Takes an empty folder.
 */
public class Dials {
  static final AtomicLong longestEcho = new AtomicLong();
  static final AtomicLong dials = new AtomicLong();
  static Host host;
  static long echoedAt;

  public static void main(String[] args) throws Exception {
    Authority authority = Authority.in(Path.of(args[0]));
    Tls tls = Tls.read(authority.node(1, List.of("127.0.0.1")));
    for (int node = 0; node <= 43; node++) {
      NodeThreads.start(1, Optional.of(tls), Throwable::printStackTrace)
          .listen(address(node), 1_024, () -> listener(it -> it.send(new byte[1]), () -> {}));
    }
    Tls own = Tls.read(authority.client(Authority.ADMIN));
    host = ClientThreads.start("client", 1, Optional.of(own), Throwable::printStackTrace).next();
    host.loop()
        .execute(
            () ->
                host.network()
                    .connect(address(43), listener(Dials::echo, () -> {}))
                    .send(new byte[1]));
    Thread.sleep(1_500);
    burst("start", 0, 32, 10);
    burst("lost zone", 32, 43, 1);
  }

  static void echo(Connection connection) {
    long now = System.nanoTime();
    longestEcho.accumulateAndGet(echoedAt == 0 ? 0 : now - echoedAt, Math::max);
    echoedAt = now;
    host.loop().schedule(5_000_000, () -> connection.send(new byte[1]));
  }

  static void burst(String name, int from, int to, int patienceSeconds) throws Exception {
    List<String> threads = List.of("client", "braid-dial", "braid-handshake");
    List<Long> before = threads.stream().map(Dials::cpuMillis).toList();
    long began = System.nanoTime();
    longestEcho.set(0);
    dials.set(0);
    CountDownLatch left = new CountDownLatch(133 * (to - from));
    for (int producer = 0; producer < 133; producer++) {
      for (int node = from; node < to; node++) {
        Address address = address(node);
        host.loop().execute(() -> dial(address, patienceSeconds, left));
      }
    }
    left.await();
    System.out.printf(
        "%s: %d dials in %d ms; longest echo %d ms; CPU ms:",
        name, dials.get(), (System.nanoTime() - began) / 1_000_000, longestEcho.get() / 1_000_000);
    for (String it : threads) {
      System.out.printf(" %s %d", it, cpuMillis(it) - before.get(threads.indexOf(it)));
    }
    System.out.println();
  }

  /** As a producer does, it gives up on a dial that is not answered in time. */
  static void dial(Address address, int patienceSeconds, CountDownLatch left) {
    dials.incrementAndGet();
    boolean[] heard = {false};
    Consumer<Connection> onFrame =
        _ -> {
          heard[0] = true;
          left.countDown();
        };
    Connection connection =
        host.network()
            .connect(address, listener(onFrame, () -> dial(address, patienceSeconds, left)));
    connection.send(new byte[1]);
    host.loop()
        .schedule(
            patienceSeconds * 1_000_000_000L,
            () -> {
              if (!heard[0]) {
                connection.close();
              }
            });
  }

  static long cpuMillis(String prefix) {
    return Thread.getAllStackTraces().keySet().stream()
            .filter(it -> it.getName().startsWith(prefix))
            .mapToLong(it -> ManagementFactory.getThreadMXBean().getThreadCpuTime(it.threadId()))
            .sum()
        / 1_000_000;
  }

  static Address address(int node) {
    return new Address("127.0.0.1", 9_000 + node);
  }

  static Connection.Listener listener(Consumer<Connection> onFrame, Runnable onClosed) {
    return new Connection.Listener() {
      @Override
      public void onFrame(Connection connection, byte[] frame) {
        onFrame.accept(connection);
      }

      @Override
      public void onClosed(Connection connection) {
        onClosed.run();
      }
    };
  }
}
