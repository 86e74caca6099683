package dev.braid.net;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.protocol.port.MemoryAccount;
import dev.braid.protocol.port.MemoryBudget;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** These assert the order of service, which a slow machine does not change. */
class PrincipalQueuesTest {
  private final NettyLoop loop = new NettyLoop("test", Throwable::printStackTrace);
  private final PrincipalQueues queues = new PrincipalQueues(loop);
  private final MemoryBudget memory = new MemoryBudget(MemoryBudget.DEFAULT_BYTES);
  private final List<String> handled = new ArrayList<>();

  @AfterEach
  void stop() {
    loop.stop();
  }

  private void add(String principal, String name, long millis) {
    queues
        .of(memory.account(principal))
        .add(
            new PrincipalQueues.Event() {
              @Override
              public void run() {
                long until = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(millis);
                while (System.nanoTime() < until) {
                  Thread.onSpinWait();
                }
                handled.add(name);
              }

              @Override
              public int bytes() {
                return 1;
              }
            });
  }

  @Test
  void aCheapRequestWaitsForOneCostlyOneOfAnotherPrincipalAndNotForItsQueue() {
    for (int i = 0; i < 20; i++) {
      add("hostile", "costly", 2);
    }
    add("honest", "cheap", 0);
    queues.serveFor(Long.MAX_VALUE);
    assertThat(handled).hasSize(21).startsWith("costly", "cheap");
  }

  @Test
  void aPrincipalWithNoMemoryWaitsAloneAndOnlyUntilItHasSome() {
    MemoryAccount full = memory.account("full");
    long bytes = full.limitBytes() + 10;
    full.charge(bytes);
    add("full", "waits", 0);
    add("other", "goes", 0);
    assertThat(queues.serveFor(Long.MAX_VALUE)).isFalse();
    assertThat(handled).containsExactly("goes");

    full.release(bytes);
    queues.serveFor(Long.MAX_VALUE);
    assertThat(handled).containsExactly("goes", "waits");
  }

  @Test
  void onePrincipalsRequestsKeepTheirOrderAcrossTurns() {
    List<String> names = List.of("a", "b", "c", "d");
    names.forEach(name -> add("only", name, 1));
    queues.serveFor(Long.MAX_VALUE);
    assertThat(handled).isEqualTo(names);
    assertThat(queues.isEmpty()).isTrue();
  }
}
