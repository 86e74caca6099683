package dev.braid.system;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.protocol.model.DeadLetterPolicy;
import dev.braid.protocol.model.Delivery;
import dev.braid.protocol.model.Message;
import dev.braid.protocol.model.MessageId;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.view.GroupLag;
import dev.braid.view.Snapshot;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/**
 * A dead letter's {@code braid.dead-letter.*} headers give its original ID, place and error.
 *
 * <p>Trigger: the message has such a header already. A dead letter that was sent again with {@code
 * consume --json | produce --json} has all seven, and any producer may set one.
 *
 * <p>Cause: {@code DeadLetterRecord.wrap} puts its headers first, and {@code Records.message} keeps
 * the last of two with one name. So a reader of the dead-letter topic sees the producer's values.
 */
@Tag("slow")
class DeadLetterHeadersIT {
  private static final String ID = "braid.dead-letter.id";

  @RegisterExtension final TestCluster cluster = new TestCluster();

  @Test
  void controlADeadLetterNamesItsMessage() {
    deadLetter(Map.of());
  }

  @Test
  void aDeadLetterNamesItsMessageWhateverHeadersThatHad() {
    deadLetter(Map.of(ID, "3f2a9c41d07be655-7".getBytes(UTF_8)));
  }

  private void deadLetter(Map<String, byte[]> headers) {
    cluster.start(1, Map.of());
    cluster.admin.createTopic("pay", 1, TopicSettings.DEFAULT);
    Message message = new Message("merchant", "order", headers, new byte[1]);
    MessageId id = cluster.braid.producer("pay").send(message).join();
    cluster
        .braid
        .worker(
            "pay",
            "ledger",
            _ -> {
              throw new IllegalStateException("poison");
            })
        .ready()
        .join();
    cluster.admin.setDeadLetters("pay", "ledger", "dead", DeadLetterPolicy.MANUAL);
    Wait.until(() -> assertThat(ledger().stuck()).hasSize(1));
    int group = cluster.snapshot().group("pay", "ledger").id();
    cluster.admin.deadLetterMessage(ledger().stuck().getFirst().lane(), group, id);

    CompletableFuture<Delivery> letter = new CompletableFuture<>();
    cluster.braid.worker("dead", "reader", letter::complete);
    assertThat(new String(letter.join().message().headers().get(ID), UTF_8))
        .isEqualTo(id.toString());
  }

  private GroupLag ledger() {
    Snapshot now = cluster.snapshot();
    return GroupLag.of(now, now.topic("pay"), now.group("pay", "ledger"));
  }
}
