package dev.braid.broker.access;

import dev.braid.broker.cluster.ClusterMetadata;
import dev.braid.protocol.model.ClusterView;
import dev.braid.protocol.model.Identities;
import dev.braid.protocol.model.NodeReport;
import dev.braid.protocol.model.TopicInfo;
import dev.braid.protocol.wire.Result;

/** Takes out of a result what a principal may not see. */
record Censor(Rules rules, String principal, ClusterMetadata metadata) {
  Result censor(Result result) {
    return switch (result) {
      case Result.Cluster(ClusterView view) when !rules.allowsSeeing(principal, Rules.ALL) ->
          new Result.Cluster(view.only(topic -> rules.allowsSeeing(principal, topic.name())));
      case Result.Report(NodeReport report) -> new Result.Report(censor(report));
      default -> result;
    };
  }

  private NodeReport censor(NodeReport report) {
    NodeReport seen =
        rules.allows(principal, Action.OBSERVE, Rules.ALL)
            ? report
            : report.only(metadata.view().only(this::administers));
    return seen.withErrorsOnlyIn(this::maySeeValuesOf);
  }

  /** A node asks for its console, which any observer may see. */
  private boolean maySeeValuesOf(int topic) {
    String name = metadata.topic(topic).map(TopicInfo::name).orElse(Rules.ALL);
    return !Identities.isNode(principal) && rules.allows(principal, Action.CONSUME, name);
  }

  boolean administers(TopicInfo topic) {
    return rules.allows(principal, Action.ADMINISTER, topic.name());
  }
}
