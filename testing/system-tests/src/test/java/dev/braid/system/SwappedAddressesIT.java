package dev.braid.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.client.Producer;
import dev.braid.client.ProducerOptions;
import dev.braid.protocol.model.Address;
import dev.braid.protocol.model.Message;
import dev.braid.protocol.model.TopicSettings;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * A client "that has lost every node finds the cluster again by its seeds".
 *
 * <p>Trigger: the cluster restarts while a producer is idle, and each node comes back at an address
 * that another had, as when containers draw theirs from one pool in another order.
 */
@Tag("slow")
class SwappedAddressesIT {
  @RegisterExtension final TestCluster cluster = new TestCluster();

  /** In the controls, at least one node keeps its address. */
  @ParameterizedTest(name = "nodes 1, 2 and 3 return at the addresses of {0}, {1} and {2}")
  @CsvSource({"1, 2, 3", "2, 1, 3", "2, 3, 1"})
  void aProducerFindsItsNodesAgain(int first, int second, int third) {
    cluster.start(3, Map.of());
    cluster.admin.createTopic("payments", 3, TopicSettings.DEFAULT);
    ProducerOptions options = ProducerOptions.DEFAULT.withDeadline(Duration.ofSeconds(15));
    Producer producer = cluster.braid.producer("payments", options);
    assertThat(errorOfASend(producer, 0)).isEmpty();

    List<Address> addresses = cluster.processes.seeds();
    List<Integer> places = List.of(first, second, third);
    cluster.processes.stop();
    for (int id = 1; id <= 3; id++) {
      cluster.processes.node(id).start("--listen=" + addresses.get(places.get(id - 1) - 1));
    }
    cluster.processes.awaitReady();
    cluster.awaitHealthy();
    assertThat(errorOfASend(cluster.braid.producer("payments", options), 0))
        .as("the error of a new producer")
        .isEmpty();

    assertThat(IntStream.rangeClosed(1, 3).mapToObj(order -> errorOfASend(producer, order)))
        .as("the errors of the old producer's next three sends")
        .containsOnly("");
  }

  private static String errorOfASend(Producer producer, int order) {
    return producer
        .send(Message.of("merchant", "order-" + order, new byte[1]))
        .handle((_, failure) -> failure == null ? "" : failure.getMessage())
        .join();
  }
}
