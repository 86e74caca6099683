package dev.braid.gateway.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.gateway.RecordFinder.Doubt;
import dev.braid.protocol.model.MessageId;
import dev.braid.protocol.port.Clock;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class SharedSearchesTest {
  private static final int RECORD_BYTES = 100_000;

  @RegisterExtension final IdleGateway node = new IdleGateway();

  private final SharedSearches searches = new SharedSearches(node.memory);
  private final ManualLoop loop = new ManualLoop();
  private final List<Doubt> started = new ArrayList<>();

  @AfterEach
  void allMemoryIsReleasedInTheEnd() {
    loop.advance(SharedSearches.KEEP_NANOS);
    assertThat(node.memory.heldBytes()).isZero();
  }

  @Test
  void aRetryOnAnotherThreadJoinsTheSearchOfAClosedConnection() {
    send(1, loop).isClosed = true;
    assertThat(node.memory.heldBytes()).isGreaterThan(RECORD_BYTES);
    loop.advance(5 * Clock.SECOND);
    assertThat(node.memory.heldBytes()).isPositive().isLessThan(RECORD_BYTES);
    assertThat(started.getFirst().isAbandoned()).isFalse();

    ManualLoop other = new ManualLoop();
    Retry retry = send(1, other);
    started.getFirst().onFound();
    loop.advance(0);
    assertThat(retry.answers).isEmpty();
    other.advance(0);
    assertThat(retry.answers).containsExactly(true);
    assertThat(started).hasSize(1);
  }

  @Test
  void aFoundRecordIsRememberedForAWhileAndVouchesForNoOtherContents() {
    send(1, loop).isClosed = true;
    started.getFirst().onFound();
    loop.advance(SharedSearches.KEEP_NANOS - 1);
    Retry retry = send(1, loop);
    Retry clone = send(2, loop);
    loop.advance(1);
    Retry late = send(1, loop);
    loop.advance(0);
    assertThat(retry.answers).containsExactly(true);
    assertThat(clone.answers).isEmpty();
    assertThat(late.answers).isEmpty();
    assertThat(started).hasSize(3);
  }

  @Test
  void aRecordThatIsNotFoundFailsEveryWaiterAndIsSoughtAgain() {
    List<Retry> waiters = List.of(send(1, loop), send(1, loop));
    started.getFirst().onNotFound();
    Retry next = send(1, loop);
    loop.advance(0);
    assertThat(waiters).allSatisfy(it -> assertThat(it.answers).containsExactly(false));
    assertThat(next.answers).isEmpty();
    assertThat(started).hasSize(2);
  }

  @Test
  void aSearchThatNeverEndsIsAbandonedAsNotFound() {
    Retry retry = send(1, loop);
    loop.advance(SharedSearches.KEEP_NANOS);
    assertThat(started.getFirst().isAbandoned()).isTrue();
    started.getFirst().onFound();
    loop.advance(0);
    assertThat(retry.answers).containsExactly(false);
  }

  @Test
  void resultsFillOnlyAQuarterOfThePrincipalsMemoryAndLaterRecordsAreStillSought() {
    for (int contents = 0; contents < 40_000; contents++) {
      Retry retry = send(contents, loop);
      started.get(contents).onFound();
      loop.advance(0);
      assertThat(retry.answers).containsExactly(true);
    }
    assertThat(node.memory.heldBytes()).isBetween(1L, node.memory.limitBytes() / 4);
  }

  private Retry send(long fingerprint, ManualLoop thread) {
    Retry retry = new Retry(fingerprint);
    searches.find("pay", retry, thread, started::add);
    return retry;
  }

  private static final class Retry implements Doubt {
    final long fingerprint;
    final List<Boolean> answers = new ArrayList<>();
    boolean isClosed;

    Retry(long fingerprint) {
      this.fingerprint = fingerprint;
    }

    @Override
    public MessageId id() {
      return new MessageId(7, 1, fingerprint);
    }

    @Override
    public long position() {
      return 0;
    }

    @Override
    public int recordBytes() {
      return RECORD_BYTES;
    }

    @Override
    public boolean isAbandoned() {
      return isClosed;
    }

    @Override
    public void onFound() {
      answers.add(true);
    }

    @Override
    public void onNotFound() {
      answers.add(false);
    }
  }
}
