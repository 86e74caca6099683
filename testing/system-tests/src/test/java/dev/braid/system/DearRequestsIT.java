package dev.braid.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.client.Producer;
import dev.braid.knownbugs.KnownBug;
import dev.braid.protocol.model.Address;
import dev.braid.protocol.model.ClusterView;
import dev.braid.protocol.model.Identities;
import dev.braid.protocol.model.LogInfo;
import dev.braid.protocol.model.Message;
import dev.braid.protocol.model.MessageId;
import dev.braid.protocol.model.Records;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.protocol.wire.Operation;
import dev.braid.protocol.wire.Request;
import dev.braid.server.local.LocalNode;
import dev.braid.server.security.Authority;
import java.io.IOException;
import java.io.OutputStream;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import javax.net.ssl.SSLContext;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/**
 * One principal floods the nodes with requests that are cheap to send and costly to answer. Another
 * topic's writes must not wait for them, and no node may run out of memory.
 */
@Tag("slow")
class DearRequestsIT {
  private static final int LANES = 2_000;
  private static final int SIEGE_MILLIS = 20_000;
  private static final int PROMISED_MILLIS = 5_000;
  private static final String SECRET = "secret";

  @RegisterExtension final TestCluster cluster = new TestCluster();

  /** How each of the attacker's connections behaves. */
  private record Flood(int connections, int batch, int pauseMillis, boolean reads) {}

  private SSLContext mallory;
  private ClusterView view;
  private volatile boolean over;

  @AfterEach
  void lift() {
    over = true;
  }

  /** A log's own ID is a lane number that counts as past. */
  @Test
  void appendsToALaneThatIsGoneDelayNoOtherTopic() {
    start("allow mallory produce clicks");
    assertBriefBeside(new Flood(1, 1_000, 0, true), log -> append(log.id()));
  }

  /** The control: as many refusals as the connection will carry, but short ones. */
  @Test
  void appendsToTheWrongLaneDelayNoOtherTopic() {
    start("allow mallory produce clicks");
    int payments = view.topic("payments").orElseThrow().id();
    assertBriefBeside(
        new Flood(1, 1_000, 0, true),
        log ->
            append(
                view.openLanes(payments).stream()
                    .filter(lane -> lane.log() == log.id())
                    .findFirst()
                    .orElseThrow()
                    .id()));
  }

  @Test
  void unreadRefusalsStopNoNode() {
    start("allow mallory produce clicks");
    besiege(new Flood(64, 1_000, 0, false), log -> append(log.id()));
    for (int waited = 0; waited < SIEGE_MILLIS && stopped().isEmpty(); waited += 100) {
      Wait.millis(100);
    }
    assertThat(stopped()).as("nodes that stopped").isEmpty();
  }

  /** 4,000 a second on each node, where security.md allows 5,000. */
  @Test
  void mapsWithinTheAllowanceDelayNoOtherTopic() {
    start("allow mallory observe views");
    Tenants.createWithALargeMap(cluster, "views", LANES);
    assertBriefBeside(
        new Flood(1, 400, 100, true), _ -> new Request.Call(1, new Operation.FetchMap("views")));
  }

  @Test
  @KnownBug(value = "bystanders-on-a-busy-host", failure = "to be less than", sometimes = true)
  void longListsInRefusedCallsDelayNoOtherTopic() {
    start("allow mallory observe a-topic-that-does-not-exist");
    Operation merge = new Operation.MergeLanes(1, Collections.nCopies(1_040_000, 1L));
    assertBriefBeside(new Flood(8, 1, 0, true), _ -> new Request.Call(1, merge));
  }

  private void start(String rule) {
    Authority authority = cluster.startSecure(3, Map.of());
    cluster.admin.createTopic("clicks", LANES, TopicSettings.DEFAULT);
    cluster.admin.createTopic("payments", 6, TopicSettings.DEFAULT);
    mallory = Tricks.context(authority.client("mallory"));
    authority.addRule(rule);
    Wait.millis(3_000);
    view = cluster.admin.cluster();
  }

  private Request append(long lane) {
    MessageId id = new MessageId(Identities.idOf(SECRET), 0);
    byte[] record = Records.encode(id, Message.of("", "", new byte[0]));
    int clicks = view.topic("clicks").orElseThrow().id();
    return Request.Appends.of(clicks, lane, 0, 0, 0, 0, 0, false, record);
  }

  private void assertBriefBeside(Flood flood, Function<LogInfo, Request> request) {
    try (Producer producer = cluster.braid.producer("payments")) {
      producer.send(Message.of("merchant", "order", new byte[8])).join();
      besiege(flood, request);
      List<CompletableFuture<Long>> waits = new ArrayList<>();
      for (int i = 0; i < SIEGE_MILLIS / 10; i++) {
        long began = System.nanoTime();
        waits.add(
            producer
                .send(Message.of("merchant-" + i % 200, "order", new byte[8]))
                .handle((_, _) -> (System.nanoTime() - began) / 1_000_000));
        Wait.millis(10);
      }
      over = true;
      List<Long> millis = waits.stream().map(CompletableFuture::join).sorted().toList();
      assertThat(millis.getLast())
          .as(
              "the longest wait of a payment, in ms; the median is %d",
              millis.get(millis.size() / 2))
          .isLessThan(PROMISED_MILLIS);
    }
  }

  private void besiege(Flood flood, Function<LogInfo, Request> request) {
    for (LogInfo log : view.logs().stream().filter(it -> it.id() != 0).toList()) {
      byte[] frame = Request.CODEC.encode(request.apply(log));
      ByteBuffer frames = ByteBuffer.allocate(flood.batch * (4 + frame.length));
      while (frames.hasRemaining()) {
        frames.putInt(frame.length).put(frame);
      }
      Address leader = cluster.processes.node(log.leader()).address();
      for (int i = 0; i < flood.connections; i++) {
        Thread.ofPlatform().daemon().start(() -> send(leader, frames.array(), flood));
      }
    }
  }

  private void send(Address node, byte[] frames, Flood flood) {
    while (!over) {
      try (Socket socket = mallory.getSocketFactory().createSocket(node.host(), node.port())) {
        Wire wire = new Wire(socket);
        wire.greet();
        wire.send(new Request.Prove(SECRET));
        if (flood.reads) {
          Thread.ofPlatform().daemon().start(() -> discardReplies(socket));
        }
        while (!over) {
          socket.getOutputStream().write(frames);
          Wait.millis(flood.pauseMillis);
        }
      } catch (IOException | ClassCastException cutOffOrRefused) {
        Wait.millis(100);
      }
    }
  }

  private static void discardReplies(Socket socket) {
    try {
      socket.getInputStream().transferTo(OutputStream.nullOutputStream());
    } catch (IOException closed) {
      // Its sender dials again.
    }
  }

  private List<Integer> stopped() {
    return cluster.processes.nodes().stream()
        .filter(node -> node.process().isEmpty())
        .map(LocalNode::id)
        .toList();
  }
}
