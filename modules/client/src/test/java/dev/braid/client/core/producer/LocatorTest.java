package dev.braid.client.core.producer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.client.core.Contact;
import dev.braid.client.core.FakeHost;
import dev.braid.client.core.Link;
import dev.braid.client.core.Links;
import dev.braid.protocol.model.Address;
import dev.braid.protocol.model.Ids;
import dev.braid.protocol.model.Routes;
import dev.braid.protocol.port.Connection;
import dev.braid.protocol.port.Host;
import dev.braid.protocol.wire.Reply;
import dev.braid.protocol.wire.Request;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A producer with two relays, in a cluster of twelve, asks who leads a log. */
class LocatorTest implements Link.Listener {
  private static final int LOG = 1;

  private final FakeHost fake = new FakeHost();
  private final Host host = new Host(fake, (address, link) -> new Socket(link), new Random(1));
  private final Links links = new Links(host, new Contact(Address.parseAll("a:1"), ""), this);
  private final ProducerBudget budget = new ProducerBudget(2);
  private final NodeRouter router = new NodeRouter(host, links, budget);
  private final Leaders leaders = new Leaders();
  private final Locator locator = new Locator(fake, links, router, leaders, budget);
  private final List<Integer> askedAbout = new ArrayList<>();
  private final List<Socket> asked = new ArrayList<>();

  @BeforeEach
  void connect() {
    links.learn(
        IntStream.rangeClosed(1, 12)
            .mapToObj(node -> new Routes.ToNode(node, new Address("node", node)))
            .toList());
    leaders.learn(List.of(new Routes.ToLog(LOG, 1, 1, List.of(1, 2, 3))));
    router.start();
  }

  @Test
  void aRelayThatLeavesAQuestionUnansweredIsNotAskedTheNext() {
    locate();
    locate();

    assertThat(asked).hasSize(2).doesNotHaveDuplicates();
  }

  @Test
  void aRelayThatAnswersIsAskedAgain() {
    locate();
    fake.now++;
    asked.get(0).receive(new Reply.Located(new Routes(List.of(), List.of(), List.of())));
    locate();

    assertThat(asked).containsExactly(asked.get(0), asked.get(0));
  }

  @Test
  void logsWithNoLeaderLeaveQuestionsForAnother() {
    for (int tick = 0; tick < 100; tick++) {
      fake.now += Leaders.ASK_NANOS / 3;
      locator.locate(outboxOf(2));
      locator.locate(outboxOf(3));
      if (tick >= 60) {
        locator.locate(outboxOf(LOG));
      }
    }

    assertThat(askedAbout).contains(LOG).hasSizeLessThanOrEqualTo(15);
  }

  private Outbox outboxOf(int log) {
    Outbox outbox = new Outbox(Ids.of(1, log), 0);
    outbox.unansweredSince = fake.now;
    return outbox;
  }

  private void locate() {
    fake.now += Leaders.ASK_NANOS;
    locator.locate(outboxOf(LOG));
  }

  @Override
  public void onReply(Link link, Reply reply) {}

  @Override
  public void onLost(Link link) {}

  private final class Socket implements Connection {
    private final Listener link;

    Socket(Listener link) {
      this.link = link;
    }

    void receive(Reply reply) {
      link.onFrame(this, Reply.CODEC.encode(reply));
    }

    @Override
    public void send(byte[] frame) {
      if (Request.CODEC.decode(frame) instanceof Request.Locate locate) {
        askedAbout.add(locate.log());
        asked.add(this);
      }
    }

    @Override
    public boolean isWritable() {
      return true;
    }

    @Override
    public void expedite() {}

    @Override
    public void close() {}
  }
}
