package dev.braid.broker.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.log.LogMessage;
import dev.braid.log.Point;
import dev.braid.protocol.model.Address;
import dev.braid.protocol.model.Ids;
import dev.braid.protocol.model.NodeInfo;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A vouch has ended the inquiry of node 2's disk, which now only asks for votes. */
class PromiseTest {
  private static final long ADMITTED = 5;

  private final ClusterMetadata metadata = new ClusterMetadata();
  private final Fence fence = new Fence(metadata, List.of());

  @BeforeEach
  void admitAnotherDisk() {
    metadata.apply(new Change.Founded(1, 3, 3));
    metadata.apply(new Change.NodeAdmitted(2, ADMITTED));
  }

  @Test
  void aLaterDiskIsPromisedWhileNoControllerAnswers() {
    assertThat(asks(ADMITTED + 1, Ids.CONTROLLER_LOG)).isTrue();

    fence.setControllerAnswers(true);
    assertThat(asks(ADMITTED + 1, Ids.CONTROLLER_LOG)).isFalse();
  }

  @Test
  void butNotAnEarlierDiskNorForAnotherLog() {
    assertThat(asks(ADMITTED - 1, Ids.CONTROLLER_LOG)).isFalse();
    assertThat(asks(ADMITTED + 1, Ids.CONTROLLER_LOG + 1)).isFalse();
  }

  private boolean asks(long incarnation, int log) {
    NodeInfo node = new NodeInfo(2, new Address("node2", 1), "", "m2");
    var request = new LogMessage.RequestVote(true, 3, Point.START, true, 0);
    return fence.asksForPromise(
        new PeerMessage.Introduce(node, 1, incarnation, 0, 0, metadata.point(), 0),
        new PeerMessage.OfLog(log, 0, 0, 0, metadata.point(), request));
  }
}
