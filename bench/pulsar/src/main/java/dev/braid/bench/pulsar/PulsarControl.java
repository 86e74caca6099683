package dev.braid.bench.pulsar;

import dev.braid.bench.driver.Control;
import dev.braid.bench.driver.Snapshot;
import dev.braid.bench.driver.peer.Forming;
import dev.braid.bench.history.Lineage;
import dev.braid.bench.history.Lineage.Lane;
import dev.braid.bench.history.Lineage.Seal;
import dev.braid.bench.history.Span;
import dev.braid.bench.history.Time;
import dev.braid.bench.workload.Workload;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.apache.pulsar.client.admin.PulsarAdmin;
import org.apache.pulsar.client.api.PulsarClientException;
import org.apache.pulsar.common.policies.data.ScalableTopicMetadata;
import org.apache.pulsar.common.policies.data.ScalableTopicStats;

/** Shows a scalable topic's segments as lanes, each on a log that the segment's owner leads. */
final class PulsarControl implements Control {
  /** Brokers are given whole bundles. With this many, few segments share one. */
  private static final int BUNDLES = 512;

  private final Seeds seeds;
  private final PulsarAdmin admin;
  private volatile Ensembles ensembles;
  private Workload.Layout layout;
  private Snapshot last;

  PulsarControl(Seeds seeds) {
    this.seeds = seeds;
    try {
      admin = PulsarAdmin.builder().serviceHttpUrl("http://" + seeds.web()).build();
    } catch (PulsarClientException e) {
      throw new IllegalStateException(e);
    }
  }

  @Override
  public synchronized void prepare(Workload workload) {
    layout = workload.cluster();
    Forming.await(() -> nodes().size() == layout.brokers());
    ensembles = new Ensembles(seeds);
    admin.namespaces().createNamespaceAsync(PulsarTarget.NAMESPACE, BUNDLES).join();
    admin.scalableTopics().createScalableTopicAsync(PulsarTarget.TOPIC_URL, layout.lanes()).join();
    Forming.await(() -> observe().whole());
  }

  @Override
  public void startSplitting() {
    throw new UnsupportedOperationException("such a workload is refused");
  }

  /**
   * The topic's statistics list every producer of every segment, which costs the brokers CPU. So
   * they are asked for only when a segment or a broker has come or gone.
   */
  @Override
  public synchronized Snapshot observe() {
    Map<Integer, Snapshot.Node> nodes = nodes();
    Lineage lineage = lineage(get(admin.scalableTopics().getMetadataAsync(PulsarTarget.TOPIC_URL)));
    if (last == null
        || !isComplete(last)
        || !last.nodes().equals(nodes)
        || !last.lineage().lanes().equals(lineage.lanes())) {
      last = survey(lineage, nodes);
    }
    return last;
  }

  private static boolean isComplete(Snapshot seen) {
    return seen.hasAnswered(seen.controller())
        && seen.lineage().open().stream().allMatch(lane -> seen.hasAnswered(seen.leaderOf(lane)))
        && seen.activity().values().stream().anyMatch(lane -> !lane.workers().isEmpty());
  }

  private Snapshot survey(Lineage lineage, Map<Integer, Snapshot.Node> nodes) {
    ScalableTopicStats stats = get(admin.scalableTopics().getStatsAsync(PulsarTarget.TOPIC_URL));
    Map<Long, List<Integer>> bookies = ensembles.bySegment();
    Map<Integer, Snapshot.Log> logs = new HashMap<>();
    Map<Long, Snapshot.Activity> activity = new HashMap<>();
    for (var entry : stats.getLayout().getSegments().entrySet()) {
      long id = entry.getKey();
      if (bookies.containsKey(id)) {
        logs.put(
            (int) id, new Snapshot.Log(node(entry.getValue().getOwnerBroker()), bookies.get(id)));
      }
      // Workers may be left idle for long after a sealed segment, so silence then proves nothing.
      boolean mayBeUnread = entry.getValue().isSealed();
      activity.put(id, new Snapshot.Activity(0, true, mayBeUnread, workers(stats, id)));
    }
    boolean whole =
        nodes.size() == seeds.brokerIds().size() && logs.size() == lineage.lanes().size();
    return new Snapshot(lineage, nodes, logs, node(stats.getControllerBroker()), activity, whole);
  }

  private static Set<String> workers(ScalableTopicStats stats, long segment) {
    return stats.getSubscriptions().values().stream()
        .flatMap(group -> group.getConsumers().stream())
        .filter(worker -> worker.getSegmentIds().contains(segment))
        .map(ScalableTopicStats.ConsumerStats::getConsumerName)
        .collect(Collectors.toSet());
  }

  private Map<Integer, Snapshot.Node> nodes() {
    Map<Integer, Snapshot.Node> nodes = new TreeMap<>();
    get(admin.brokers().getActiveBrokersAsync())
        .forEach(
            broker ->
                nodes.put(
                    node(broker), new Snapshot.Node("zone-" + layout.zoneOf(node(broker)), true)));
    return nodes;
  }

  private int node(String brokerId) {
    return brokerId == null ? Snapshot.NO_NODE : seeds.brokerIds().indexOf(brokerId) + 1;
  }

  /** Every seal is timed now, since the runner keeps the time at which it first saw one. */
  private static Lineage lineage(ScalableTopicMetadata topic) {
    long now = System.currentTimeMillis() * Time.MILLISECOND;
    Map<Long, Lane> lanes = new TreeMap<>();
    Set<Seal> seals = new LinkedHashSet<>();
    for (var segment : new TreeMap<>(topic.getSegments()).values()) {
      List<Long> parents = segment.getParentIds();
      int depth = 0;
      if (!parents.isEmpty()) {
        List<Long> children = topic.getSegments().get(parents.getFirst()).getChildIds();
        Seal seal = new Seal(parents, children, "auto-scale", now);
        seals.add(seal);
        depth = lanes.get(parents.getFirst()).depth() + (seal.isSplit() ? 1 : 0);
      }
      Span range =
          new Span(
              segment.getHashRange().getStart() * Envelope.POSITIONS_PER_HASH,
              (segment.getHashRange().getEnd() + 1L) * Envelope.POSITIONS_PER_HASH);
      long id = segment.getSegmentId();
      lanes.put(id, new Lane(id, range, (int) id, depth, parents));
    }
    return new Lineage(List.copyOf(lanes.values()), List.copyOf(seals));
  }

  private static <T> T get(CompletableFuture<T> answer) {
    return answer.orTimeout(5, TimeUnit.SECONDS).join();
  }

  @Override
  public void close() {
    admin.close();
    if (ensembles != null) {
      ensembles.close();
    }
  }
}
