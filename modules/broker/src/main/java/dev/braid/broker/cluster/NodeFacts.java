package dev.braid.broker.cluster;

import dev.braid.protocol.codec.Format;
import dev.braid.protocol.model.NodeInfo;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;

/** What a node's logs must know of it, besides its metadata. Only the node changes them. */
public final class NodeFacts {
  private final ClusterMetadata metadata;
  private final NodeInfo self;
  private final Copies<NodeFacts> copies = new Copies<>();
  private final Map<Integer, Long> heaps = new TreeMap<>();
  private final Map<Integer, String> machines = new TreeMap<>();
  private final Map<Integer, Integer> formats = new TreeMap<>();
  private long answeredUntil = Long.MIN_VALUE;
  private long servesFrom = Long.MIN_VALUE;
  private LogLoads loads = LogLoads.UNKNOWN;
  private ClusterMetadata.Image saved;
  private History.Point savedCatalog = History.Point.START;
  private TopicSizes topicSizes = new TopicSizes();
  private NameRules nameRules = NameRules.NONE;

  public NodeFacts(NodeInfo self, ClusterMetadata metadata) {
    this.self = self;
    this.metadata = metadata;
    this.saved = metadata.image();
  }

  public Copies<NodeFacts> copies() {
    return copies;
  }

  private void change(Consumer<NodeFacts> change) {
    change.accept(this);
    copies.follow(change);
  }

  /** Whether the controller's leader has answered this node lately. */
  public boolean controllerAnswers(long now) {
    return now <= answeredUntil;
  }

  /** As the controller last said. */
  public LogLoads loads() {
    return loads;
  }

  void setAnswered(long until, LogLoads latest) {
    change(
        it -> {
          it.answeredUntil = until;
          it.loads = latest.logs() == 0 ? it.loads : latest;
        });
  }

  /** Whether the node may take appends and commands. */
  public boolean mayServe(long now) {
    return now >= servesFrom;
  }

  public void setServesFrom(long nanos) {
    if (nanos != servesFrom) {
      change(it -> it.servesFrom = nanos);
    }
  }

  /** The metadata that the node has on its disk. A log adopts no later catalog. */
  public ClusterMetadata.Image saved() {
    return saved;
  }

  public History.Point savedCatalog() {
    return savedCatalog;
  }

  public void setSaved(ClusterMetadata.Image image, History.Point catalog) {
    change(
        it -> {
          it.saved = image;
          it.savedCatalog = catalog;
        });
  }

  public TopicSizes topicSizes() {
    return topicSizes;
  }

  /** Nothing may be added to them from now on. */
  public void setTopicSizes(TopicSizes sizes) {
    change(it -> it.topicSizes = sizes);
  }

  public NameRules nameRules() {
    return nameRules;
  }

  public void setNameRules(NameRules rules) {
    change(it -> it.nameRules = rules);
  }

  /** Of any node, this one included; or 0 if it has not said. */
  public long heapOf(int node) {
    return heaps.getOrDefault(node, 0L);
  }

  public void setHeapOf(int node, long bytes) {
    change(it -> it.heaps.put(node, bytes));
  }

  /** That of the node's release, as of its last hello. An unknown one is of this release. */
  public int newestFormatOf(int node) {
    return formats.getOrDefault(node, Format.CURRENT);
  }

  public void setNewestFormatOf(int node, int format) {
    if (format != newestFormatOf(node)) {
      change(it -> it.formats.put(node, format));
    }
  }

  /** As the node last said, which may be ahead of the metadata. An unknown one is on its own. */
  public String machineOf(int node) {
    String said = node == self.id() ? self.machine() : machines.get(node);
    return said != null
        ? said
        : metadata.node(node).map(it -> it.info().machine()).orElse("node " + node);
  }

  /** With null, it goes by the metadata again. */
  void setMachineOf(int node, String machine) {
    change(it -> it.machines.compute(node, (_, _) -> machine));
  }
}
