package dev.braid.protocol.wire;

import dev.braid.protocol.model.Address;
import dev.braid.protocol.model.ClusterView;
import java.util.List;
import dev.braid.protocol.model.NodeReport;
import dev.braid.protocol.model.Page;
import dev.braid.protocol.model.Routes;
import dev.braid.protocol.codec.Tag;

/** The answer to an {@link Operation}. */
public sealed interface Result {
  @Tag(1)
  record Done() implements Result {}

  @Tag(2)
  record Failed(Problem problem) implements Result {
    public static Failed of(Problem.Code code, String message) {
      return new Failed(new Problem(code, message));
    }
  }

  /** Ask that node instead. */
  @Tag(3)
  record Redirect(Address address) implements Result {}

  /** Routes to all of a topic's open lanes, and to every node. */
  @Tag(4)
  record TopicMap(int topic, List<String> groups, Routes routes) implements Result {}

  @Tag(5)
  record Cluster(ClusterView view) implements Result {}

  @Tag(6)
  record Report(NodeReport report) implements Result {}

  @Tag(7)
  record Moved(long child) implements Result {}

  @Tag(8)
  record Messages(Page page) implements Result {}
}
