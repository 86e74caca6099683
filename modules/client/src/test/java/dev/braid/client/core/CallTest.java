package dev.braid.client.core;

import static dev.braid.protocol.port.Clock.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.protocol.Limits;
import dev.braid.protocol.codec.Format;
import dev.braid.protocol.model.Address;
import dev.braid.protocol.wire.Operation;
import dev.braid.protocol.wire.Reply;
import dev.braid.protocol.wire.Request;
import dev.braid.protocol.wire.Result;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class CallTest {
  private static final long COPY = 7;
  private static final long ORIGINAL = 8;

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
