package dev.braid.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.client.Producer;
import dev.braid.client.Worker;
import dev.braid.protocol.model.Message;
import dev.braid.protocol.model.TopicSettings;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Whatever a handler throws, only that sub-key waits.
 *
 * <p>Trigger: the handler throws an exception whose {@code getMessage} throws in turn, as one does
 * that formats a field which the bad message left null.
 *
 * <p>Cause: {@code ThreadedWorker.logFailure} and {@code Inbox.fail} call {@code toString} on it,
 * unguarded. The worker's thread dies, and the message goes on to end each other worker in turn.
 */
@Tag("slow")
class BrokenExceptionIT {
  @RegisterExtension final TestCluster cluster = new TestCluster();

  private static final class BadPayment extends Exception {
    private static final long serialVersionUID = 1;

    private final String currency;

    BadPayment(String currency) {
      this.currency = currency;
    }

    @Override
    public String getMessage() {
      return "unknown currency " + currency.strip();
    }
  }

  @ParameterizedTest(name = "getMessage throws: {0}")
  @ValueSource(booleans = {false, true})
  void theWorkersGoOn(boolean broken) {
    cluster.start(1, Map.of());
    cluster.admin.createTopic("payments", 1, TopicSettings.DEFAULT);
    Producer producer = cluster.braid.producer("payments");
    Set<String> handled = ConcurrentHashMap.newKeySet();
    List<Worker> workers =
        Stream.generate(
                () ->
                    cluster.braid.worker(
                        "payments",
                        "ledger",
                        delivery -> {
                          if (delivery.message().subKey().equals("bad")) {
                            throw new BadPayment(broken ? null : "XXX");
                          }
                          handled.add(delivery.message().subKey());
                        }))
            .limit(3)
            .toList();

    producer.send(Message.of("merchant", "bad", new byte[1])).join();
    Wait.millis(15_000);
    producer.send(Message.of("another", "good", new byte[1])).join();
    Wait.millis(5_000);

    assertThat(workers.stream().filter(it -> it.stopped().isDone()).count())
        .as("workers that have stopped, of 3")
        .isZero();
    assertThat(handled).contains("good");
  }
}
