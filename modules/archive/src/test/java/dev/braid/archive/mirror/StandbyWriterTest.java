package dev.braid.archive.mirror;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.protocol.codec.ByteWriter;
import dev.braid.protocol.model.HistoryStamp;
import dev.braid.protocol.model.HistoryStamps;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.Message;
import dev.braid.protocol.model.Page;
import dev.braid.protocol.model.Range;
import dev.braid.protocol.model.Records;
import dev.braid.protocol.model.SlicePages;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StandbyWriterTest {
  private static final long END = 9_000;

  @ParameterizedTest(name = "one offset in {0} is the slice's")
  @ValueSource(ints = {1, 7, 500})
  void aBatchOfManyLeadersGoesInCopiesThatEachHaveOnlyTheirOwnStamps(int step) {
    List<HistoryStamp> rows =
        LongStream.range(0, END / 3).mapToObj(i -> new HistoryStamp(3 * i, i + 1)).toList();
    List<Long> offsets = LongStream.range(0, END).filter(it -> it % step == 0).boxed().toList();
    var items = new ByteWriter();
    Message message = Message.of("shop", "order", new byte[0]);
    offsets.forEach(it -> items.varint(it).varint(0).bytes(Records.encodeNumbered(1, it, message)));
    var page = new Page(1, 0, END, items.finish(), rows);
    var lane = new LaneInfo(2, 1, Range.ALL, 0, List.of(), new LaneInfo.Origin(Range.ALL, 1, 0, 0));
    var part = new SlicePages(1, 1, Range.ALL, 0, END, List.of(page));

    long next = 0;
    List<Long> copied = new ArrayList<>();
    for (var copy : StandbyWriter.divide(part, "pay", new TreeMap<>(Map.of(0L, lane)))) {
      assertThat(copy.from()).isEqualTo(next);
      assertThat(copy.offsets()).allMatch(it -> it >= copy.from() && it < copy.to());
      assertThat(copy.history())
          .hasSizeLessThanOrEqualTo(32)
          .isEqualTo(HistoryStamps.around(rows, copy.from(), copy.to()));
      copied.addAll(copy.offsets());
      next = copy.to();
    }

    assertThat(next).isEqualTo(END);
    assertThat(copied).isEqualTo(offsets);
  }
}
