package dev.braid.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.client.Producer;
import dev.braid.client.ProducerOptions;
import dev.braid.protocol.codec.Format;
import dev.braid.protocol.model.Address;
import dev.braid.protocol.model.ClusterView;
import dev.braid.protocol.model.GroupInfo;
import dev.braid.protocol.model.GroupSettings;
import dev.braid.protocol.model.Message;
import dev.braid.protocol.model.TopicInfo;
import dev.braid.protocol.model.TopicRole;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.protocol.wire.Operation;
import dev.braid.protocol.wire.Reply;
import dev.braid.protocol.wire.Request;
import dev.braid.protocol.wire.Result;
import dev.braid.protocol.wire.Ticket;
import dev.braid.server.local.Launch;
import dev.braid.server.security.Authority;
import java.io.IOException;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Floods nodes that have small heaps with each of the protocol's requests and operations in turn.
 * No node may end or log an error, and another topic's sends must be saved.
 */
@Tag("slow")
@Timeout(value = 15, unit = TimeUnit.MINUTES)
class FloodsIT {
  private static final Launch SMALL =
      Launch.DEFAULT.withJvmFlags(_ -> List.of("-Xms128m", "-Xmn16m", "-Xmx128m"));

  private static final Set<Class<?>> OF_A_WORKER =
      Set.of(Request.Progress.class, Request.Return.class, Request.Failed.class);

  /** For each connection, unless the time is up first. */
  private static final int REQUESTS = 20_000;

  private static final long FLOOD_MILLIS = Long.getLong("braid.flood.millis", 300);

  @RegisterExtension final TestCluster cluster = new TestCluster();

  private final AtomicLong sent = new AtomicLong();

  /** Null without credentials. */
  private SSLContext flooder;

  @ParameterizedTest(name = "with credentials: {0}")
  @ValueSource(booleans = {false, true})
  void noRequestStopsANodeOrAnotherTopic(boolean secure) throws Exception {
    start(secure);
    cluster.admin.createTopic("pay", 3, TopicSettings.DEFAULT);
    List<Class<?>> kinds =
        Stream.of(Request.class, Operation.class)
            .flatMap(Requests::kindsOf)
            .filter(it -> it.getSimpleName().matches(System.getProperty("braid.floods", ".*")))
            .toList();
    var options = ProducerOptions.DEFAULT.withDeadline(Wait.LIMIT);
    try (Producer other = cluster.braid.producer("pay", options)) {
      for (Class<?> kind : kinds) {
        List<CompletableFuture<?>> sends = flood(kind, other);
        Wait.until(
            () -> assertThat(hasLostANode() || sends.stream().allMatch(Future::isDone)).isTrue());
        assertThat(hasLostANode()).as("a node has ended, after %s", kind).isFalse();
        assertThat(sends)
            .as("beside %s", kind)
            .noneMatch(CompletableFuture::isCompletedExceptionally);
      }
    }
    cluster.awaitHealthy();
  }

  private void start(boolean secure) {
    if (secure) {
      Authority authority = cluster.startSecure(3, SMALL);
      flooder = Tricks.context(authority.client("flooder"));
      authority.addRule("allow flooder produce own-*");
      authority.addRule("allow flooder consume own-* group *");
      authority.addRule("allow flooder administer own-*");
    } else {
      cluster.start(3, SMALL);
    }
  }

  private boolean hasLostANode() {
    return cluster.processes.nodes().stream().anyMatch(it -> it.process().isEmpty());
  }

  /** Each node gets the smallest and the largest, from clients that read and that do not. */
  private List<CompletableFuture<?>> flood(Class<?> kind, Producer other) throws IOException {
    Requests requests = newTarget(kind);
    List<CompletableFuture<?>> sends = new ArrayList<>();
    List<Socket> sockets = new ArrayList<>();
    List<Callable<?>> tasks = new ArrayList<>();
    for (Request request : List.of(requests.smallest(kind), requests.largest(kind))) {
      for (Address node : cluster.processes.seeds()) {
        Wire deaf = dial(node, sockets);
        Wire reading = dial(node, sockets);
        if (OF_A_WORKER.contains(kind)) {
          deaf.send(requests.smallest(Request.Status.class));
          reading.send(requests.smallest(Request.Status.class));
        }
        Queue<Ticket> tickets = new ConcurrentLinkedQueue<>();
        tasks.add(() -> write(deaf, request, tickets));
        tasks.add(() -> write(reading, request, tickets));
        tasks.add(() -> read(reading, tickets));
      }
    }
    sent.set(0);
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      tasks.forEach(task -> threads.execute(new FutureTask<>(task)));
      for (int i = 0; i < 10 || sent.get() == 0; i++) {
        sends.add(other.send(Message.of("merchant-" + i, "order", new byte[8])));
        Wait.millis(FLOOD_MILLIS / 10);
      }
      for (Socket socket : sockets) {
        socket.close();
      }
    }
    System.out.println(kind.getSimpleName() + ": " + sent + " sent");
    return sends;
  }

  /** A topic of one lane, with a group and a megabyte if its role allows. */
  private Requests newTarget(Class<?> kind) {
    String own = "own-" + kind.getSimpleName();
    boolean isStandby = kind == Operation.WriteStandby.class || kind == Operation.FollowGroup.class;
    String topic =
        isStandby
            ? TopicRole.STANDBY.nameOf(own, 1)
            : own + (kind == Operation.ImportRecords.class ? TopicInfo.RESTORING : "");
    cluster.admin.createTopic(topic, 1, TopicSettings.DEFAULT.withSplitting(false));
    if (topic.equals(own)) {
      cluster.admin.ensureGroup(topic, Requests.GROUP, GroupSettings.DEFAULT);
      try (Producer producer = cluster.braid.producer(topic)) {
        producer.send(Message.of("key", "", new byte[1_000_000])).join();
      }
    }
    ClusterView view = cluster.admin.cluster().only(it -> it.name().equals(topic));
    int group = view.groups().stream().mapToInt(GroupInfo::id).findAny().orElse(0);
    return new Requests(topic, group, view.lanes().getFirst());
  }

  /** A principal that has flooded is kept out for a while. Closing TLS could wait for a write. */
  private Wire dial(Address node, List<Socket> sockets) throws IOException {
    for (; ; Wait.millis(50)) {
      Socket socket = new Socket(node.host(), node.port());
      sockets.add(socket);
      Wire wire =
          new Wire(
              flooder == null
                  ? socket
                  : flooder
                      .getSocketFactory()
                      .createSocket(socket, node.host(), node.port(), true));
      wire.send(new Request.Hello(Format.CURRENT + Format.VERSION_OFFSET, 0, 0, ""));
      if (wire.next() instanceof Reply.Welcome) {
        wire.send(new Request.Prove(Requests.SECRET));
        return wire;
      }
    }
  }

  private Void write(Wire wire, Request request, Queue<Ticket> tickets) throws IOException {
    byte[] frame = Request.CODEC.encode(request, Format.CURRENT);
    for (int i = 0; i < REQUESTS; i++) {
      Ticket ticket = tickets.poll();
      if (ticket != null && request instanceof Request.Call call) {
        wire.send(new Request.Call(i, call.operation(), Optional.of(ticket)));
      }
      wire.frame(frame);
      sent.incrementAndGet();
      Thread.yield();
    }
    return null;
  }

  private static Void read(Wire wire, Queue<Ticket> tickets) throws IOException {
    while (true) {
      if (wire.next() instanceof Reply.Answer answer
          && answer.result() instanceof Result.Issued it) {
        tickets.add(it.ticket());
      }
    }
  }
}
