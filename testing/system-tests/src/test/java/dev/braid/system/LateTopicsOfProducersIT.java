package dev.braid.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.client.Producer;
import dev.braid.protocol.Limits;
import dev.braid.protocol.model.Address;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.Message;
import dev.braid.protocol.model.MessageId;
import dev.braid.protocol.model.Records;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.protocol.wire.Refusal;
import dev.braid.protocol.wire.Reply;
import dev.braid.protocol.wire.Request;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.Socket;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/**
 * Greedy topics cannot shut a modest one out of a log's room for deduplication state, though they
 * are created one by one. The appends come over one socket only because that is quicker than many
 * clients.
 */
@Tag("slow")
class LateTopicsOfProducersIT {
  private static final int TOPICS = 6;
  private static final int BATCH = 2_000;
  private static final int MOST_BATCHES = 1_000;
  private static final TopicSettings SETTINGS = TopicSettings.DEFAULT.withSplitting(false);

  @RegisterExtension final TestCluster cluster = new TestCluster();
  private long producers;

  /** The control. */
  @Test
  void topicsThatWereAllThereLeaveRoom() throws IOException {
    run(true);
  }

  @Test
  void topicsThatComeOneByOneLeaveRoom() throws IOException {
    run(false);
  }

  private void run(boolean early) throws IOException {
    cluster.start(1, Map.of());
    cluster.admin.createTopic("payments", 6, TopicSettings.DEFAULT);
    for (int i = 0; early && i < TOPICS; i++) {
      cluster.admin.createTopic("jobs-" + i, 1, SETTINGS);
    }
    for (int i = 0; i < TOPICS; i++) {
      if (!early) {
        cluster.admin.createTopic("jobs-" + i, 1, SETTINGS);
      }
      Wait.millis(500);
      fill("jobs-" + i);
    }

    long began = System.nanoTime();
    try (Producer producer = cluster.braid.producer("payments")) {
      String outcome =
          producer
              .send(Message.of("merchant", "order", new byte[8]))
              .handle((_, failure) -> failure == null ? "saved" : failure.toString())
              .join();
      long millis = (System.nanoTime() - began) / 1_000_000;
      String summary = "the only payment, after " + millis + " ms: " + outcome;
      System.out.println(summary);
      assertThat(outcome).as(summary).isEqualTo("saved");
      assertThat(millis).as(summary).isLessThan(Tenants.PROMISED_MILLIS);
    }
  }

  /** Each new producer sends one message, until the topic has too many. */
  private void fill(String name) throws IOException {
    int topic = cluster.admin.cluster().topic(name).orElseThrow().id();
    List<LaneInfo> lanes = cluster.admin.cluster().lanes();
    long lane = lanes.stream().filter(it -> it.topic() == topic).findAny().orElseThrow().id();
    Address node = cluster.processes.node(1).address();
    long began = System.nanoTime();
    int saved = 0;
    try (Socket socket = new Socket(node.host(), node.port())) {
      socket.setSoTimeout(30_000);
      var out = new DataOutputStream(new BufferedOutputStream(socket.getOutputStream(), 1 << 16));
      var in = new DataInputStream(new BufferedInputStream(socket.getInputStream(), 1 << 16));
      write(out, new Request.Hello(Limits.PROTOCOL_VERSION, 0, 0, ""));
      boolean full = false;
      for (int batch = 0; !full && batch < MOST_BATCHES; batch++) {
        for (int i = 0; i < BATCH; i++) {
          Message message = Message.of("job-" + i, "", new byte[0]);
          byte[] record = Records.encode(new MessageId(++producers, 0), message);
          int digest = Records.digest(0, record, 0, record.length);
          long now = System.currentTimeMillis();
          write(out, Request.Appends.of(topic, lane, 0, 0, digest, now, 0, false, record));
        }
        out.flush();
        for (int answered = 0; answered < BATCH; ) {
          Reply reply = Reply.CODEC.decode(in.readNBytes(in.readInt()));
          saved += reply instanceof Reply.Acks ? Wire.answersIn(reply) : 0;
          answered += Wire.answersIn(reply);
          full |=
              reply instanceof Reply.Refused it
                  && it.refusal() instanceof Refusal.Busy(String why)
                  && why.contains("too many producers");
        }
      }
    }
    System.out.printf(
        "%s took %d producers in %d s%n", name, saved, (System.nanoTime() - began) / 1_000_000_000);
  }

  private static void write(DataOutputStream out, Request request) throws IOException {
    byte[] frame = Request.CODEC.encode(request);
    out.writeInt(frame.length);
    out.write(frame);
  }
}
