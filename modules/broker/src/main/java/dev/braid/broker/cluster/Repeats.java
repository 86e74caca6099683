package dev.braid.broker.cluster;

import dev.braid.protocol.model.Address;
import dev.braid.protocol.model.NodeReport;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * The lanes with messages that two histories have both stored. Each later leader finds those again,
 * so a lane that an operator has dismissed is remembered for as long as it is listed.
 */
public final class Repeats {
  record Row(Change.RepeatsFound found, boolean dismissed) {
    boolean isOpenAt(Address address) {
      return !dismissed && found.address().equals(address);
    }
  }

  private final Map<Long, Row> rows = new TreeMap<>();

  boolean isNews(Change.RepeatsFound found) {
    Row known = rows.get(found.lane());
    return known == null || known.found.count() < found.count();
  }

  void add(Change.RepeatsFound found, Lineage lineage) {
    if (isNews(found)) {
      rows.values().removeIf(it -> it.dismissed && !lineage.hasLane(it.found.lane()));
      rows.put(found.lane(), new Row(found, false));
    }
  }

  boolean areOpenAt(Address address) {
    return rows.values().stream().anyMatch(it -> it.isOpenAt(address));
  }

  void dismiss(Address address) {
    rows.replaceAll((_, it) -> it.isOpenAt(address) ? new Row(it.found, true) : it);
  }

  Stream<NodeReport.Notice> notices() {
    return rows.values().stream()
        .filter(it -> !it.dismissed)
        .map(it -> problem(it.found, "'braid node dismiss " + it.found.address() + "'"));
  }

  public static NodeReport.Notice problem(Change.RepeatsFound found, String command) {
    return new NodeReport.Notice(
        true,
        ("after a rollback, %d messages of lane %d of topic '%s' are stored twice, so groups may"
                + " get them twice. The log of node %d lists their IDs. See that none took effect"
                + " twice, and then run %s")
            .formatted(found.count(), found.lane(), found.topic(), found.node(), command));
  }

  List<Row> image() {
    return List.copyOf(rows.values());
  }

  void restore(Stream<Row> image) {
    rows.clear();
    image.forEach(it -> rows.put(it.found.lane(), it));
  }
}
