package dev.braid.broker.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.protocol.model.Address;
import dev.braid.protocol.model.NodeInfo;
import dev.braid.protocol.model.NodeStatus;
import dev.braid.protocol.model.ReplicaId;
import dev.braid.protocol.port.Connection;
import dev.braid.protocol.port.Host;
import dev.braid.protocol.port.Loop;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Node 1 keeps sending to 299 others, and hears from none. It shares a log with node 2. */
class RedialTest {
  private static final int NODES = 300;
  private static final int SECONDS = 15;

  private final SteppedLoop loop = new SteppedLoop();
  private final int[] dials = new int[NODES + 1];

  @ParameterizedTest(name = "they refuse connections: {0}")
  @CsvSource({"true, 200, 150", "false, 70, 7"})
  void itDialsTheRestSeldomAndStarvesNone(boolean refusing, int mostPerSecond, int leastOfNode2) {
    keepSending(new PeerMessage.Opened(1, 1), refusing);

    assertThat(Arrays.stream(dials).sum() / SECONDS).isLessThan(mostPerSecond);
    assertThat(dials[2]).isGreaterThanOrEqualTo(leastOfNode2);
    assertThat(Arrays.stream(dials).skip(2).min().orElseThrow()).isGreaterThan(1);
  }

  @Test
  void reportsThatNeedNoAnswerKeepTheirConnections() {
    keepSending(new PeerMessage.Mergeable(1, List.of()), false);

    assertThat(Arrays.stream(dials).sum()).isEqualTo(NODES - 1);
  }

  private void keepSending(PeerMessage message, boolean refusing) {
    ClusterMetadata metadata = new ClusterMetadata();
    for (int id = 1; id <= NODES; id++) {
      metadata.apply(new Change.NodeChanged(new NodeStatus(node(id), true, false)));
    }
    metadata.apply(new Change.LogPlaced(1, List.of(new ReplicaId(1, 1), new ReplicaId(2, 1))));
    Host host = new Host(loop, (to, listener) -> dial(to, listener, refusing), new Random(1));
    Peers peers =
        new Peers(
            host,
            node(1),
            List.of(),
            metadata,
            new ClusterClock(loop, 1),
            new NodeFacts(node(1), metadata),
            _ -> {},
            _ -> {});
    for (int step = 0; step < 10 * SECONDS; step++) {
      for (int id = NODES; id > 1; id--) {
        peers.send(id, message);
      }
      loop.step();
    }
  }

  private static NodeInfo node(int id) {
    return new NodeInfo(id, new Address("n", id), "zone", "machine " + id);
  }

  private Connection dial(Address to, Connection.Listener listener, boolean refusing) {
    dials[to.port()]++;
    Connection connection = new SilentConnection();
    if (refusing) {
      loop.execute(() -> listener.onClosed(connection));
    }
    return connection;
  }

  private static final class SilentConnection implements Connection {
    @Override
    public void send(byte[] frame) {}

    @Override
    public boolean isWritable() {
      return true;
    }

    @Override
    public void expedite() {}

    @Override
    public void close() {}
  }

  private static final class SteppedLoop implements Loop {
    private final ArrayDeque<Runnable> tasks = new ArrayDeque<>();
    private long now = SECOND;

    void step() {
      while (!tasks.isEmpty()) {
        tasks.remove().run();
      }
      now += 100 * MILLISECOND;
    }

    @Override
    public void execute(Runnable task) {
      tasks.add(task);
    }

    @Override
    public void schedule(long delayNanos, Runnable task) {
      throw new AssertionError("dials are driven by sends");
    }

    @Override
    public long nanos() {
      return now;
    }

    @Override
    public long wallMillis() {
      return now / MILLISECOND;
    }
  }
}
