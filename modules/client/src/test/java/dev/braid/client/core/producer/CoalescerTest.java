package dev.braid.client.core.producer;

import static dev.braid.protocol.port.Clock.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.client.core.Contact;
import dev.braid.client.core.FakeHost;
import dev.braid.client.core.Link;
import dev.braid.protocol.model.Address;
import dev.braid.protocol.wire.Reply;
import dev.braid.protocol.wire.Request;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Sends wait for company only while every trip is queueing, and their link awaits an answer. */
class CoalescerTest implements Link.Listener {
  private final FakeHost fake = new FakeHost();
  private final RoundTrips trips = new RoundTrips();
  private final List<Outbox> pumped = new ArrayList<>();
  private final Coalescer coalescer = new Coalescer(fake, trips, pumped::add);
  private final Address address = new Address("a", 1);
  private final Link link =
      new Link(fake.host, new Contact(List.of(address), ""), 0, 1, address, this);
  private final Outbox first = new Outbox(1, 0);
  private final Outbox second = new Outbox(2, 0);

  @Test
  void theyLeaveTogetherWithTheNextAnswer() {
    sendAfterTripsOf(100);
    assertThat(coalescer.hold(first, link)).isTrue();
    assertThat(coalescer.hold(second, link)).isTrue();
    assertThat(pumped).isEmpty();

    coalescer.onReply(link);
    fake.timers.forEach(Runnable::run);
    assertThat(pumped).containsExactly(first, second);
  }

  @Test
  void theyLeaveIfNoAnswerComes() {
    sendAfterTripsOf(100);
    coalescer.hold(first, link);
    fake.timers.remove().run();

    assertThat(pumped).containsExactly(first);
  }

  @Test
  void noneWaitsForALinkThatHasAnswered() {
    sendAfterTripsOf(100);
    fake.now++;
    link.onFrame(fake, Reply.CODEC.encode(new Reply.Reached(1, 0, 0, 0)));

    assertThat(coalescer.hold(first, link)).isFalse();
  }

  @Test
  void noneWaitsWhileSomeLogsArePrompt() {
    sendAfterTripsOf(500, 500, 500, 10, 500);

    assertThat(coalescer.hold(first, link)).isFalse();
  }

  /** One trip of 10 ms, and then a second of these in turn. */
  private void sendAfterTripsOf(int... millis) {
    trips.onTrip(fake.now, 10 * MILLISECOND);
    for (int i = 0; i < 100; i++) {
      fake.now += 10 * MILLISECOND;
      trips.onTrip(fake.now, millis[i % millis.length] * MILLISECOND);
    }
    link.send(new Request.Reach(1));
  }

  @Override
  public void onReply(Link from, Reply reply) {}

  @Override
  public void onLost(Link lost) {}
}
