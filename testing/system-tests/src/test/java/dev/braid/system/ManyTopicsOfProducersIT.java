package dev.braid.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.protocol.Limits;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.Message;
import dev.braid.protocol.model.MessageId;
import dev.braid.protocol.model.Records;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.protocol.wire.Reply;
import dev.braid.protocol.wire.Request;
import dev.braid.server.local.LocalNode;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.Socket;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/**
 * However many producers its topics have, a node refuses some of them, and lives (promise 9).
 *
 * <p>Three topics with the default limit on deduplication state, on a node with three logs and the
 * default heap, each get a stream of new producer IDs. The appends are well formed, and come over
 * one plain socket only because that is quicker than a million clients.
 */
@Tag("slow")
class ManyTopicsOfProducersIT {
  private static final int LANES = 12;
  private static final int MESSAGES_PER_PRODUCER = 3;
  private static final int MESSAGES = 9_000_000;
  private static final int IN_FLIGHT = 4_096;

  @RegisterExtension final TestCluster cluster = new TestCluster();

  private final Map<String, Integer> replies = new TreeMap<>();

  @Test
  void threeTopicsStopNoNode() {
    run(3);
  }

  @Test
  void controlOneTopicStopsNoNode() {
    run(1);
  }

  private void run(int topics) {
    cluster.start(1, Map.of("logs-per-node", "3"));
    TopicSettings settings =
        TopicSettings.DEFAULT.withSplitting(false).withRetention(Duration.ofSeconds(5));
    for (int i = 0; i < topics; i++) {
      cluster.admin.createTopic("jobs-" + i, LANES, settings);
    }
    List<LaneInfo> lanes = cluster.admin.cluster().lanes();
    Wait.millis(2_000); // Until every log has its lanes.

    long began = System.nanoTime();
    try {
      send(cluster.processes.node(1), lanes);
    } catch (IOException ended) {
      Wait.millis(3_000); // The assertion says whether the node has gone.
    }
    String summary =
        "%d topics: %s in %d s"
            .formatted(topics, replies, Duration.ofNanos(System.nanoTime() - began).toSeconds());
    System.out.println(summary);
    assertThat(Tenants.stopped(cluster)).as(summary).isEmpty();
    assertThat(replies).as(summary).containsKeys("Acks", "Refused");
  }

  private void send(LocalNode node, List<LaneInfo> lanes) throws IOException {
    List<Message> messages = lanes.stream().map(ManyTopicsOfProducersIT::messageIn).toList();
    try (Socket socket = new Socket(node.address().host(), node.address().port())) {
      socket.setSoTimeout(30_000);
      var out = new DataOutputStream(new BufferedOutputStream(socket.getOutputStream(), 1 << 16));
      var in = new DataInputStream(new BufferedInputStream(socket.getInputStream(), 1 << 16));
      write(out, new Request.Hello(Limits.PROTOCOL_VERSION, 0, 0, ""));
      int unanswered = 0;
      for (int i = 0; i < MESSAGES; i++) {
        LaneInfo lane = lanes.get(i % lanes.size());
        MessageId id = new MessageId(1 + i / MESSAGES_PER_PRODUCER, i % MESSAGES_PER_PRODUCER);
        byte[] record = Records.encode(id, messages.get(i % lanes.size()));
        int digest = Records.digest(0, record, 0, record.length);
        long now = System.currentTimeMillis();
        write(
            out, Request.Appends.of(lane.topic(), lane.id(), 0, 0, digest, now, 0, false, record));
        if (++unanswered == IN_FLIGHT) {
          out.flush();
          while (unanswered > IN_FLIGHT / 2) {
            Reply reply = Reply.CODEC.decode(read(in));
            if (reply instanceof Reply.Acks || reply instanceof Reply.Refused) {
              replies.merge(reply.getClass().getSimpleName(), Wire.answersIn(reply), Integer::sum);
              unanswered -= Wire.answersIn(reply);
            }
          }
        }
      }
    }
  }

  private static byte[] read(DataInputStream in) throws IOException {
    byte[] frame = new byte[in.readInt()];
    in.readFully(frame);
    return frame;
  }

  private static void write(DataOutputStream out, Request request) throws IOException {
    byte[] frame = Request.CODEC.encode(request);
    out.writeInt(frame.length);
    out.write(frame);
  }

  private static Message messageIn(LaneInfo lane) {
    for (int key = 0; ; key++) {
      Message message = Message.of("merchant-" + key, "order", new byte[200]);
      byte[] record = Records.encode(new MessageId(1, 0), message);
      if (lane.range().contains(Records.position(record, 0, record.length))) {
        return message;
      }
    }
  }
}
