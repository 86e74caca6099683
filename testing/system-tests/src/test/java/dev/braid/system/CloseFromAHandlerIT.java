package dev.braid.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.client.Braid;
import dev.braid.client.Producer;
import dev.braid.client.WorkerOptions;
import dev.braid.protocol.model.Message;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.view.GroupLag;
import dev.braid.view.Snapshot;
import java.nio.file.Path;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A client that a handler closes flushes its producers before the process ends by itself. */
@Tag("slow")
class CloseFromAHandlerIT {
  private static final int PAYOUTS = 20_000;

  @RegisterExtension final TestCluster cluster = new TestCluster();

  /** Turns one message into many, and then closes. Nothing calls {@code System.exit}. */
  static final class Job {
    public static void main(String[] arguments) {
      Braid braid = Braid.connect(arguments[0]);
      Producer payouts = braid.producer("payouts");
      braid
          .worker(
              "runs",
              "payroll",
              WorkerOptions.DEFAULT.withConcurrency(Integer.parseInt(arguments[1])),
              _ -> {
                for (int i = 0; i < PAYOUTS; i++) {
                  var _ = payouts.send(Message.of("shop-" + i, "payout-" + i, new byte[1_000]));
                }
                braid.close();
              })
          .stopped()
          .join();
    }
  }

  /** With 1, the control, the handler's thread is no daemon, and so nor is the one that closes. */
  @ParameterizedTest(name = "concurrency {0}")
  @ValueSource(ints = {1, 2})
  void allThatItSentIsStored(int concurrency) throws Exception {
    cluster.start(1, Map.of());
    cluster.admin.createTopic("runs", 1, TopicSettings.DEFAULT);
    cluster.admin.createTopic("payouts", 1, TopicSettings.DEFAULT.withSplitting(false));
    cluster.braid.producer("runs").send(Message.of("run", "1", new byte[8])).join();

    Process job =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx256m",
                "--enable-native-access=ALL-UNNAMED",
                "-cp",
                System.getProperty("java.class.path"),
                Job.class.getName(),
                cluster.seeds(),
                String.valueOf(concurrency))
            .inheritIO()
            .start();
    try {
      assertThat(job.waitFor(Wait.LIMIT.toSeconds(), TimeUnit.SECONDS)).isTrue();
      assertThat(job.exitValue()).isZero();
    } finally {
      job.destroyForcibly();
    }

    Wait.millis(3_000);
    cluster.braid.producer("payouts").send(Message.of("end", "end", new byte[8])).join();
    Set<String> stored = ConcurrentHashMap.newKeySet();
    cluster.braid.worker("payouts", "bank", it -> stored.add(it.message().subKey()));
    Wait.until(() -> assertThat(stored.contains("end")).isTrue());
    Wait.millis(1_000);
    Snapshot now = cluster.snapshot();
    assertThat(stored.size() - 1)
        .as("%s", GroupLag.of(now, now.topic("runs"), now.group("runs", "payroll")))
        .isEqualTo(PAYOUTS);
  }
}
