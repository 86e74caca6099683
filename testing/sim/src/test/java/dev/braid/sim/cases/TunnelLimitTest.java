package dev.braid.sim.cases;

import static dev.braid.protocol.port.Clock.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.broker.access.Rules;
import dev.braid.protocol.Limits;
import dev.braid.protocol.model.Identities;
import dev.braid.protocol.model.Ids;
import dev.braid.protocol.port.Connection;
import dev.braid.protocol.port.Host;
import dev.braid.protocol.wire.Request;
import dev.braid.sim.cluster.SimCluster;
import dev.braid.sim.cluster.SimNode;
import dev.braid.sim.world.Machine;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A node's limit on connections keeps file descriptors for its logs. Tunnels count against it. */
class TunnelLimitTest implements Connection.Listener {
  private static final int LIMIT = 100;

  private final SimCluster cluster = SimCluster.start(5);
  private final Machine tenant = cluster.client("tenant");
  private final Host host = tenant.boot();
  private final SimNode target = cluster.nodes().getFirst();
  private final List<SimNode> others = cluster.nodes().subList(1, 5);
  private final List<Connection> open = new ArrayList<>();

  @BeforeEach
  void enforceRules() {
    tenant.certify("tenant");
    cluster.nodes().forEach(node -> node.machine().certify(Identities.ofNode(node.id())));
    Rules rules = Rules.parse(List.of("allow tenant consume own group own"));
    cluster.nodes().forEach(node -> node.broker().enforce(rules, LIMIT));
    cluster.world().runFor(5 * SECOND);
  }

  @Test
  void directConnectionsAreLimited() {
    assertThat(socketsAddedTo(target, () -> flood(target))).isBetween(LIMIT / 2, LIMIT);
  }

  @Test
  void tunnelsAreLimitedAtTheirFarEnd() {
    assertThat(socketsAddedTo(target, () -> others.forEach(this::flood)))
        .isBetween(LIMIT / 2, LIMIT);
  }

  @Test
  void aTunnelCountsTwiceAtItsNearEnd() {
    SimNode near = others.getFirst();
    assertThat(socketsAddedTo(near, () -> flood(near))).isBetween(LIMIT / 2, LIMIT);
  }

  @Test
  void closedTunnelsNoLongerCount() {
    int first = socketsAddedTo(target, () -> others.forEach(this::flood));
    socketsAddedTo(target, () -> open.forEach(Connection::close));

    assertThat(socketsAddedTo(target, () -> others.forEach(this::flood)))
        .isGreaterThan(first * 3 / 4);
  }

  /** Its peers' tunnels are refused, which must not pass for a node that takes no connections. */
  @Test
  void aNodeThatIsFullKeepsItsLogs() {
    List<Integer> logs = IntStream.range(0, 6).filter(target::leads).boxed().toList();
    socketsAddedTo(target, () -> flood(target));
    for (int i = 0; i < 10; i++) {
      assertThat(socketsAddedTo(target, () -> others.forEach(this::connect))).isLessThan(4);
      assertThat(logs).isNotEmpty().allMatch(target::leads);
    }
  }

  private int socketsAddedTo(SimNode node, Runnable action) {
    int before = node.machine().connections();
    host.loop().execute(action);
    cluster.world().runFor(2 * SECOND);
    return node.machine().connections() - before;
  }

  /** Opens connections to the target through this node, one after another. */
  private void flood(SimNode via) {
    for (int i = 0; i < LIMIT * 2; i++) {
      host.loop().schedule(i * SECOND / (LIMIT * 2), () -> connect(via));
    }
  }

  private void connect(SimNode via) {
    Connection connection = host.network().connect(via.machine().address(), this);
    open.add(connection);
    connection.send(
        Request.CODEC.encode(new Request.Hello(Limits.PROTOCOL_VERSION, Ids.NO_NODE, 0, "")));
    if (via != target) {
      connection.send(Request.CODEC.encode(new Request.Tunnel(target.id())));
    }
  }

  @Override
  public void onFrame(Connection from, byte[] frame) {}

  @Override
  public void onClosed(Connection closed) {}
}
