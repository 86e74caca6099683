package dev.braid.client.core.producer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.client.core.Contact;
import dev.braid.client.core.FakeHost;
import dev.braid.protocol.model.Address;
import dev.braid.protocol.port.Loop;
import dev.braid.protocol.wire.Problem;
import dev.braid.protocol.wire.Reply;
import dev.braid.protocol.wire.Result;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class MapFetcherTest {
  private static final long TIMEOUT = 10 * Loop.SECOND;

  private final FakeHost fake = new FakeHost();
  private final List<Result> results = new ArrayList<>();
  private final MapFetcher maps =
      new MapFetcher(fake.host, new Contact(Address.parseAll("a:1"), ""));

  @Test
  void aCrowdSharesAFetchButNotOneThatBeganBeforeItCame() {
    for (int i = 0; i < 100; i++) {
      maps.fetch("t", TIMEOUT, results::add);
    }
    Result first = answer(0, "first");
    assertThat(results).containsExactly(first);
    Result second = answer(1, "second");
    assertThat(results.subList(1, results.size())).hasSize(99).containsOnly(second);
    assertThat(fake.dialled).hasSize(2);
  }

  @Test
  void eachHasAllOfItsOwnTime() {
    maps.fetch("t", TIMEOUT, unused -> {});
    maps.fetch("t", TIMEOUT, results::add);
    fake.now += TIMEOUT / 2;
    maps.fetch("t", TIMEOUT, results::add);
    answer(0, "first");

    fake.now += TIMEOUT / 2;
    fake.dialled.get(1).onClosed(fake);
    assertThat(results).hasSize(1);
    Result late = answer(2, "late");
    assertThat(results).hasSize(2).endsWith(late);
  }

  @Test
  void anOutageCostsAboutFourConnectionsASecond() {
    maps.fetch("t", TIMEOUT, results::add);
    while (results.isEmpty()) {
      fake.dialled.get(fake.dialled.size() - 1).onClosed(fake);
      fake.now += 50 * Loop.MILLISECOND;
      for (int due = fake.timers.size(); due > 0; due--) {
        fake.timers.remove().run();
      }
    }

    assertThat(fake.dialled).hasSizeBetween(40, 50);
  }

  private Result answer(int connection, String words) {
    Result result = Result.Failed.of(Problem.Code.UNKNOWN_TOPIC, words);
    fake.dialled.get(connection).onFrame(fake, Reply.CODEC.encode(new Reply.Answer(1, result)));
    return result;
  }
}
