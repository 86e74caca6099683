package dev.braid.history;

import static dev.braid.history.LiveLanesTest.lane;
import static dev.braid.history.LiveLanesTest.view;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.protocol.codec.ByteWriter;
import dev.braid.protocol.model.HistoryStamp;
import dev.braid.protocol.model.Ids;
import dev.braid.protocol.model.LaneExtent;
import dev.braid.protocol.model.Message;
import dev.braid.protocol.model.Page;
import dev.braid.protocol.model.Range;
import dev.braid.protocol.model.Records;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** One lane has ten messages, and that at offset N has the time 1,000 + N. */
class CopiesTest {
  private static final long LANE = Ids.of(1, 1);
  private static final long NOW = 5_000;

  @Test
  void inFormat4AnyMessageMayBeACopyAndNoSpanIsClaimed() {
    long began = System.currentTimeMillis();
    LiveLanes lanes = lanes(0, 0, 0);
    Bookmark bookmark = new Bookmark(Query.ALL);
    bookmark.noteUncopied(lanes);

    assertThat(lanes.copies().copiedMillis()).isEqualTo(1_009);
    assertThat(new Bookmark(bookmark.image()).unclaimedMillis()).isGreaterThanOrEqualTo(began);
    assertThat(bookmark.droppedMillis()).as("which an archive compares").isZero();
  }

  @Test
  void inFormat5TheFirstStampShowsWhenThatEnded() {
    Copies copies = lanes(0, NOW, 0, new HistoryStamp(6, 7)).copies();

    assertThat(copies.copiedMillis()).isEqualTo(1_005);
    assertThat(copies.undatedMillis()).isEqualTo(1_006);
    assertThat(lanes(0, NOW, 0).copies().undatedMillis()).as("with none").isEqualTo(1_009);
  }

  @Test
  void theLogsOwnDateGoesFirst() {
    Copies copies = lanes(0, NOW, 2_000).copies();

    assertThat(List.of(copies.copiedMillis(), copies.uncopiedMillis(), copies.undatedMillis()))
        .containsOnly(2_000L);
  }

  @Test
  void stampedMessagesAreClaimed() {
    for (int first : new int[] {0, 6}) {
      Copies copies = lanes(first, NOW, 0, new HistoryStamp(first, 7)).copies();

      assertThat(List.of(copies.copiedMillis(), copies.uncopiedMillis(), copies.undatedMillis()))
          .containsOnly(0L);
    }
  }

  /** Otherwise an archive would take the bookmark to have begun after what has since expired. */
  @Test
  void aLaterDateExcusesNoExpiry() {
    Bookmark bookmark = new Bookmark(Query.ALL);
    LiveLanes lanes = lanes(0, NOW, 2_000);
    bookmark.bindTo(lanes.clusterId(), lanes.topic().id());
    bookmark.noteUncopied(lanes);

    assertThat(bookmark.unclaimedMillis()).isEqualTo(2_000);
    assertThat(bookmark.droppedMillis()).isZero();
  }

  private static LiveLanes lanes(long start, long now, long dated, HistoryStamp... stamps) {
    var extent =
        new LaneExtent(
            start, start, 10, 10, 0, 0, false, List.of(), now, Optional.empty(), List.of(stamps));
    return new LiveLanes(
        LiveLanesTest.admin(
            (_, method, arguments) ->
                switch (method.getName()) {
                  case "cluster" -> view(lane(LANE, 0, Range.ALL.end(), 0));
                  case "locateTimes" -> extent;
                  case "dateCopies" -> dated;
                  case "searchLane" -> pageAt((long) arguments[2]);
                  default -> throw new AssertionError(method);
                }),
        "pay",
        Query.ALL);
  }

  private static Page pageAt(long offset) {
    byte[] record = Records.encode(1, offset, 0, Message.of("k", "", new byte[0]));
    byte[] item = new ByteWriter().varint(offset).varint(1_000 + offset).bytes(record).finish();
    return new Page(LANE, offset, offset + 1, item);
  }
}
