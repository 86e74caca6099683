package dev.braid.broker.node;

import dev.braid.broker.access.AccessControl;
import dev.braid.broker.cluster.NodeContext;
import dev.braid.broker.controller.Controller;
import dev.braid.broker.replica.LogReport;
import dev.braid.protocol.codec.Format;
import dev.braid.protocol.model.NodeReport;
import dev.braid.protocol.model.NodeVersion;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Makes a node's reports, from its own parts and from what its logs answer. */
final class Reports {
  private final NodeContext node;
  private final NodeParts parts;
  private final AccessControl access;
  List<NodeReport.Notice> credentialNotices = List.of();
  String release = "";

  Reports(NodeContext node, NodeParts parts, AccessControl access) {
    this.node = node;
    this.parts = parts;
    this.access = access;
  }

  void make(Consumer<NodeReport> done) {
    parts.logs.askForReport(logs -> done.accept(with(logs)));
  }

  NodeReport with(LogReport logs) {
    Optional<Controller> controller = parts.replicas.controller();
    return new NodeReport(
        node.id(),
        node.metadata().clusterId(),
        // The copy lags behind this node's own replica, which may just have answered a command.
        Math.max(
            node.metadata().version(), controller.map(it -> it.metadata().version()).orElse(0L)),
        node.disk().freeBytes(),
        node.tuning().diskReserveBytes(),
        node.clock().skewMillis(),
        logs.replicas(),
        logs.lanes(),
        logs.quotas(),
        logs.workers(),
        logs.counts(),
        Stream.of(
                parts.replicas.folders().notices(),
                logs.notices().stream(),
                parts.folder.probe.notices(),
                controller.stream().flatMap(Controller::notices),
                credentialNotices.stream(),
                access.notices(),
                parts.state.notices())
            .flatMap(it -> it)
            .toList(),
        new NodeVersion(release, node.format().get(), Format.CURRENT));
  }
}
