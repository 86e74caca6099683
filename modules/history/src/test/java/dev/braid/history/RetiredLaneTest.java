package dev.braid.history;

import static dev.braid.history.LiveLanesTest.lane;
import static dev.braid.history.LiveLanesTest.view;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.braid.client.Admin;
import dev.braid.client.BraidException;
import dev.braid.protocol.model.Delivery;
import dev.braid.protocol.model.HistoryStamp;
import dev.braid.protocol.model.HistoryStamps;
import dev.braid.protocol.model.LaneExtent;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.Range;
import dev.braid.protocol.wire.Problem;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A bookmark last saw a lane open, and next finds only its child, or many leaders later. */
class RetiredLaneTest implements Receiver {
  private static final LaneInfo PARENT = lane(1, 0, Range.ALL.end(), 0);
  private static final LaneInfo CHILD = lane(2, 0, Range.ALL.end(), 1, 1L);
  private static final long STAMP = 7;
  private static final Problem RETIRED = new Problem(Problem.Code.OVERTAKEN, "no such lane");
  private static final Query KEY = new Query(Optional.of("k"), Optional.empty(), 0, Long.MAX_VALUE);

  private final List<String> missing = new ArrayList<>();
  private Bookmark bookmark = new Bookmark(Query.ALL);

  @ParameterizedTest
  @CsvSource({"0, true", "100, true", "100, false"})
  void itIsRefusedIfTheLaneIsOpenAgain(long end, boolean childKnowsEnd) {
    read(Map.of(PARENT, parent(end, STAMP)));
    read(Map.of(CHILD, childKnowsEnd ? childAfter(end) : child(Optional.empty())));

    assertRefused(Map.of(PARENT, parent(600, STAMP)));
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 100})
  void orHasGrownAndBeenSealedAgain(long end) {
    passRetirementAt(end);

    assertRefused(Map.of(PARENT, parent(600, STAMP, CHILD), CHILD, childAfter(600)));
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 100})
  void orHasGrownAndBeenRetiredAgain(long end) {
    passRetirementAt(end);

    assertRefused(Map.of(CHILD, childAfter(600)));
  }

  @Test
  void evenIfNoChildKnewItsEnd() {
    read(Map.of(PARENT, parent(100, STAMP)));
    read(Map.of(CHILD, child(Optional.empty())));

    assertRefused(Map.of(PARENT, parent(600, STAMP, CHILD), CHILD, child(Optional.empty())));
  }

  @Test
  void evenIfTheReadHasALastTimeToo() {
    bookmark = new Bookmark(new Query(Optional.empty(), Optional.empty(), 0, 1_000));
    read(Map.of(PARENT, parent(100, STAMP)));
    read(Map.of(CHILD, child(Optional.empty())));

    assertRefused(Map.of(PARENT, parent(600, STAMP)));
  }

  @Test
  void orHasBeenRetiredWithFewerMessagesThanWereRead() {
    passRetirementAt(1_100);

    assertRefused(Map.of(CHILD, childAfter(600)));
  }

  @Test
  void itGoesOnIfOnlyARetirementWithNoKnownEndWasUndone() {
    read(Map.of(PARENT, parent(100, STAMP)));
    read(Map.of(CHILD, child(Optional.empty())));

    read(Map.of(PARENT, parent(100, STAMP, CHILD), CHILD, child(Optional.empty())));
    read(Map.of(CHILD, child(Optional.empty())));
  }

  @Test
  void orHasAsManyMessagesOfAnotherHistory() {
    passRetirementAt(100);

    assertRefused(Map.of(PARENT, parent(100, STAMP + 1, CHILD), CHILD, childAfter(100)));
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 100})
  void itGoesOnIfOnlyTheRetirementWasUndone(long end) {
    passRetirementAt(end);

    read(Map.of(PARENT, parent(end, STAMP, CHILD), CHILD, childAfter(end)));
    read(Map.of(CHILD, childAfter(end)));

    assertThat(missing).isEmpty();
  }

  /** Its child was born at another time, so the lane was sealed twice. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void orHasBeenRetiredWithAsManyOfAnotherHistory(boolean childKnowsEnd) {
    passRetirementAt(100);
    var earlier = childAfter(100).earlier().filter(_ -> childKnowsEnd);

    assertRefused(
        Map.of(
            CHILD, new LaneExtent(0, 0, 0, 0, 5_000, 0, false, List.of(), 0, earlier, List.of())));
  }

  @Test
  void orHasBeenRetiredWithAnotherChild() {
    passRetirementAt(100);

    assertRefused(Map.of(lane(3, 0, Range.ALL.end(), 1, PARENT.id()), childAfter(100)));
  }

  @Test
  void orHasAsManyOfAnotherHistoryAndItsChildHasBeenRetiredToo() {
    passRetirementAt(100);
    LaneInfo grandchild = lane(3, 0, Range.ALL.end(), 2, CHILD.id());
    var same = new LaneExtent.Earlier(PARENT.id(), Range.ALL, 100, STAMP);
    var other = new LaneExtent.Earlier(PARENT.id(), Range.ALL, 100, STAMP + 1);

    assertRefused(Map.of(grandchild, child(Optional.of(List.of(other)))));
    read(Map.of(grandchild, child(Optional.of(List.of(same)))));
  }

  /** A lane that was sealed again outlasts its child, which knew only its first end. */
  @Test
  void orIsAllThatIsLeftOfItsGeneration() {
    passRetirementAt(100);
    LaneInfo grandchild = lane(3, 0, Range.ALL.end(), 2, CHILD.id());

    assertRefused(Map.of(PARENT, parent(600, STAMP, CHILD), grandchild, childAfter(100)));
    read(Map.of(PARENT, parent(100, STAMP, CHILD), grandchild, childAfter(100)));
    assertThat(missing).isEmpty();
  }

  @Test
  void itGoesOnThroughGenerationsThatCameAndWentEmpty() {
    read(Map.of(PARENT, parent(100, STAMP, CHILD), CHILD, childAfter(100)));
    read(Map.of(CHILD, childAfter(100)));
    read(Map.of(lane(3, 0, Range.ALL.end(), 2, CHILD.id()), childAfter(100)));
    read(Map.of(lane(5, 0, Range.ALL.end(), 4, 4L), childAfter(100)));

    assertThat(missing).isEmpty();
  }

  @Test
  void itHoldsNoStampAgainstMessagesThatItMissed() {
    read(Map.of(PARENT, parent(100, STAMP)));
    read(Map.of(CHILD, childAfter(200)));

    assertThat(missing).hasSize(1);
    assertThatCode(() -> bookmark.requireSameAs(new StampedOffset(1, 150, STAMP + 1, false)))
        .doesNotThrowAnyException();
  }

  @Test
  void itNamesBothOfTwoRetiredGenerations() {
    var between = new LaneExtent.Earlier(3, Range.ALL, 20);
    LaneInfo grandchild = lane(CHILD.id(), 0, Range.ALL.end(), 2, between.lane());

    read(Map.of(PARENT, parent(100, STAMP)));
    read(Map.of(grandchild, child(Optional.of(List.of(between)))));

    assertThat(missing)
        .containsExactly(
            "lane 3, offsets 0 to 19",
            "lane 1, offsets from 100, if it had any",
            "any messages of other lanes that came and went since the last read");
  }

  @Test
  void itNamesOnceAParentInWhichItStoppedShort() {
    LaneInfo grandchild = lane(3, 0, Range.ALL.end(), 2, CHILD.id());
    var between = new LaneExtent.Earlier(CHILD.id(), Range.ALL, 20);
    bookmark.bindTo(view().clusterId(), PARENT.topic());
    bookmark.given().raise(PARENT.id(), Range.ALL, 10);
    bookmark.noteRead(new StampedOffset(CHILD.id(), 0, STAMP, false));

    read(Map.of(grandchild, child(Optional.of(List.of(between)))));
    var later = new LaneExtent.Earlier(grandchild.id(), Range.ALL, 5);
    read(Map.of(lane(4, 0, Range.ALL.end(), 3, 3L), child(Optional.of(List.of(later)))));

    assertThat(missing)
        .containsOnlyOnce(
            "lane 2, offsets 0 to 19",
            "lane 1, offsets from 10, if it had any",
            "lane 3, offsets 0 to 4");
  }

  /** A merge of format 5 names what its empty parent 9 inherited, at all of that lane's range. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aKeysBookmarkIgnoresAnAncestorThatItsOwnLaneHides(boolean sawIt) {
    passTwoGenerationsOfAKey(sawIt);

    read(Map.of(lane(5, 0, Range.ALL.end(), 3, 4L, 9L), afterAMerge()));
    read(Map.of(lane(6, 0, Range.ALL.end(), 4, 5L), afterAMerge()));

    assertThat(missing).isEmpty();
  }

  /** It has not seen the merge, so the first lane may have grown in a rollback. */
  @Test
  void aGuessedEndIsNamedOnceMoreAndNeverRefused() {
    passTwoGenerationsOfAKey(true);

    read(Map.of(lane(6, 0, Range.ALL.end(), 4, 5L), afterAMerge()));
    read(Map.of(lane(6, 0, Range.ALL.end(), 4, 5L), afterAMerge()));

    assertThat(missing).containsOnlyOnce("lane 1, offsets 100 to 199");
  }

  @Test
  void aKeysBookmarkStillNamesALaneThatCameAndWentBeforeAnEmptyOne() {
    bookmark = new Bookmark(KEY);
    read(Map.of(PARENT, parent(200, STAMP)));

    read(Map.of(lane(6, 0, Range.ALL.end(), 4, 5L), afterAMerge()));

    assertThat(missing).contains("lane 4, offsets 0 to 9");
  }

  @Test
  void andIsStillRefusedAfterAGapIfAParentHasGrown() {
    passTwoGenerationsOfAKey(true);

    var grown = new LaneExtent.Earlier(3, KEY.range(), 21);
    assertRefused(Map.of(lane(4, 0, Range.ALL.end(), 2, 3L), child(Optional.of(List.of(grown)))));
  }

  /** Lane 1 ends at 200, lane 3 comes and goes, and the bookmark reaches the end of lane 4. */
  private void passTwoGenerationsOfAKey(boolean sawTheFirst) {
    bookmark = new Bookmark(KEY);
    if (sawTheFirst) {
      read(Map.of(PARENT, parent(100, STAMP)));
    }
    var earlier = Optional.of(List.of(new LaneExtent.Earlier(3, KEY.range(), 20)));
    read(
        Map.of(
            lane(4, KEY.range().start(), KEY.range().end(), 2, 3L),
            new LaneExtent(0, 10, 10, 10, 0, 0, false, List.of(), 0, earlier, List.of())));
    missing.clear();
  }

  private static LaneExtent afterAMerge() {
    return child(
        Optional.of(
            List.of(
                new LaneExtent.Earlier(4, KEY.range(), 10),
                new LaneExtent.Earlier(PARENT.id(), Range.ALL, 200))));
  }

  @Test
  void itClaimsOnlyWhatFollowsAGap() {
    var earlier = childAfter(200).earlier();
    var child = new LaneExtent(0, 0, 0, 0, 5_000, 0, false, List.of(), 0, earlier, List.of());

    read(Map.of(PARENT, parent(100, STAMP)));
    read(Map.of(CHILD, child));
    read(Map.of(CHILD, child));

    assertThat(missing).hasSize(1);
    assertThat(bookmark.droppedMillis()).isEqualTo(5_000);
    assertThatThrownBy(() -> bookmark.bindToArchive(1)).hasMessageContaining("--archive ''");
  }

  @Test
  void itHasGivenWhatAnArchiveHadOnlyIfItIsBehindInNoLane() {
    List<Offsets.Row> had = List.of(new Offsets.Row(PARENT.id(), Range.ALL, 100));
    List<Offsets.Row> more = List.of(new Offsets.Row(PARENT.id(), Range.ALL, 101));
    assertThat(bookmark.hasGiven(List.of(), _ -> true)).as("before any read").isFalse();

    read(Map.of(PARENT, parent(100, STAMP)));

    assertThat(bookmark.hasGiven(had, _ -> true)).isTrue();
    assertThat(bookmark.hasGiven(more, _ -> true)).isFalse();
    assertThat(bookmark.hasGiven(List.of(), _ -> false)).as("in a forgotten lane").isFalse();
  }

  @Test
  void itMissesNothingThatWasSavedAfterItsSpan() {
    bookmark = new Bookmark(new Query(Optional.empty(), Optional.empty(), 0, 1_000));
    var idle =
        new LaneExtent(0, 0, 0, 0, 0, 0, false, List.of(), 2_000, Optional.empty(), List.of());

    read(Map.of(PARENT, idle));
    read(Map.of(PARENT, parent(50, STAMP)));
    var between = new LaneExtent.Earlier(3, Range.ALL, 20);
    read(Map.of(lane(4, 0, Range.ALL.end(), 2, 3L), child(Optional.of(List.of(between)))));

    assertThat(missing).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {300, 3_000, 10_000})
  void itIsRefusedHoweverManyLeadersHaveFollowedARollback(int leaders) {
    read(Map.of(PARENT, parent(100, STAMP)));

    assertRefused(Map.of(PARENT, after(leaders, STAMP + 1)));
  }

  @ParameterizedTest
  @ValueSource(ints = {300, 3_000})
  void itGoesOnAfterManyLeadersOfItsOwnHistory(int leaders) {
    read(Map.of(PARENT, parent(100, STAMP)));

    read(Map.of(PARENT, after(leaders, STAMP)));
  }

  /** Each leader has added one message to the first 100, and none is wanted. */
  private static LaneExtent after(int leaders, long firstStamp) {
    List<HistoryStamp> rows = List.of(new HistoryStamp(0, firstStamp));
    long end = 100;
    for (; end < 100 + leaders; end++) {
      rows = HistoryStamps.with(rows, end, end);
    }
    return new LaneExtent(0, end, end, end, 0, 0, false, List.of(), 0, Optional.empty(), rows);
  }

  private void passRetirementAt(long end) {
    read(Map.of(PARENT, parent(end, STAMP)));
    read(Map.of(CHILD, childAfter(end)));
  }

  private void assertRefused(Map<LaneInfo, LaneExtent> lanes) {
    assertThatThrownBy(() -> read(lanes)).hasMessageContaining("has gone back");
  }

  private void read(Map<LaneInfo, LaneExtent> lanes) {
    Admin admin =
        (Admin)
            Proxy.newProxyInstance(
                Admin.class.getClassLoader(),
                new Class<?>[] {Admin.class},
                (_, method, arguments) ->
                    switch (method.getName()) {
                      case "cluster" -> view(lanes.keySet().toArray(LaneInfo[]::new));
                      case "locateTimes" ->
                          lanes.entrySet().stream()
                              .filter(it -> it.getKey().id() == (long) arguments[0])
                              .findAny()
                              .orElseThrow(() -> new BraidException(RETIRED))
                              .getValue();
                      default -> throw new AssertionError(method);
                    });
    bookmark = new Bookmark(bookmark.image());
    assertThat(LiveReader.read(new LiveLanes(admin, "pay", bookmark.query()), bookmark, this))
        .isTrue();
  }

  /** All its messages have expired. */
  private static LaneExtent parent(long end, long stamp, LaneInfo... children) {
    return new LaneExtent(
        end,
        end,
        end,
        end,
        0,
        0,
        children.length > 0,
        List.of(children),
        0,
        Optional.empty(),
        List.of(new HistoryStamp(0, stamp)));
  }

  private static LaneExtent childAfter(long end) {
    var earlier = new LaneExtent.Earlier(PARENT.id(), Range.ALL, end);
    return child(Optional.of(end == 0 ? List.of() : List.of(earlier)));
  }

  private static LaneExtent child(Optional<List<LaneExtent.Earlier>> earlier) {
    return new LaneExtent(0, 0, 0, 0, 0, 0, false, List.of(), 0, earlier, List.of());
  }

  @Override
  public void onMessage(Delivery delivery) {
    throw new AssertionError(delivery);
  }

  @Override
  public void onMissing(String which) {
    missing.add(which);
  }

  @Override
  public boolean wantsMore(double share) {
    return true;
  }
}
