package dev.braid.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.client.Braid;
import dev.braid.client.Producer;
import dev.braid.client.ProducerOptions;
import dev.braid.net.NodeThreads;
import dev.braid.protocol.Limits;
import dev.braid.protocol.model.Address;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.Message;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.protocol.wire.Operation;
import dev.braid.protocol.wire.Reply;
import dev.braid.protocol.wire.Request;
import dev.braid.server.security.Authority;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.parallel.Isolated;

/** Attacks on one node's memory, files and time, while honest clients go on and new ones come. */
@Isolated("They need most of this process's files.")
class SiegeIT {
  private static final Message MESSAGE = Message.of("merchant", "order", new byte[8]);

  @RegisterExtension final TestCluster cluster = new TestCluster();

  private final Queue<AutoCloseable> sockets = new ConcurrentLinkedQueue<>();
  private final List<Thread> attackers = new ArrayList<>();
  private volatile boolean over;
  private Authority authority;
  private Address node;
  private SSLContext mallory;

  private interface Attack {
    void run() throws IOException;
  }

  private void start(Map<String, String> settings) {
    authority = cluster.startSecure(1, settings);
    node = cluster.processes.node(1).address();
    mallory = Tricks.context(authority.client("mallory"));
    authority.addRule("allow mallory consume * group mine");
    Wait.until(() -> assertThat(log()).contains("now apply"));
  }

  @AfterEach
  void lift() throws Exception {
    over = true;
    cluster.processes.kill();
    for (AutoCloseable socket : sockets) {
      try {
        socket.close();
      } catch (IOException cutOffAlready) {
        // As it should be.
      }
    }
    for (Thread attacker : attackers) {
      attacker.join();
    }
    assertThat(log()).doesNotContain("OutOfDirectMemoryError");
  }

  @Test
  void strangersWhoAreSilentSlowOrNoisyKeepNobodyOut() throws Exception {
    start(Map.of());
    SSLContext anonymous = Tricks.context(authority.token("unused"));
    AtomicInteger refused = new AtomicInteger();
    try (Load load = new Load(cluster.braid)) {
      long before = openFiles();
      for (int i = 0; i < 8 * NodeThreads.STRANGERS; i++) {
        Socket socket = new Socket(node.host(), node.port(), InetAddress.ofLiteral("127.0.0.2"), 0);
        sockets.add(socket);
        assertThat(i % 512 == 0 ? openFiles() - before : 0).isLessThan(2 * NodeThreads.STRANGERS);
      }
      repeat(8, () -> loiter(InetAddress.ofLiteral("127.0.0.2")));
      repeat(
          8,
          () -> {
            try (Wire wire = Tricks.dial(node, anonymous)) {
              wire.send(Tricks.hello(0, "a guess"));
              refused.addAndGet(wire.next() instanceof Reply.Goodbye ? 1 : 0);
            }
          });
      try (Wire greedy = Tricks.dial(node, anonymous);
          Wire slow = Tricks.dial(node, anonymous)) {
        greedy.claim(Limits.REQUEST_BYTES, new byte[1]);
        slow.claim(100, new byte[1]);
        assertThat(greedy.isClosedByTheNode()).isTrue();
        assertThat(slow.isClosedByTheNode()).isTrue();
      }
      Wait.until(() -> assertThat(refused).hasValueGreaterThan(300));
      honestClientsGoOn(load);
    }
    assertThat(log().lines().filter(line -> line.contains("refused")).count())
        .isBetween(1L, refused.get() / 2L);
  }

  /** Fifty connections that begin a handshake and go no further. */
  private void loiter(InetAddress from) throws IOException {
    List<Socket> batch = new ArrayList<>();
    try {
      while (batch.size() < 50) {
        batch.add(new Socket(node.host(), node.port(), from, 0));
        batch.getLast().getOutputStream().write(new byte[] {22, 3, 3, 1, 0});
      }
      Wait.millis(1_500);
    } finally {
      for (Socket socket : batch) {
        socket.close();
      }
    }
  }

  /** Each kind would hold about a gigabyte, and the node has a heap of 600 MB. */
  @Test
  void halfSentRequestsAndUnreadRepliesCannotExhaustMemory() throws Exception {
    start(Map.of());
    cluster.admin.createTopic("large", 1, TopicSettings.DEFAULT);
    LaneInfo lane = cluster.admin.cluster().lanes().getFirst();
    try (Producer producer = cluster.braid.producer("large")) {
      producer.send(Message.of("k", "", new byte[Limits.MESSAGE_BYTES - 1])).join();
    }
    try (Load load = new Load(cluster.braid)) {
      for (int i = 0; i < 1_000; i++) {
        greeted().claim(Limits.REQUEST_BYTES, new byte[Limits.REQUEST_BYTES / 4]);
      }
      for (int i = 0; i < 100; i++) {
        Wire deaf = greeted();
        for (int call = 0; call < 16; call++) {
          deaf.send(new Request.Call(call, new Operation.ReadLane(lane.id(), lane.range(), 0)));
        }
        Wait.millis(100); // Within its allowance of calls.
      }
      cluster.admin.deleteTopic("large");
      honestClientsGoOn(load);
    }
  }

  @Test
  void floodsOfRequestsAreCutOff() throws Exception {
    start(Map.of());
    AtomicInteger cutOff = new AtomicInteger();
    try (Load load = new Load(cluster.braid)) {
      for (Request request :
          List.of(
              new Request.Locate(1), new Request.Call(1, new Operation.DescribeCluster(true)))) {
        byte[] frame = Request.CODEC.encode(request);
        ByteBuffer many = ByteBuffer.allocate(10_000 * (4 + frame.length));
        while (many.hasRemaining()) {
          many.putInt(frame.length).put(frame);
        }
        repeat(16, () -> flood(many.array(), cutOff));
      }
      Wait.until(() -> assertThat(cutOff).hasValueGreaterThan(32));
      honestClientsGoOn(load);
    }
  }

  private void flood(byte[] frames, AtomicInteger cutOff) throws IOException {
    try (Socket socket = mallory.getSocketFactory().createSocket(node.host(), node.port())) {
      Wire wire = new Wire(socket);
      wire.send(Tricks.hello(0, ""));
      if (wire.next() instanceof Reply.Goodbye) {
        return; // To try again at once.
      }
      try {
        while (!over) {
          socket.getOutputStream().write(frames);
        }
      } catch (IOException e) {
        cutOff.incrementAndGet();
      }
    }
  }

  @Test
  void onePrincipalCannotTakeEveryConnection() throws Exception {
    start(Map.of("max-connections", "450"));
    int welcomed = 0;
    for (int i = 0; i < 450; i++) {
      Wire wire = Tricks.dial(node, mallory);
      sockets.add(wire);
      wire.send(Tricks.hello(0, ""));
      welcomed += wire.next() instanceof Reply.Welcome ? 1 : 0;
    }
    assertThat(welcomed).isBetween(390, 400);
    try (Load load = new Load(cluster.braid)) {
      honestClientsGoOn(load);
    }
  }

  @Test
  void twelveThousandHonestProducersMayComeAtOnce() {
    start(Map.of());
    cluster.admin.createTopic("sale", 4, TopicSettings.DEFAULT);
    ProducerOptions patient = ProducerOptions.DEFAULT.withDeadline(Wait.LIMIT);
    Path admin = authority.client(Authority.ADMIN);
    try (Braid braid = Braid.builder().seeds(List.of(node)).credentials(admin).threads(4).build()) {
      long began = System.nanoTime();
      List<Producer> producers =
          Stream.generate(() -> braid.producer("sale", patient)).limit(12_000).toList();
      var sends = producers.stream().map(producer -> producer.send(MESSAGE)).toList();
      assertThat(sends.stream().map(send -> send.join().producer()).distinct()).hasSize(12_000);
      System.out.printf(
          "12,000 producers were in after %.1f s%n", (System.nanoTime() - began) / 1e9);
    }
  }

  private void honestClientsGoOn(Load load) throws InterruptedException {
    for (int i = 0; i < 20; i++) {
      try (Producer newcomer = cluster.braid.producer(Load.TOPIC)) {
        newcomer.ready().join();
      }
    }
    load.check();
  }

  private Wire greeted() throws IOException {
    Wire wire = Tricks.dial(node, mallory);
    sockets.add(wire);
    wire.greet();
    return wire;
  }

  private void repeat(int threads, Attack attack) {
    Runnable forever =
        () -> {
          while (!over) {
            try {
              attack.run();
            } catch (IOException cutOff) {
              Wait.millis(1);
            }
          }
        };
    Stream.generate(() -> Thread.ofPlatform().daemon().start(forever))
        .limit(threads)
        .forEach(attackers::add);
  }

  private long openFiles() {
    long pid = cluster.processes.node(1).process().orElseThrow().pid();
    return Path.of("/proc", Long.toString(pid), "fd").toFile().list().length;
  }

  private String log() {
    try {
      return Files.readString(cluster.processes.node(1).log());
    } catch (IOException e) {
      throw new AssertionError(e);
    }
  }
}
