package dev.braid.sim.cases;

import static dev.braid.protocol.port.Clock.MILLISECOND;
import static dev.braid.protocol.port.Clock.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.NavigableSet;
import java.util.stream.Collectors;

/** How long each of some messages took. Answers are in milliseconds. */
record Delays(List<Delay> all) {
  record Delay(long sentAt, long nanos) {}

  Delays {
    assertThat(all).as("the messages to judge").isNotEmpty();
  }

  Delays since(long nanos) {
    return new Delays(all.stream().filter(delay -> delay.sentAt >= nanos).toList());
  }

  /** With only the part of each wait that came after a time. */
  Delays beyond(long time) {
    return new Delays(
        all.stream()
            .map(it -> new Delay(it.sentAt, it.nanos - Math.clamp(time - it.sentAt, 0, it.nanos)))
            .toList());
  }

  Delays lastSecond() {
    return since(all.getLast().sentAt - SECOND);
  }

  double longest() {
    return percentile(1);
  }

  /** The most of these moments that fell within one wait. */
  int mostOf(NavigableSet<Long> moments) {
    return all.stream()
        .mapToInt(it -> moments.subSet(it.sentAt, it.sentAt + it.nanos).size())
        .max()
        .orElseThrow();
  }

  double p99() {
    return percentile(0.99);
  }

  double worstSecondP99() {
    return all.stream().collect(Collectors.groupingBy(it -> it.sentAt / SECOND)).values().stream()
        .mapToDouble(second -> new Delays(second).p99())
        .max()
        .orElseThrow();
  }

  private double percentile(double share) {
    long[] sorted = all.stream().mapToLong(Delay::nanos).sorted().toArray();
    return (double) sorted[(int) Math.ceil(share * sorted.length) - 1] / MILLISECOND;
  }
}
