package dev.braid.sim;

import static dev.braid.protocol.port.Clock.SECOND;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.client.core.Contact;
import dev.braid.client.core.producer.ProducerBudget;
import dev.braid.client.core.producer.ProducerCore;
import dev.braid.client.core.producer.Send;
import dev.braid.protocol.model.Message;
import dev.braid.protocol.model.MessageId;
import dev.braid.protocol.model.Records;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.protocol.port.Host;
import dev.braid.sim.cluster.SimCluster;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Two clones of a process write to different lanes, so no digest is compared. If both were
 * acknowledged under one ID, a ledger that drops duplicates by ID would drop a payment.
 */
class ClonesShareIdsTest {
  private final SimCluster cluster = SimCluster.start(3);
  private final List<MessageId> acknowledged = new ArrayList<>();

  /** One lane is the control: there the second clone is refused. */
  @ParameterizedTest(name = "{0} lanes")
  @ValueSource(ints = {1, 2_000})
  void twoMessagesAreNeverAcknowledgedUnderOneId(int lanes) {
    cluster.admin().createTopic("payments", lanes, TopicSettings.DEFAULT.withSplitting(false));
    cloneSends("first");
    cloneSends("second");

    assertThat(acknowledged.size() - acknowledged.stream().distinct().count())
        .as("of %d acknowledged, those with another's ID", acknowledged.size())
        .isZero();
  }

  private void cloneSends(String name) {
    Host host = cluster.client(name).boot();
    Contact contact = new Contact(List.of(cluster.nodes().getFirst().machine().address()), "");
    ProducerCore core = new ProducerCore(host, contact, "payments", new ProducerBudget(32));
    host.loop().execute(() -> core.start(10 * SECOND, _ -> {}));
    cluster.world().runFor(SECOND);
    host.loop().execute(() -> IntStream.range(0, 10).forEach(i -> core.send(send(host, name, i))));
    cluster.world().runFor(SECOND);
  }

  private Send send(Host host, String name, int counter) {
    Message message = Message.of(name + counter, "order", name.getBytes(UTF_8));
    byte[] record = Records.encode(7, counter, 0, message); // Even their salts are equal.
    return new Send(record, host.loop().nanos() + 10 * SECOND) {
      @Override
      protected void saved() {
        acknowledged.add(Records.id(record, 0, record.length));
      }

      @Override
      protected void failed(String reason) {}
    };
  }
}
