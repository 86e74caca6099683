package dev.braid.broker.lane;

import static dev.braid.protocol.wire.Numbering.MAX_MEMORY_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.Message;
import dev.braid.protocol.model.Range;
import dev.braid.protocol.model.Records;
import dev.braid.protocol.model.StandbyWrite;
import dev.braid.protocol.wire.Numbering;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The simulator takes minutes to live through a week, so this drives one log's names alone. */
class SilentNamesTest {
  private static final int OWNER = 7;
  private static final LaneInfo LANE =
      new LaneInfo(10_001, 1, Range.ALL, 0, List.of(), new LaneInfo.Origin(Range.ALL, 1, 0, 0));

  private NamedProducers names = new NamedProducers();
  private long nowMillis;

  @Test
  void aSilentNameLeavesItsPrincipalsLimitAndStillStoresNothingTwice() {
    for (int number = 0; number < 3; number++) {
      assertThat(send(number, MAX_MEMORY_MILLIS, 5)).isEqualTo(Verdict.SAVED);
      pass(MAX_MEMORY_MILLIS - 1);
      assertThat(names.table().bytesOf(OWNER)).isEqualTo(names.table().bytes()).isPositive();
      assertThat(names.table().spareBytes()).isZero();

      pass(50 * MAX_MEMORY_MILLIS);
      assertThat(names.table().bytesOf(OWNER)).isZero();
      assertThat(names.table().spareBytes()).isEqualTo(names.table().bytes());
      assertThat(send(number, MAX_MEMORY_MILLIS, 5)).isEqualTo(Verdict.ALREADY_SAVED);
    }
  }

  @Test
  void aTrimDropsOnlySilentNames() {
    send(0, MAX_MEMORY_MILLIS, 5);
    SpareNames.trim(names.table(), 0, (_, _) -> {});
    assertThat(names.table().bytes()).isPositive();
    pass(MAX_MEMORY_MILLIS);
    SpareNames.trim(names.table(), 0, (_, _) -> {});
    assertThat(names.table().bytes()).isZero();
  }

  @Test
  void aDroppedNameLeavesALapseForGoodWhichGoesWithEveryRange() {
    send(0, MAX_MEMORY_MILLIS, 5);
    pass(MAX_MEMORY_MILLIS);
    assertThat(names.table().hasLapse(LANE.topic())).isFalse();
    for (int i = 0; i < 2; i++) {
      SpareNames.trim(names.table(), 0, (_, _) -> {});
      pass(50 * MAX_MEMORY_MILLIS);
    }

    var child = new WatermarkTable();
    var page = names.table().export(LANE.topic(), Range.ALL.part(2, 7), 0, 10, nowMillis);
    child.merge(LANE.topic(), child.newsIn(page, _ -> true), 0);
    assertThat(child.hasLapse(LANE.topic())).isTrue();
    assertThat(child.bytes()).isZero();
    assertThat(StandbyLanes.ofNamedProducers(page, false)).isEmpty();
  }

  @ParameterizedTest(name = "it was spare before the switch: {0}")
  @ValueSource(booleans = {false, true})
  void aSwitchCarriesANameWhichThenLasts(boolean isSpare) {
    send(0, MAX_MEMORY_MILLIS, 5);
    pass(isSpare ? MAX_MEMORY_MILLIS : 0);
    switchToASiteIn(5);
    pass(50 * MAX_MEMORY_MILLIS);

    assertThat(names.table().spareBytes()).isEqualTo(names.table().bytes());
    assertThat(send(0, MAX_MEMORY_MILLIS, 5)).isEqualTo(Verdict.ALREADY_SAVED);
  }

  @ParameterizedTest(name = "it was spare before the switch: {0}")
  @ValueSource(booleans = {false, true})
  void aSiteInFormatFourKeepsNoNameForGood(boolean isSpare) {
    send(0, MAX_MEMORY_MILLIS, 5);
    pass(isSpare ? MAX_MEMORY_MILLIS : 0);
    switchToASiteIn(4);
    assertThat(names.table().bytes() == 0).isEqualTo(isSpare);
    pass(MAX_MEMORY_MILLIS);
    assertThat(names.table().bytes()).isZero();
  }

  private void switchToASiteIn(int format) {
    var page = names.table().export(LANE.topic(), Range.ALL, 0, 10, nowMillis);
    var sent = new StandbyWrite.Numbers(LANE.id(), StandbyLanes.ofNamedProducers(page, false));
    var kept = (StandbyWrite.Numbers) StandbyLanes.keptIn(format, sent);
    names = new NamedProducers();
    names.table().merge(LANE.topic(), kept.rows(), nowMillis);
  }

  @Test
  void aGatewaysSessionIsDropped() {
    send(0, 20_000, 5);
    pass(20_000);
    assertThat(names.table().bytes()).isZero();
  }

  @Test
  void inFormatFourANameIsDroppedAsByTheLastRelease() {
    send(0, MAX_MEMORY_MILLIS, 4);
    pass(MAX_MEMORY_MILLIS);
    assertThat(names.table().bytes()).isZero();
  }

  private Verdict send(long number, long memoryMillis, int format) {
    byte[] record = Records.encodeNumbered(99, number, Message.of("shop", "order", new byte[1]));
    var append = new Batch.Numbered(LANE.id(), OWNER, number, Numbering.NONE, memoryMillis);
    return names.admit(LANE, append, record, 0, record.length, nowMillis, format);
  }

  /** It ends with a restart from a checkpoint. */
  private void pass(long millis) {
    nowMillis += millis;
    names.table().expire(nowMillis, _ -> false);
    NamedProducers.Image image = names.image();
    names = new NamedProducers();
    names.restore(image);
  }
}
