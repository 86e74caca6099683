package dev.braid.client.core;

import static dev.braid.protocol.port.Clock.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.protocol.Limits;
import dev.braid.protocol.codec.Format;
import dev.braid.protocol.model.Address;
import dev.braid.protocol.model.Page;
import dev.braid.protocol.model.Range;
import dev.braid.protocol.wire.Operation;
import dev.braid.protocol.wire.Problem;
import dev.braid.protocol.wire.Reply;
import dev.braid.protocol.wire.Request;
import dev.braid.protocol.wire.Result;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class CallTest {
  private static final long COPY = 7;
  private static final long ORIGINAL = 8;
  private static final Result PAGE = new Result.Messages(new Page(1, 0, 1, new byte[0]));

  private final IdleLinks idle = new IdleLinks();
  private final FakeHost fake = new FakeHost();
  private final Contact contact = new Contact(Address.parseAll("copy:1"), "");
  private final List<Result> results = new ArrayList<>();

  @Test
  void aRedirectAndEveryLaterCallNameTheFirstWelcomesCluster() {
    start(contact);
    welcome(0, COPY);
    answer(0, new Result.Redirect(2, new Address("original", 2)));
    start(contact.withSeeds(Address.parseAll("original:3")));
    start(contact.withProof(new Request.Prove("secret")));

    assertThat(fake.sent)
        .map(Request.CODEC::decode)
        .filteredOn(Request.Hello.class::isInstance)
        .map(it -> ((Request.Hello) it).clusterId())
        .containsExactly(0L, COPY, COPY, COPY);
  }

  @Test
  void ofTwoCallsThatBeginTogetherOnlyOneChoosesTheCluster() {
    start(contact);
    start(contact);
    welcome(0, COPY);
    welcome(1, ORIGINAL);
    answer(1, new Result.Done());

    assertThat(results).isEmpty();
  }

  @Test
  void aSeedThatHasNoClusterTakesTurnsWithASpare() {
    contact.learnSpares(Address.parseAll("copy:1,spare:2"));
    start(contact.withProof(new Request.Prove("secret")));
    refuseThrice();

    assertThat(fake.addresses).isEqualTo(Address.parseAll("copy:1,spare:2,copy:1,spare:2"));
  }

  @Test
  void aSeedThatWelcomesAndNeverAnswersGivesWayToASpare() {
    contact.learnSpares(Address.parseAll("spare:2"));
    start(contact);
    welcome(0, COPY);
    runTimers(); // The attempt ends.
    runTimers();

    assertThat(fake.addresses).isEqualTo(Address.parseAll("copy:1,spare:2"));
  }

  @Test
  void aCallForOneNodeAsksNoSpare() {
    contact.learnSpares(Address.parseAll("spare:2"));
    start(contact.withSeeds(Address.parseAll("leader:3")));
    refuseThrice();

    assertThat(fake.addresses).hasSize(4).containsOnly(new Address("leader", 3));
  }

  @Test
  void searchesShareAConnectionWhoseEarlierTimersHaveNoHoldOnIt() {
    search();
    welcome(0, COPY);
    answer(0, PAGE);
    List<Runnable> earlier = List.copyOf(fake.timers);
    search();
    earlier.forEach(Runnable::run);
    answer(0, PAGE);

    assertThat(fake.dialled).hasSize(1);
    assertThat(results).hasSize(2).allMatch(Result.Messages.class::isInstance);
  }

  @Test
  void aConnectionIsNotUsedAgainAfterAFailureOrOnceItHasIdledOrClosed() {
    search();
    welcome(0, COPY);
    answer(0, Result.Failed.of(Problem.Code.INVALID, "no"));
    search();
    welcome(1, COPY);
    answer(1, PAGE);
    runTimers();
    search();
    welcome(2, COPY);
    answer(2, PAGE);
    fake.dialled.get(2).onClosed(fake);
    search();

    assertThat(fake.dialled).hasSize(4);
  }

  @Test
  void aLateCancelLeavesTheNextCallItsConnection() {
    Call first = search();
    welcome(0, COPY);
    answer(0, PAGE);
    search();
    first.cancel();
    answer(0, PAGE);

    assertThat(results).hasSize(2);
  }

  @Test
  void aNodeThatFallsSilentOnAKeptConnectionIsRememberedAsSilent() {
    search();
    welcome(0, COPY);
    answer(0, PAGE);
    fake.now++;
    search();
    fake.now += 2 * SECOND;
    runTimers();

    assertThat(contact.silent().at(fake.now)).containsExactly(new Address("copy", 1));
  }

  private Call search() {
    var search = new Operation.SearchLane(1, Range.ALL, 0, 1);
    return Call.start(fake.host, contact, idle, search, 30 * SECOND, results::add);
  }

  private void refuseThrice() {
    for (int dial = 0; dial < 3; dial++) {
      reply(dial, new Reply.Goodbye(new Problem(Problem.Code.UNAVAILABLE, "not in cluster 7")));
      runTimers();
    }
  }

  private void runTimers() {
    for (int due = fake.timers.size(); due > 0; due--) {
      fake.timers.remove().run();
    }
  }

  private void start(Contact from) {
    Call.start(fake.host, from, new Operation.DeleteTopic("payments"), 30 * SECOND, results::add);
  }

  private void welcome(int dial, long cluster) {
    reply(dial, new Reply.Welcome(Limits.PROTOCOL_VERSION, 1, cluster, 0, 0));
  }

  private void answer(int dial, Result result) {
    reply(dial, new Reply.Answer(1, result));
  }

  private void reply(int dial, Reply reply) {
    fake.dialled.get(dial).onFrame(fake, Reply.CODEC.encode(reply, Format.FIRST_ROLLING));
  }
}
