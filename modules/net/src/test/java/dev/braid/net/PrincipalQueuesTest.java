package dev.braid.net;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** These assert the order of service, which a slow machine does not change. */
class PrincipalQueuesTest {
  private final PrincipalQueues<Runnable> queues = new PrincipalQueues<>(Runnable::run);
  private final List<String> handled = new ArrayList<>();

  private void add(String principal, String name, long millis) {
    add(principal, name, millis, () -> {});
  }

  private void add(String principal, String name, long millis, Runnable then) {
    queues
        .of(principal)
        .add(
            () -> {
              long until = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(millis);
              while (System.nanoTime() < until) {
                Thread.onSpinWait();
              }
              handled.add(name);
              then.run();
            },
            false);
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
  void anEventThatAddsOthersEarnsNoSecondTurn() {
    add("hostile", "first", 1, () -> List.of("a", "b").forEach(name -> add("hostile", name, 1)));
    List.of("x", "y").forEach(name -> add("honest", name, 1));
    queues.serveFor(Long.MAX_VALUE);
    assertThat(handled).startsWith("first", "x").hasSize(5);
  }

  @Test
  void aSocketThatKeepsItsPlaceHidesNoneThatHasWaitedLonger() {
    PrincipalQueues<Long> byTime = new PrincipalQueues<>(queuedAt -> {});
    long hour = TimeUnit.HOURS.toNanos(1);
    byTime.nameless.add(System.nanoTime(), false);
    byTime.of("busy").add(System.nanoTime() - hour, false);
    byTime.of("busy").add(System.nanoTime(), true);
    assertThat(byTime.longestWaitNanos(queuedAt -> queuedAt)).isGreaterThanOrEqualTo(hour);

    byTime.serveFor(Long.MAX_VALUE);
    assertThat(byTime.longestWaitNanos(queuedAt -> queuedAt)).isZero();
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
