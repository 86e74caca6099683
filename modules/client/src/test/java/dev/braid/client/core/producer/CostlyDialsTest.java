package dev.braid.client.core.producer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.client.core.Contact;
import dev.braid.client.core.FakeHost;
import dev.braid.client.core.Link;
import dev.braid.client.core.Links;
import dev.braid.protocol.model.Address;
import dev.braid.protocol.model.Routes;
import dev.braid.protocol.port.Clock;
import dev.braid.protocol.port.Connection;
import dev.braid.protocol.port.Host;
import dev.braid.protocol.port.Network;
import dev.braid.protocol.wire.Reply;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A producer with one relay, in a cluster of twelve, where a dial costs a handshake. */
class CostlyDialsTest implements Link.Listener, Network {
  private final FakeHost fake = new FakeHost();
  private final Host host = new Host(fake, this, new Random(1));
  private final Links links = new Links(host, new Contact(Address.parseAll("a:1"), ""), this);
  private final NodeRouter router = new NodeRouter(host, links, new ProducerBudget(1));
  private boolean hasTurn;
  private int dials;
  private Link relay;

  @BeforeEach
  void start() {
    links.learn(
        IntStream.rangeClosed(1, 12)
            .mapToObj(node -> new Routes.ToNode(node, new Address("node", node)))
            .toList());
    router.start();
    relay = router.linkFor(1);
    dials = 0;
  }

  @Test
  void aSlowHandshakeIsGivenUpOnlyAfterThreeSeconds() {
    fake.costly = true;
    router.distrust(relay);
    passASecond();
    passASecond();
    assertThat(dials).isZero();

    passASecond();
    assertThat(dials).isOne();
  }

  @Test
  void aLoopWhoseTurnsLastSecondsGivesItsRelaySeveralTurnsToAnswer() {
    fake.costly = true;
    router.distrust(relay);
    relay.probe();
    takeATurn(Link.DEAD_NANOS);
    takeATurn(Link.DEAD_NANOS);
    assertThat(dials).isZero();

    takeATurn(Link.DEAD_NANOS);
    assertThat(dials).isOne();
  }

  @Test
  void aDialThatCostNothingIsGivenUpAfterOne() {
    router.distrust(relay);
    passASecond();
    assertThat(dials).isOne();
  }

  @Test
  void neitherASlowLeaderNorABetterRelayIsDialledOutOfTurn() {
    int leader = relay.node() % 12 + 1;
    assertThat(router.borrowHome(leader, leader)).isNull();
    router.replace(relay);
    assertThat(dials).isZero();

    hasTurn = true;
    assertThat(router.borrowHome(leader, leader).node()).isEqualTo(leader);
  }

  private void passASecond() {
    takeATurn(Clock.SECOND);
  }

  private void takeATurn(long nanos) {
    fake.now += nanos;
    for (int due = fake.timers.size(); due > 0; due--) {
      fake.timers.remove().run();
    }
  }

  @Override
  public Connection connect(Address address, Connection.Listener listener) {
    dials++;
    return fake;
  }

  @Override
  public boolean takeTurnToDial(Address address) {
    return hasTurn;
  }

  @Override
  public void onReply(Link link, Reply reply) {}

  @Override
  public void onLost(Link link) {
    router.onLost(link);
  }
}
