package dev.braid.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.client.Braid;
import dev.braid.client.Producer;
import dev.braid.client.WorkerOptions;
import dev.braid.protocol.model.Message;
import dev.braid.protocol.model.TopicSettings;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An asynchronous handler closes its client once its send is saved. Its message counts as done. */
@Tag("slow")
class CloseFromAStageIT {
  @RegisterExtension final TestCluster cluster = new TestCluster();

  /** In the control, another thread closes it. */
  @ParameterizedTest(name = "from the stage: {0}")
  @ValueSource(booleans = {false, true})
  void theMessageIsNotDeliveredAgain(boolean onItsThread) {
    cluster.start(1, Map.of());
    cluster.admin.createTopic("runs", 1, TopicSettings.DEFAULT);
    cluster.admin.createTopic("payouts", 1, TopicSettings.DEFAULT);
    cluster.braid.producer("runs").send(Message.of("run", "1", new byte[8])).join();

    Braid job = Braid.connect(cluster.seeds());
    Producer payouts = job.producer("payouts");
    Runnable close = onItsThread ? job::close : () -> new Thread(job::close).start();
    job.asyncWorker(
            "runs",
            "payroll",
            WorkerOptions.DEFAULT,
            _ -> payouts.send(Message.of("shop", "payout", new byte[8])).thenRun(close))
        .stopped()
        .join();

    List<Object> again = new CopyOnWriteArrayList<>();
    cluster.braid.worker("runs", "payroll", again::add).ready().join();
    Wait.millis(4_000);
    assertThat(again).isEmpty();
  }
}
