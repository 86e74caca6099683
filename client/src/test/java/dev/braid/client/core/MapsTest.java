package dev.braid.client.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.protocol.model.Address;
import dev.braid.protocol.port.Connection;
import dev.braid.protocol.port.Host;
import dev.braid.protocol.port.Loop;
import dev.braid.protocol.wire.Problem;
import dev.braid.protocol.wire.Reply;
import dev.braid.protocol.wire.Result;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class MapsTest {
  private static final long TIMEOUT = 10 * Loop.SECOND;

  /** A clock that the test sets, and connections on which only the test answers. */
  private static final class Still implements Loop, Connection {
    long now;

    @Override
    public void execute(Runnable task) {}

    @Override
    public void schedule(long delayNanos, Runnable task) {}

    @Override
    public long nanos() {
      return now;
    }

    @Override
    public long wallMillis() {
      return now / MILLISECOND;
    }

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

  private final Still loop = new Still();
  private final List<Connection.Listener> dialled = new ArrayList<>();
  private final List<Result> results = new ArrayList<>();
  private final Maps maps =
      new Maps(new Host(loop, this::dial, new Random(1)), new Contact(Address.parseAll("a:1"), ""));

  @Test
  void aCrowdSharesAFetchButNotOneThatBeganBeforeItCame() {
    for (int i = 0; i < 100; i++) {
      maps.fetch("t", TIMEOUT, results::add);
    }
    Result first = answer(0, "first");
    assertThat(results).containsExactly(first);
    Result second = answer(1, "second");
    assertThat(results.subList(1, results.size())).hasSize(99).containsOnly(second);
    assertThat(dialled).hasSize(2);
  }

  @Test
  void eachHasAllOfItsOwnTime() {
    maps.fetch("t", TIMEOUT, unused -> {});
    maps.fetch("t", TIMEOUT, results::add);
    loop.now = TIMEOUT / 2;
    maps.fetch("t", TIMEOUT, results::add);
    answer(0, "first");

    loop.now = TIMEOUT;
    dialled.get(1).onClosed(loop);
    assertThat(results).hasSize(1);
    Result late = answer(2, "late");
    assertThat(results).hasSize(2).endsWith(late);
  }

  private Connection dial(Address address, Connection.Listener listener) {
    dialled.add(listener);
    return loop;
  }

  private Result answer(int connection, String words) {
    Result result = Result.Failed.of(Problem.Code.DENIED, words);
    dialled.get(connection).onFrame(loop, Reply.CODEC.encode(new Reply.Answer(1, result)));
    return result;
  }
}
