package dev.braid.broker.lane;

import static dev.braid.broker.lane.Verdict.ALREADY_SAVED;
import static dev.braid.broker.lane.Verdict.OUT_OF_ORDER;
import static dev.braid.broker.lane.Verdict.SAVED;
import static dev.braid.broker.lane.Verdict.TOO_OLD;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.protocol.model.Ids;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class SequencesTest {
  private static final long PRODUCER = 7;
  private static final long LANE = Ids.of(1, 1);
  private static final int DIGEST = 99;

  private record Append(long producer, long sequence, long floor, long stampMillis) {}

  @Test
  void eachNumberIsSavedOnceAndInTurn() {
    Sequences sequences = new Sequences();

    assertThat(admit(sequences, 41, 40)).isEqualTo(OUT_OF_ORDER);
    assertThat(admit(sequences, 40, 40)).isEqualTo(SAVED);
    assertThat(admit(sequences, 40, 40)).isEqualTo(ALREADY_SAVED);
    assertThat(admit(sequences, 42, 40)).isEqualTo(OUT_OF_ORDER);
    assertThat(admit(sequences, 41, 40)).isEqualTo(SAVED);
    assertThat(sequences.next(PRODUCER, LANE)).isEqualTo(42);
    assertThat(sequences.next(PRODUCER + 1, LANE)).isZero();
  }

  @Test
  void aFloorVoidsTheNumbersBelowIt() {
    Sequences sequences = new Sequences();
    admit(sequences, 0, 0);

    assertThat(admit(sequences, 5, 5)).isEqualTo(SAVED);
    assertThat(admit(sequences, 1, 1)).as("a straggler").isNotEqualTo(SAVED);
  }

  @Test
  void aForgottenProducerIsRefusedOldStampsButMayStartAfresh() {
    Sequences sequences = new Sequences();
    sequences.admit(PRODUCER, LANE, 0, 0, 0, 0, 100, 100, 0);
    sequences.forgetBefore(101);

    assertThat(sequences.admit(PRODUCER, LANE, 0, 0, 0, 0, 100, 200, 101)).isEqualTo(TOO_OLD);
    assertThat(sequences.admit(PRODUCER, LANE, 9, 9, 0, 0, 101, 200, 101)).isEqualTo(SAVED);
  }

  @Test
  void aStragglerWithALaterStampDoesNotOpenTheWayForASecondCopy() {
    Sequences sequences = new Sequences();
    sequences.admit(PRODUCER, LANE, 1, 1, 0, 0, 100, 100, 0);
    sequences.forgetBefore(101);
    sequences.admit(PRODUCER, LANE, 0, 0, 0, 0, 150, 200, 101);

    assertThat(sequences.admit(PRODUCER, LANE, 1, 1, 0, 0, 100, 200, 101)).isEqualTo(TOO_OLD);
  }

  @Test
  void aProducerWhoseClockIsAheadIsRememberedUntilItsStampHasPassed() {
    Sequences sequences = new Sequences();
    sequences.admit(PRODUCER, LANE, 0, 0, 0, 0, 5_000, 100, 0);
    sequences.forgetBefore(5_000);

    assertThat(sequences.admit(PRODUCER, LANE, 0, 0, 0, 0, 5_000, 6_000, 5_000))
        .isEqualTo(ALREADY_SAVED);
  }

  /**
   * Appends are lost, repeated, reordered and wrongly stamped, while the lane forgets and restarts.
   */
  @Property(tries = 300)
  void nothingIsSavedTwiceOrWithoutWhatItWasSentBehind(@ForAll long seed) {
    Random random = new Random(seed);
    Sequences sequences = new Sequences();
    List<Append> sent = new ArrayList<>();
    Set<List<Long>> saved = new HashSet<>();
    long[] next = new long[3];
    long[] floor = new long[3];
    long forgotten = 0;
    for (long now = 1_000; now < 2_000; now++) {
      int producer = random.nextInt(next.length);
      floor[producer] = random.nextInt(4) == 0 ? next[producer] : floor[producer];
      sent.add(
          new Append(producer, next[producer]++, floor[producer], now + random.nextInt(-9, 9)));
      for (int attempts = random.nextInt(4); attempts > 0; attempts--) {
        int reach = random.nextInt(4) == 0 ? sent.size() : Math.min(4, sent.size());
        Append it = sent.get(sent.size() - 1 - random.nextInt(reach));
        if (sequences.admit(
                it.producer, LANE, it.sequence, it.floor, 0, 0, it.stampMillis, now, forgotten)
            == SAVED) {
          assertThat(saved.add(List.of(it.producer, it.sequence))).as("the first copy").isTrue();
          assertThat(
                  it.sequence == it.floor || saved.contains(List.of(it.producer, it.sequence - 1)))
              .as("no gap")
              .isTrue();
        }
      }
      if (random.nextInt(10) == 0) {
        forgotten = Math.max(forgotten, now - random.nextInt(10));
        sequences.forgetBefore(forgotten);
        sequences = restarted(sequences);
      }
    }
    assertThat(saved).hasSizeGreaterThan(50);
  }

  @Test
  void aJumpInTimeForgetsNoRowEarly() {
    for (long jump = (1 << 24) - 2; jump <= (1 << 24) + 2; jump++) {
      Sequences sequences = new Sequences();
      sequences.admit(PRODUCER, LANE, 0, 0, 0, 0, 100, 100, 0);
      sequences.admit(PRODUCER, Ids.of(2, 1), 1, 1, 0, 0, 100 + jump, 100 + jump, 0);
      sequences.forgetBefore(100);
      assertThat(sequences.next(PRODUCER, LANE)).isOne();
      sequences.forgetBefore(101 + jump);
      assertThat(sequences.bytes()).isZero();
    }
  }

  /** With enough producers and lanes that rows move, and the tables grow and shrink. */
  @Property(tries = 100)
  void itRemembersWhatAMapWould(@ForAll long seed) {
    record Key(long producer, long lane) {}
    record Row(long next, long lastMillis) {}
    Random random = new Random(seed);
    long[] producers = random.longs(1 + random.nextInt(300)).toArray();
    producers[0] = 0;
    long[] lanes =
        random.longs(1 + random.nextInt(20), 1, 1L << 36).map(it -> Ids.of(it, 1)).toArray();
    Sequences sequences = new Sequences();
    Map<Key, Row> rows = new HashMap<>();
    Row unknown = new Row(0, 0);
    for (long now = 1_000; now < 3_000; now++) {
      Key sender =
          new Key(producers[random.nextInt(producers.length)], lanes[random.nextInt(lanes.length)]);
      long next = rows.getOrDefault(sender, unknown).next;
      assertThat(
              sequences.admit(
                  sender.producer, sender.lane, next, 0, 0, (int) next + 1, now, now, 0))
          .isEqualTo(SAVED);
      rows.put(sender, new Row(next + 1, now));
      if (random.nextInt(100) == 0) {
        sequences = restarted(sequences);
      } else if (random.nextInt(100) == 0) {
        long before = now + 1 - random.nextInt(1 << random.nextInt(10));
        sequences.forgetBefore(before);
        rows.values().removeIf(row -> row.lastMillis < before);
        assertThat(sequences.bytes())
            .isEqualTo(
                20L * rows.size()
                    + 64 * rows.keySet().stream().map(Key::producer).distinct().count());
      }
    }
    for (long producer : producers) {
      for (long lane : lanes) {
        assertThat(sequences.next(producer, lane))
            .isEqualTo(rows.getOrDefault(new Key(producer, lane), unknown).next);
        assertThat(sequences.digest(producer, lane)).isEqualTo(sequences.next(producer, lane));
      }
    }
  }

  @Test
  void aFrozenCopyKeepsItsRowsWhateverFollows() {
    Sequences sequences = new Sequences();
    admit(sequences, 0, 0);
    sequences.admit(PRODUCER + 1, LANE, 0, 0, 0, 0, 1, 1, 0);
    Sequences.Encoded first = sequences.freeze().encode();
    Sequences.Frozen older = sequences.freeze();
    admit(sequences, 1, 0);
    Sequences.Encoded second = sequences.freeze().encode();
    Sequences.Frozen newer = sequences.freeze();
    sequences.admit(PRODUCER, LANE, 2, 2, 2, 0, 1, 1, 0);
    assertThat(sequences.next(PRODUCER, LANE)).isEqualTo(3);
    sequences.forgetBefore(2);

    assertThat(sequences.bytes()).isZero();
    assertThat(older.encode()).usingRecursiveComparison().isEqualTo(first);
    assertThat(newer.encode()).usingRecursiveComparison().isEqualTo(second).isNotEqualTo(first);
  }

  @Test
  void aConfirmationDropsTheRowsBelowItAndRefusesTheirCopies() {
    Sequences sequences = new Sequences();
    for (int i = 0; i < 100; i++) {
      assertThat(admitConfirming(sequences, i, i, 1)).isEqualTo(SAVED);
    }

    for (Sequences it : List.of(sequences, restarted(sequences))) {
      assertThat(it.bytes()).isEqualTo(64 + ProducerRows.ROW_BYTES);
      for (int i = 0; i < 100; i++) {
        assertThat(admitConfirming(it, i, i, 1)).isEqualTo(ALREADY_SAVED);
        assertThat(it.digest(PRODUCER, laneOf(i))).isEqualTo(i == 99 ? DIGEST : 0);
      }
    }
  }

  @Test
  void aFloorOutlivesTheCopyingOfItsRows() {
    Sequences sequences = new Sequences();
    admitConfirming(sequences, 0, 0, 1);
    admitConfirming(sequences, 1, 1, 1);
    var _ = sequences.freeze();
    admitConfirming(sequences, 2, 0, 1);

    assertThat(admitConfirming(sequences, 0, 0, 1)).isEqualTo(ALREADY_SAVED);
  }

  @Test
  void aRowThatIsStillAwaitedStays() {
    Sequences sequences = new Sequences();
    admitConfirming(sequences, 0, 0, 1);
    admitConfirming(sequences, 1, 1, 1);
    admitConfirming(sequences, 2, 1, 1);

    assertThat(sequences.digest(PRODUCER, laneOf(0))).isZero();
    assertThat(sequences.digest(PRODUCER, laneOf(1))).isEqualTo(DIGEST);
  }

  @Test
  void aFloorLastsAsLongAsTheLatestRowThatItDropped() {
    Sequences sequences = new Sequences();
    admitConfirming(sequences, 0, 0, 5_000);
    admitConfirming(sequences, 1, 1, 100);
    sequences.forgetBefore(5_000);
    sequences = restarted(sequences);

    assertThat(admitConfirming(sequences, 0, 0, 5_000)).isEqualTo(ALREADY_SAVED);
    sequences.forgetBefore(5_001);
    assertThat(sequences.bytes()).isZero();
  }

  @Test
  void aRowUnderAnIdCountsUntilTheFloorOfItsKeyPassesIt() {
    long key = RowKeys.of("secret");
    Sequences sequences = new Sequences();
    sequences.admit(PRODUCER, LANE, 4, 4, 0, DIGEST, 1, 1, 0);
    sequences.admit(key, laneOf(7), 7, 7, 4, DIGEST, 1, 1, 0);
    assertThat(restarted(sequences).isUnderId(PRODUCER, key, LANE)).isTrue();

    sequences.admit(key, laneOf(8), 8, 8, 5, DIGEST, 1, 1, 0);
    assertThat(sequences.isUnderId(PRODUCER, key, LANE)).isFalse();
    assertThat(sequences.next(key, LANE)).isEqualTo(5);
  }

  @Test
  void aFloorAloneMakesNoRoomForARow() {
    Sequences sequences = new Sequences();
    admitConfirming(sequences, 1, 1, 1);
    long bytes = sequences.bytes();

    assertThat(sequences.spareRows(PRODUCER, 1, 0)).isZero();
    assertThat(sequences.spareRows(PRODUCER, 2, 0)).isOne();
    admitConfirming(sequences, 2, 2, 1);
    assertThat(sequences.bytes()).isEqualTo(bytes);
  }

  /** Each number has a lane of its own. */
  private static Verdict admitConfirming(
      Sequences sequences, long sequence, long confirmed, long stampMillis) {
    return sequences.admit(
        PRODUCER, laneOf(sequence), sequence, sequence, confirmed, DIGEST, stampMillis, 1, 0);
  }

  private static long laneOf(long sequence) {
    return Ids.of(sequence + 1, 1);
  }

  private static Sequences restarted(Sequences sequences) {
    Sequences restored = new Sequences();
    Sequences.Encoded checkpoint = sequences.freeze().encode();
    restored.restore(checkpoint.rows(), checkpoint.floors());
    return restored;
  }

  private static Verdict admit(Sequences sequences, long sequence, long floor) {
    return sequences.admit(PRODUCER, LANE, sequence, floor, 0, 0, 1, 1, 0);
  }
}
