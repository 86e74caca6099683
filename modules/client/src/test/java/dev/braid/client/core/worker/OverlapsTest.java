package dev.braid.client.core.worker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.protocol.model.Ids;
import dev.braid.protocol.model.Position;
import dev.braid.protocol.model.Range;
import dev.braid.protocol.wire.Reply;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OverlapsTest {
  private static final long LANE = Ids.of(2, 1);

  /** Narrow slices often touch or coincide, and wide ones reach the last position. */
  @ParameterizedTest
  @ValueSource(longs = {64, Position.END})
  void theIndexFindsWhatASearchOfAllWould(long end) {
    Random random = new Random(end);
    Overlaps.Index index = new Overlaps.Index();
    List<HeldSlice> held = new ArrayList<>();
    for (int grant = 1; grant < 600; grant++) {
      long start = random.nextLong(end);
      long width = Math.max(1, (end - start) >> random.nextInt(12));
      held.add(sliceOf(grant, new Range(start, start + width)));
      index.add(held.get(held.size() - 1));
      if (random.nextInt(3) == 0) {
        index.remove(held.remove(random.nextInt(held.size())));
      }
    }

    for (HeldSlice slice : held) {
      assertThat(slice.overlaps.others)
          .containsExactlyInAnyOrderElementsOf(
              held.stream()
                  .filter(it -> it != slice && it.range().overlaps(slice.range()))
                  .toList());
    }
  }

  private static HeldSlice sliceOf(long grant, Range range) {
    return new HeldSlice(
        new Reply.Assign(grant, 1, LANE, range, 0, 0, 0, List.of(), Optional.empty(), List.of(), 0),
        new HandlerLimits(1, 1, 1, 1),
        0);
  }
}
