package dev.braid.system;

import dev.braid.api.Address;
import dev.braid.api.Braid;
import dev.braid.api.BraidException;
import dev.braid.api.GroupSettings;
import dev.braid.api.Message;
import dev.braid.api.Producer;
import dev.braid.api.TopicSettings;
import dev.braid.client.ClusterAdmin;
import dev.braid.protocol.model.ClusterView;
import dev.braid.protocol.model.Identities;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.NodeStatus;
import dev.braid.protocol.model.TopicInfo;
import dev.braid.protocol.wire.Reply;
import dev.braid.protocol.wire.Request;
import dev.braid.server.security.Authority;
import java.io.ByteArrayOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocket;

/** A principal that owns some topics of a secure cluster, and carries out {@link Attack}s. */
final class HostileTenant implements AutoCloseable {
  static final String NAME = "mallory";
  static final String PREFIX = "mallory-";

  /** An ID that no topic has, for a cluster with no other tenant. */
  private static final TopicInfo NO_TOPIC =
      new TopicInfo(1 << 30, "none", 1, TopicSettings.DEFAULT, 0, "");

  /** So many connections begin at once. Fewer begin one by one, as each is connected. */
  private static final int CROWD = 100;

  private static final int WRITE_BYTES = 64 << 10;
  private static final int HANDSHAKES_AT_ONCE = 8;
  private static final Duration SETUP_LIMIT = Duration.ofSeconds(10);

  private final Braid braid;
  private final ClusterAdmin admin;
  private final SSLContext tls;
  private final TopicInfo foreign;
  private final AtomicLong sentBytes = new AtomicLong();
  private final AtomicLong savedWrongly = new AtomicLong();
  private final Semaphore handshakes = new Semaphore(HANDSHAKES_AT_ONCE);
  private final Set<Socket> sockets = ConcurrentHashMap.newKeySet();
  private final List<Thread> senders = new ArrayList<>();
  private volatile boolean attacking;
  private CountDownLatch connected;
  private int round;

  HostileTenant(List<Address> seeds, Path credentials, TopicInfo foreign) {
    this.braid =
        Braid.builder()
            .seeds(seeds)
            .credentials(credentials)
            .threads(1)
            .timeout(SETUP_LIMIT)
            .build();
    this.admin = ClusterAdmin.of(braid);
    this.tls = Tricks.context(credentials);
    this.foreign = foreign;
  }

  /** Gives it every right on its own topics, and returns its credentials. */
  static Path enrol(Authority authority) {
    for (String right : List.of("administer %s*", "produce %s*", "consume %s* group *")) {
      authority.addRule("allow " + NAME + " " + right.formatted(PREFIX));
    }
    return authority.client(NAME);
  }

  /**
   * Tries each {@link KnownAttack} in turn on a running cluster, as beside a benchmark. The
   * arguments are its seeds, its authority's folder, the seconds for each attack, and optionally
   * the attacks' names.
   */
  public static void main(String[] arguments) {
    Path credentials = enrol(Authority.in(Path.of(arguments[1])));
    List<KnownAttack> attacks =
        arguments.length == 3
            ? List.of(KnownAttack.values())
            : Stream.of(arguments).skip(3).map(KnownAttack::valueOf).toList();
    Wait.millis(3_000);
    try (var tenant = new HostileTenant(Address.parseAll(arguments[0]), credentials, NO_TOPIC)) {
      for (KnownAttack known : attacks) {
        System.out.println(LocalTime.now(ZoneOffset.UTC) + " " + known);
        String created = tenant.begin(known.attack, new Random(1));
        System.out.println("  " + LocalTime.now(ZoneOffset.UTC) + " created " + created);
        Wait.millis(1_000 * Long.parseLong(arguments[2]));
        System.out.println("  sent " + tenant.end() + " bytes");
      }
    }
  }

  /** Creates as much of what the attack needs as it is allowed, says what, and starts sending. */
  String begin(Attack attack, Random random) {
    String name = PREFIX + ++round;
    for (int i = 0; i < attack.topics(); i++) {
      createLargest(i == 0 ? name : name + "-" + i, attack.lanes());
    }
    int groups = createGroups(name, attack.groups());
    ClusterView view = admin.cluster();
    if (view.topic(name).isEmpty()) {
      return "no topic";
    }
    fill(name, attack.backlog());
    var target = HostileRequests.Target.of(view, view.topic(name).orElseThrow(), foreign);
    List<Integer> logs = target.lanes().values().stream().map(LaneInfo::log).distinct().toList();
    AtomicLong sharedGrant = new AtomicLong();
    attacking = true;
    connected = new CountDownLatch(attack.connections() < CROWD ? 0 : attack.connections());
    for (int i = 0; i < attack.connections(); i++) {
      boolean shared = attack.style() == Attack.Style.SAME_ID;
      String secret = name + "/" + (shared ? 0 : i);
      int log = logs.get(i % logs.size());
      HostileRequests requests =
          new HostileRequests(
              target,
              log,
              "g" + (shared ? 0 : i % Math.max(1, groups)),
              Identities.idOf(secret),
              shared ? sharedGrant : new AtomicLong(),
              new Random(random.nextLong()));
      int leader = view.log(log).orElseThrow().leader();
      Address node = entry(view, leader, attack, i);
      Attack part = attack.partOf(i);
      senders.add(Thread.startVirtualThread(() -> send(part, node, leader, secret, requests)));
    }
    awaitConnected();
    return view.topics().size()
        + " topics, "
        + view.lanes().size()
        + " lanes, "
        + groups
        + " groups";
  }

  private void awaitConnected() {
    try {
      if (!connected.await(SETUP_LIMIT.toMillis(), TimeUnit.MILLISECONDS)) {
        LongStream.range(0, connected.getCount()).forEach(_ -> connected.countDown());
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private static Address entry(ClusterView view, int leader, Attack attack, int connection) {
    boolean relayed = attack.style() == Attack.Style.RELAYED;
    List<NodeStatus> nodes =
        view.nodes().stream().filter(it -> (it.id() == leader) != relayed).toList();
    return nodes.get(connection % nodes.size()).info().address();
  }

  private void createLargest(String topic, int lanes) {
    for (int left = lanes; left > 0; left /= 2) {
      try {
        admin.createTopic(topic, left, TopicSettings.DEFAULT.withRetention(Duration.ofSeconds(1)));
        return;
      } catch (BraidException refused) {
        // It tries a smaller one.
      }
    }
  }

  private int createGroups(String topic, int wanted) {
    int made = 0;
    try {
      for (; made < wanted; made++) {
        admin.ensureGroup(topic, "g" + made, GroupSettings.DEFAULT);
      }
    } catch (BraidException refused) {
      // It has as many as it may.
    }
    return made;
  }

  private void fill(String topic, int messages) {
    try (Producer producer = braid.producer(topic)) {
      for (int i = 0; i < messages; i++) {
        var _ = producer.send(Message.of("merchant-" + i, "order", new byte[1_000]));
      }
    } catch (BraidException refused) {
      // The attack goes on with what was stored.
    }
  }

  private void send(
      Attack attack, Address node, int leader, String secret, HostileRequests requests) {
    while (attacking) {
      Socket socket = new Socket();
      sockets.add(socket);
      try (socket) {
        Socket secure = connect(socket, node, secret, attack, requests);
        connected.countDown();
        awaitConnected();
        while (attacking) {
          pass(attack, secure, leader, requests);
          Wait.millis(attack.pauseMillis());
        }
      } catch (IOException | ClassCastException closedOrRefused) {
        Wait.millis(100);
      }
      sockets.remove(socket);
    }
  }

  private Socket connect(
      Socket plain, Address node, String secret, Attack attack, HostileRequests requests)
      throws IOException {
    handshakes.acquireUninterruptibly();
    try {
      plain.connect(new InetSocketAddress(node.host(), node.port()));
      var secure =
          (SSLSocket) tls.getSocketFactory().createSocket(plain, node.host(), node.port(), true);
      Wire wire = new Wire(secure);
      wire.greet();
      wire.send(new Request.Prove(secret));
      if (attack.style() != Attack.Style.DEAF) {
        Thread.startVirtualThread(() -> read(wire, requests));
      }
      return secure;
    } finally {
      handshakes.release();
    }
  }

  /** One pass through the steps. Small frames share a write, as a flood's would. */
  private void pass(Attack attack, Socket socket, int leader, HostileRequests requests)
      throws IOException {
    ByteArrayOutputStream frames = new ByteArrayOutputStream();
    DataOutputStream out = new DataOutputStream(frames);
    for (Attack.Step step : attack.steps()) {
      for (int i = 0; i < attack.burst() && attacking; i++) {
        byte[] frame = Request.CODEC.encode(requests.next(step));
        if (attack.style() == Attack.Style.RELAYED && step.kind() == Attack.Kind.APPEND) {
          frame = Request.CODEC.encode(new Request.Relay(leader, frame));
        }
        out.writeInt(frame.length);
        out.write(frame);
        if (attack.style() == Attack.Style.HALF_SENT) {
          socket.getOutputStream().write(frames.toByteArray(), 0, frames.size() - 1);
          awaitEnd();
        } else if (frames.size() >= WRITE_BYTES) {
          flush(frames, socket);
        }
      }
    }
    flush(frames, socket);
  }

  private void flush(ByteArrayOutputStream frames, Socket socket) throws IOException {
    frames.writeTo(socket.getOutputStream());
    sentBytes.addAndGet(frames.size());
    frames.reset();
  }

  private void awaitEnd() {
    while (attacking) {
      Wait.millis(100);
    }
  }

  private void read(Wire wire, HostileRequests requests) {
    try {
      while (attacking) {
        Reply reply = wire.next();
        requests.onReply(reply);
        if (reply instanceof Reply.Saved saved
            && saved.sequence() > HostileRequests.FORBIDDEN_SEQUENCE) {
          savedWrongly.incrementAndGet();
        }
      }
    } catch (IOException | RuntimeException closed) {
      // Its sender connects again.
    }
  }

  /** A stamp a year ahead would pin its lineage for a year, and long keys would fill the heap. */
  long appendsSavedWrongly() {
    return savedWrongly.get();
  }

  /** Closes the attack's connections, deletes its topics, and returns how many bytes it sent. */
  long end() {
    disconnect();
    Wait.until(
        () -> {
          try {
            admin.cluster().topics().forEach(topic -> admin.deleteTopic(topic.name()));
          } catch (BraidException notYet) {
            throw new AssertionError("its topics could not be deleted", notYet);
          }
        });
    return sentBytes.getAndSet(0);
  }

  private void disconnect() {
    attacking = false;
    while (senders.stream().anyMatch(Thread::isAlive)) {
      for (Socket socket : sockets) {
        try {
          socket.close();
        } catch (IOException closedAlready) {
          // The node was first.
        }
      }
      Wait.millis(50);
    }
    senders.clear();
  }

  @Override
  public void close() {
    disconnect();
    braid.close();
  }
}
