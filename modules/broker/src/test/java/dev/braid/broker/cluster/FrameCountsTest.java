package dev.braid.broker.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import dev.braid.log.Marks;
import dev.braid.protocol.model.NodeReport.Count;
import dev.braid.protocol.wire.Reply;
import dev.braid.protocol.wire.Request;
import java.lang.management.ManagementFactory;
import org.junit.jupiter.api.Test;

class FrameCountsTest {
  private static final int FRAMES = 10_000;
  private static final Request REQUEST = new Request.Receiving();
  private static final Request RELAYED = new Request.Relay(2, Request.CODEC.encode(REQUEST));
  private static final byte[] REPLY = Reply.CODEC.encode(new Reply.Receiving());
  private static final PeerMessage MESSAGE = new PeerMessage.Unanswered();

  private final Marks marks = new Marks();

  @Test
  void framesAreCountedByKindWithNoAllocation() {
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    countOneOfEach();
    long before = threads.getCurrentThreadAllocatedBytes();
    for (int i = 1; i < FRAMES; i++) {
      countOneOfEach();
    }
    long allocated = threads.getCurrentThreadAllocatedBytes() - before;

    assertThat(allocated).isLessThan(FRAMES);
    assertThat(marks.counts())
        .containsExactly(
            new Count("frames.from_client.Receiving", FRAMES),
            new Count("frames.from_node.Unanswered", FRAMES),
            new Count("frames.to_client.Receiving", FRAMES),
            new Count("frames.to_relay.Receiving", FRAMES));
  }

  @Test
  void aClientCannotInventKinds() {
    FrameCounts.fromClient(marks, new Request.Relay(2, new byte[0]));
    FrameCounts.fromClient(marks, new Request.Relay(2, new byte[] {-1}));
    assertThat(marks.counts()).containsExactly(new Count("frames.to_relay.Request", 2));
  }

  private void countOneOfEach() {
    FrameCounts.fromClient(marks, REQUEST);
    FrameCounts.fromClient(marks, RELAYED);
    FrameCounts.toClient(marks, Reply.CODEC.kindOf(REPLY));
    FrameCounts.fromNode(marks, MESSAGE);
  }
}
