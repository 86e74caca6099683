package dev.braid.archive.write;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.braid.protocol.codec.ByteWriter;
import dev.braid.protocol.model.HistoryStamp;
import dev.braid.protocol.model.Message;
import dev.braid.protocol.model.MessageId;
import dev.braid.protocol.model.Page;
import dev.braid.protocol.model.Range;
import dev.braid.protocol.model.Records;
import dev.braid.protocol.model.SlicePages;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RollbackTest {
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void aKeeperPassesNoFalseRepeatThoughTheLastIsTrue(long seed) {
    ModelTopic topic = new ModelTopic(seed);
    topic.run(100);
    topic.copyAnotherHistory();

    assertThatThrownBy(topic::keep).hasMessageContaining("the cluster has gone back");
  }

  @ParameterizedTest(name = "stamped: {0}")
  @ValueSource(booleans = {false, true})
  void aPauseCostsACallOnlyWithoutStamps(boolean stamped) {
    Tails tails = new Tails();
    tails.follow(List.of(oneEachMinute(0, stamped)));

    Tails.Run next = tails.follow(List.of(oneEachMinute(1, stamped))).getFirst();

    assertThat(next.beforePauses()).hasSize(stamped ? 0 : 1);
    assertThat(next.resumed()).isEqualTo(!stamped);
  }

  private static SlicePages oneEachMinute(long offset, boolean stamped) {
    byte[] record = Records.encode(new MessageId(1, offset), Message.of("shop", "", new byte[1]));
    byte[] items = new ByteWriter().varint(0).varint(offset * 60_000).bytes(record).finish();
    List<HistoryStamp> history = stamped ? List.of(new HistoryStamp(0, 7)) : List.of();
    Page page = new Page(1, offset, offset + 1, items, history);
    return new SlicePages(1, 1, Range.ALL, offset, offset + 1, List.of(page));
  }
}
