package dev.braid.broker.lead;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.broker.lane.AppendResult;
import dev.braid.protocol.wire.Request;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class FairQueueTest {
  private static final int PER_ROUND = 100;

  private final FairQueue queue = new FairQueue(PER_ROUND * Item.BYTES);
  private long sequence;

  private record Item(String principal, Request.Append append) implements Proposals.Pending {
    static final int BYTES = 1_000;

    @Override
    public int bytes() {
      return BYTES;
    }

    @Override
    public boolean isOfHeaviestKey() {
      return false;
    }

    @Override
    public void onVerdict(AppendResult result) {}

    @Override
    public void onLost(boolean mayBeWritten) {}
  }

  @Test
  void aPrincipalGainsNothingByHavingManyLanes() {
    for (int lane = 0; lane < 50; lane++) {
      add("many", lane, 100);
    }
    add("one", 50, 1_000);

    assertThat(take(1_000).stream().filter(it -> it.principal().equals("one")).count())
        .isBetween(450L, 550L);
  }

  @Test
  void aQuietLaneWaitsOneRoundHoweverManyAreBacklogged() {
    for (int lane = 0; lane < 20; lane++) {
      add("shop", lane, 1_000);
    }
    take(1_234);
    add("shop", 99, 1);

    assertThat(take(PER_ROUND + 20)).anyMatch(it -> it.append().lane() == 99);
  }

  @Test
  void aLanesAppendsStayInOrder() {
    for (int i = 0; i < 300; i++) {
      add("shop", i % 3, 2);
    }

    assertThat(take(600).stream().map(Proposals.Pending::append).filter(it -> it.lane() == 1))
        .extracting(Request.Append::sequence)
        .hasSize(200)
        .isSorted();
    assertThat(queue.isEmpty()).isTrue();
  }

  private void add(String principal, long lane, int count) {
    for (int i = 0; i < count; i++) {
      var append = new Request.Append(1, lane, sequence++, 0, 0, 0, 0, false, new byte[0]);
      queue.add(new Item(principal, append));
    }
  }

  private List<Proposals.Pending> take(int count) {
    return Stream.generate(queue::remove).limit(count).toList();
  }
}
