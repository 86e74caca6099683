package dev.braid.system;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.zaxxer.hikari.HikariDataSource;
import dev.braid.client.Producer;
import dev.braid.client.WorkerOptions;
import dev.braid.examples.LocalPostgres;
import dev.braid.examples.PostgresLedger;
import dev.braid.protocol.model.GroupSettings;
import dev.braid.protocol.model.Message;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.view.GroupLag;
import dev.braid.view.Snapshot;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A limit on attempts dead-letters whatever payment the example ledger can never book. */
@Tag("slow")
class PoisonPaymentIT {
  @RegisterExtension final TestCluster cluster = new TestCluster();

  /** The second is the control. PostgreSQL's text cannot hold a NUL. */
  @ParameterizedTest(name = "its order is at fault, and not its amount: {0}")
  @ValueSource(booleans = {true, false})
  void aPoisonPaymentHoldsUpNoLaterSplit(boolean badOrder) throws Exception {
    cluster.start(1, Map.of());
    cluster.admin.createTopic("payments", 1, TopicSettings.DEFAULT.withSplitting(false));
    cluster.admin.ensureGroup("payments", "ledger", GroupSettings.DEFAULT);
    cluster.admin.setDeadLetters("payments", "ledger", "payments.dead", 3);
    Producer producer = cluster.braid.producer("payments");
    try (LocalPostgres postgres = new LocalPostgres();
        HikariDataSource database = PostgresLedger.pool(postgres.url(), 2)) {
      for (int i = 0; i < 2; i++) {
        var ledger = new PostgresLedger(database);
        cluster
            .braid
            .batchWorker("payments", "ledger", WorkerOptions.DEFAULT, ledger)
            .ready()
            .join();
      }
      pay(producer, 2);
      producer.send(payment(badOrder ? "order\0" : "order", badOrder ? "1" : "12,50")).join();
      pay(producer, 15);
      int topic = cluster.snapshot().topic("payments").id();
      cluster.admin.splitLane(cluster.admin.cluster().openLanes(topic).getFirst().id(), 2);
      pay(producer, 5);
      Wait.millis(10_000);

      Snapshot now = cluster.snapshot();
      GroupLag lag = GroupLag.of(now, now.topic("payments"), now.group("payments", "ledger"));
      assertThat(lag.parked()).as("with %s, stuck on %s", lag.group(), lag.stuck()).hasSize(1);
      assertThat(lag.group().lagMessages()).isZero();
    }
  }

  private static void pay(Producer producer, int seconds) {
    for (int i = 0; i < 100 * seconds; i++) {
      var _ = producer.send(payment("order-" + i, "1"));
      Wait.millis(10);
    }
    producer.flush();
  }

  private static Message payment(String order, String cents) {
    return Message.of("shop", order, (cents + " paid").getBytes(UTF_8));
  }
}
