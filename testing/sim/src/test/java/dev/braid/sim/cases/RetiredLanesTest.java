package dev.braid.sim.cases;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.client.ProducerOptions;
import dev.braid.protocol.model.ClusterView;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.Seal;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.protocol.wire.Operation;
import dev.braid.protocol.wire.Refusal;
import dev.braid.protocol.wire.Reply;
import dev.braid.protocol.wire.Result;
import dev.braid.sim.cluster.SimProducer;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Producers last heard of a range while it was split 32 ways. It has since merged, and retention
 * has retired the 32 lanes. Then each producer sends 100 messages to the range, as a sale begins.
 */
class RetiredLanesTest {
  private static final TopicSettings BY_HAND = TopicSettings.DEFAULT.withSplitting(false);
  private static final int LANES = 2_000;
  private static final int PRODUCERS = 50;

  private final Shop shop = new Shop(6, LANES, BY_HAND);
  private int wholeMaps;
  private long refusalBytes;

  @ParameterizedTest(name = "{0} connections")
  @ValueSource(ints = {32, 2})
  void aStaleProducerIsSentOneWholeMapAtMost(int connections) {
    wake(true, connections);

    assertThat(wholeMaps)
        .as("whole maps for %d producers, in %d bytes of refusals", PRODUCERS, refusalBytes)
        .isLessThanOrEqualTo(PRODUCERS);
  }

  @Test
  void controlTheLanesAreSealedButNotRetired() {
    wake(false, 32);

    assertThat(wholeMaps).isZero();
    assertThat(refusalBytes).isLessThan(2_000L * PRODUCERS);
  }

  private void wake(boolean retired, int connections) {
    LaneInfo lane = shop.startingLaneOf("hot");
    List<LaneInfo> children = shop.admin.split(lane.id(), 32);
    ProducerOptions options = ProducerOptions.DEFAULT.withDirectConnections(connections);
    List<SimProducer> producers =
        Stream.generate(() -> shop.cluster.startProducer(Shop.TOPIC, options))
            .limit(PRODUCERS)
            .toList();
    shop.cluster.await("their maps", () -> producers.stream().allMatch(SimProducer::isReady));
    shop.admin.merge(children);
    // The merge moves the lanes home first. A node that knew only of that would refuse as often
    // again.
    shop.cluster.await(
        "every node knows of the merge",
        () -> shop.cluster.nodes().stream().allMatch(it -> knowsOfAMerge(it.broker().view())));
    if (retired) {
      TopicSettings brief = BY_HAND.withRetention(Duration.ofSeconds(1));
      shop.admin.call(new Operation.AlterTopic(Shop.TOPIC, brief), Result.Done.class);
      shop.run(160);
      shop.cluster.await("they are retired", () -> shop.admin.view().seals().isEmpty());
    }
    shop.cluster
        .aim()
        .atReply(Reply.Refused.class, it -> it.refusal() instanceof Refusal.Sealed)
        .always()
        .then(frame -> count(frame.bytes()));

    shop.merchants(Shop.keysIn(lane.range(), 200))
        .from(producers)
        .ofOrdersAtOnce(1_000_000)
        .burst(100 * PRODUCERS);
    shop.cluster.await("every answer", () -> shop.cluster.history().pending() == 0);
  }

  private static boolean knowsOfAMerge(ClusterView view) {
    return view.seals().stream().anyMatch(seal -> seal.kind() == Seal.Kind.MERGE);
  }

  private void count(byte[] frame) {
    var sealed = (Refusal.Sealed) ((Reply.Refused) Reply.CODEC.decode(frame)).refusal();
    wholeMaps += sealed.successors().lanes().size() == LANES ? 1 : 0;
    refusalBytes += frame.length;
  }
}
