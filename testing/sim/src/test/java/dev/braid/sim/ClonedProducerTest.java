package dev.braid.sim;

import static dev.braid.protocol.port.Clock.SECOND;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.braid.client.core.Contact;
import dev.braid.client.core.producer.ProducerBudget;
import dev.braid.client.core.producer.ProducerCore;
import dev.braid.client.core.producer.Send;
import dev.braid.protocol.codec.Checksum;
import dev.braid.protocol.model.Message;
import dev.braid.protocol.model.MessageId;
import dev.braid.protocol.model.Records;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.protocol.port.Host;
import dev.braid.sim.cluster.SimCluster;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Two processes have one producer ID, and the same sequence numbers, as clones of a VM would. */
class ClonedProducerTest {
  private static final String TOPIC = "payments";

  private final SimCluster cluster = SimCluster.start(3);
  private final long lane = createTopic();
  private final Clone first = new Clone("first");
  private final Clone second = new Clone("second");

  @Test
  void aClonesSendIsNotADuplicate() {
    first.send("a");
    second.send("x");

    assertOnlyTheFirstIsAcknowledged("a");
  }

  @Test
  void withoutTheDigestAClonesSendPassesForADuplicate() throws ReflectiveOperationException {
    Runnable scenario =
        new Mutant()
            .replace("client.core.producer.SendQueue", "matches", code -> code.iconst_1().ireturn())
            .create(Scenario.class);

    assertThatThrownBy(scenario::run).hasMessageContaining("acknowledged to the second");
  }

  /** The lane's next number is that of "y", whose acknowledgement would settle "x" too. */
  @Test
  void aLaterSendDoesNotContinueAClonesRun() {
    first.send("a");
    second.send("x", "y");

    assertOnlyTheFirstIsAcknowledged("a");
  }

  @Test
  void equalLastMessagesDoNotHideAnEarlierDifference() {
    first.send("a", "b");
    second.send("x", "b", "c");

    assertOnlyTheFirstIsAcknowledged("a", "b");
  }

  @Test
  void aSealDoesNotSettleAClonesSend() {
    first.send("a");
    cluster.admin().split(lane, 2);
    second.send("x");

    assertOnlyTheFirstIsAcknowledged("a");
  }

  /** All such values of one length have the same CRC-32C. */
  @Test
  void valuesThatEndInTheirOwnChecksumAreToldApart() {
    first.send(withTrailer("a"));
    second.send(withTrailer("x"));

    assertOnlyTheFirstIsAcknowledged(withTrailer("a"));
  }

  private static String withTrailer(String value) {
    byte[] body = value.getBytes(ISO_8859_1);
    ByteBuffer bytes = ByteBuffer.allocate(body.length + 4).order(ByteOrder.LITTLE_ENDIAN);
    bytes.put(body).putInt(Checksum.of(body, 0, body.length));
    return new String(bytes.array(), ISO_8859_1);
  }

  private void assertOnlyTheFirstIsAcknowledged(String... values) {
    assertThat(first.saved).containsExactly(values);
    assertThat(second.saved).as("acknowledged to the second").isEmpty();
    assertThat(second.failures).isNotEmpty().allMatch(reason -> reason.contains("clone"));
    assertThat(cluster.admin().read(lane))
        .map(delivery -> new String(delivery.message().value(), ISO_8859_1))
        .containsExactly(values);
  }

  private long createTopic() {
    cluster.admin().createTopic(TOPIC, 1, TopicSettings.DEFAULT.withSplitting(false));
    return cluster.admin().openLanes(TOPIC).getFirst().id();
  }

  /** Runs within a mutant. */
  public static final class Scenario implements Runnable {
    @Override
    public void run() {
      new ClonedProducerTest().aClonesSendIsNotADuplicate();
    }
  }

  private final class Clone {
    final List<String> saved = new ArrayList<>();
    final List<String> failures = new ArrayList<>();
    private final Host host;
    private final ProducerCore core;
    private long counter;

    Clone(String name) {
      host = cluster.client(name).boot();
      Contact contact = new Contact(List.of(cluster.nodes().getFirst().machine().address()), "");
      core = new ProducerCore(host, contact, TOPIC, new ProducerBudget(32));
      host.loop().execute(() -> core.start(10 * SECOND, _ -> {}));
      cluster.world().runFor(SECOND);
    }

    void send(String... values) {
      host.loop().execute(() -> List.of(values).forEach(value -> core.send(sendOf(value))));
      cluster.await("all are answered", () -> saved.size() + failures.size() == values.length);
    }

    private Send sendOf(String value) {
      Message message = Message.of("merchant", "order", value.getBytes(ISO_8859_1));
      byte[] record = Records.encode(new MessageId(7, counter++), message);
      return new Send(record, host.loop().nanos() + 10 * SECOND) {
        @Override
        protected void saved() {
          saved.add(value);
        }

        @Override
        protected void failed(String reason) {
          failures.add(reason);
        }
      };
    }
  }
}
