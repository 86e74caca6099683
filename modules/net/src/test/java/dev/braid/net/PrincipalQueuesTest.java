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

  /** It is a relay's if its name says so. */
  private void add(String principal, String name, long millis, Runnable then) {
    queues
        .of(principal)
        .line(name.equals("relay"))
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
  void aRelayDoesNotWaitBehindItsPrincipalsOtherClientsNorTheyBehindItsRelays() {
    for (int i = 0; i < 20; i++) {
      add("one", "client", 1);
    }
    add("one", "relay", 1);
    add("one", "relay", 1);
    queues.serveFor(Long.MAX_VALUE);
    assertThat(handled).hasSize(22).startsWith("relay", "client");
  }

  @Test
  void relaysEarnTheirPrincipalNoSecondTurn() {
    add("hostile", "relay", 1);
    add("hostile", "client", 1);
    add("honest", "cheap", 0);
    queues.serveFor(Long.MAX_VALUE);
    assertThat(handled).containsExactly("relay", "cheap", "client");
  }

  @Test
  void relaysThatAreOutOfCreditHoldUpNoOtherClient() {
    queues.of("one").line(true).isOpen = () -> handled.contains("client");
    add("one", "relay", 0);
    add("one", "client", 0);
    queues.serveFor(Long.MAX_VALUE);
    assertThat(handled).containsExactly("client", "relay");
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
    byTime.nameless.line(false).add(System.nanoTime(), false);
    byTime.of("busy").line(false).add(System.nanoTime() - hour, false);
    byTime.of("busy").line(false).add(System.nanoTime(), true);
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
