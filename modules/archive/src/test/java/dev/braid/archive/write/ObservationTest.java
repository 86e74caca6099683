package dev.braid.archive.write;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.archive.format.Identity;
import dev.braid.archive.format.TopicState;
import dev.braid.client.Admin;
import dev.braid.history.Offsets;
import dev.braid.protocol.model.ClusterView;
import dev.braid.protocol.model.DeadLetterPolicy;
import dev.braid.protocol.model.GroupInfo;
import dev.braid.protocol.model.GroupSettings;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.NodeReport;
import dev.braid.protocol.model.Range;
import dev.braid.protocol.model.TopicInfo;
import dev.braid.protocol.model.TopicRole;
import dev.braid.protocol.model.TopicSettings;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ObservationTest {
  private static final TopicInfo TOPIC = new TopicInfo(1, "pay", 1, TopicSettings.DEFAULT, 0);
  private static final long LANE = 7;
  private static final long HEIR = 8;
  private static final GroupInfo LEDGER =
      new GroupInfo(2, TOPIC.id(), "ledger", GroupSettings.DEFAULT)
          .withDeadLetters(new DeadLetterPolicy(9, 3));

  private final Offsets archived = Offsets.of(List.of(new Offsets.Row(LANE, Range.ALL, 10)));
  private TopicState state =
      new TopicState(0, 1, TOPIC.settings(), List.of(), List.of(), List.of(), List.of());

  @Test
  void aLaneThatTheMetadataHasYetToListHasNotExpired() {
    observe(1, 1);
    observe(2, 2);
    assertThat(state.expired()).isEmpty();
  }

  @Test
  void anOlderCopyOfTheMetadataRetiresNothing() {
    observe(1, 5, LANE);
    observe(2, 4);
    assertThat(state.expired()).isEmpty();
  }

  @Test
  void aLaneThatTheControllerHadOnlyLostIsNotRetiredForGood() {
    observe(1, 1, LANE);
    observe(2, 2);
    observe(3, 3, LANE);
    assertThat(state.expired()).isEmpty();
  }

  @Test
  void aRetiredLaneHasExpiredAndIsForgottenMuchLater() {
    observe(1, 1, LANE);
    observe(2, 2);
    observe(100_000, 2);
    assertThat(Offsets.of(state.expired()).at(LANE, 0)).isEqualTo(Offsets.FINISHED);
    assertThat(archived.lanes()).containsExactly(LANE);
    observe(200_000, 2);
    assertThat(List.of(archived.rows(), state.expired(), state.unlisted())).allMatch(List::isEmpty);
  }

  @Test
  void aLaneIsNotPassedUntilItsHeirsHaveShownWhatIsParked() {
    observe(TOPIC, List.of(LEDGER), List.of(LANE), report(LANE, false, 0));
    observe(TOPIC, List.of(LEDGER), List.of(LANE, HEIR), report(LANE, true, 10));
    assertThat(state.expired()).isEmpty();
    observe(TOPIC, List.of(LEDGER), List.of(HEIR));
    assertThat(List.of(state.expired(), state.groups().getFirst().handled()))
        .allMatch(List::isEmpty);

    observe(TOPIC, List.of(LEDGER), List.of(HEIR), report(HEIR, false, 0));
    assertThat(Offsets.of(state.expired()).at(LANE, 0)).isEqualTo(Offsets.FINISHED);
  }

  @Test
  void aDeadLetterTopicThatIsHiddenHasNoName() {
    observe(TOPIC, List.of(LEDGER), List.of(LANE), report(LANE, false, 0));
    assertThat(state.groups().getFirst().deadLetters()).contains(new TopicState.DeadLetters("", 3));
  }

  @Test
  void aFencedTopicKeepsTheGroupsThatASwitchDeletesAndWhatTheyWereOwed() {
    observe(TOPIC, List.of(LEDGER), List.of(LANE), report(LANE, false, 4));
    observe(
        TOPIC.withName(TopicRole.FENCED.nameOf("pay", 1)),
        List.of(),
        List.of(LANE),
        report(LANE, false, 10));
    assertThat(state.groups()).extracting(TopicState.Group::name).containsExactly("ledger");
    assertThat(Offsets.of(state.expired()).at(LANE, 0)).isEqualTo(4);
  }

  @Test
  void aSeedThatIsBehindDoesNotDecideWhichGroupsThereAre() {
    Function<List<GroupInfo>, ClusterView> with =
        it ->
            new ClusterView(
                1, it.size(), List.of(), List.of(), List.of(TOPIC), it, List.of(), List.of());
    var ahead =
        new NodeReport(
            2, 1, 1, 0, 0, 0, List.of(), List.of(), List.of(), List.of(), List.of(), List.of(),
            null);
    InvocationHandler nodes =
        (_, method, arguments) ->
            method.getName().equals("inspect")
                ? List.of(ahead)
                : with.apply(arguments == null ? List.of() : List.of(LEDGER));
    Class<?>[] types = {Admin.class};
    var admin = (Admin) Proxy.newProxyInstance(Admin.class.getClassLoader(), types, nodes);

    Observation taken = Observation.take(admin, new Identity(1, 1, TOPIC.id())).orElseThrow();
    assertThat(taken.update(state, archived, 1).groups()).hasSize(1);
  }

  @Test
  void aReleasedSubKeyStaysParkedWhileItsSliceIsBehindWhatWasArchived() {
    parkPosition5();
    observe(TOPIC, List.of(LEDGER), List.of(LANE), report(LANE, false, 3));
    observe(TOPIC, List.of(LEDGER), List.of(LANE), report(LANE, false, 9));
    assertThat(state.groups().getFirst().parked()).containsExactly(5L);
    observe(TOPIC, List.of(LEDGER), List.of(LANE), report(LANE, false, 10));
    assertThat(state.groups().getFirst().parked()).isEmpty();
  }

  @Test
  void anOvertakenGroupHidesNoParkedSubKey() {
    var lane = new NodeReport.OfLane(HEIR, TOPIC.id(), false, 0, 0, 0, 0, 0, List.of(), List.of());
    observe(TOPIC, List.of(LEDGER), List.of(LANE), report(LANE, false, 0));
    observe(TOPIC, List.of(LEDGER.withHold(1_000, true)), List.of(HEIR), lane);
    assertThat(state.listed()).containsExactly(HEIR);
    assertThat(Offsets.of(state.expired()).at(LANE, 0)).isEqualTo(Offsets.FINISHED);
  }

  private void parkPosition5() {
    observe(TOPIC, List.of(LEDGER), List.of(LANE), report(LANE, false, 10));
    TopicState.Group was = state.groups().getFirst();
    var parking =
        new TopicState.Group(
            was.id(),
            was.name(),
            true,
            false,
            LEDGER.hold(),
            was.deadLetters(),
            was.handled(),
            List.of(5L));
    state =
        new TopicState(
            1, 1, TOPIC.settings(), state.listed(), List.of(), List.of(), List.of(parking));
  }

  @Test
  void aLaneThatHasAlreadyDeletedAGroupUnparksNothing() {
    parkPosition5();
    observe(
        TOPIC,
        List.of(LEDGER),
        List.of(LANE),
        new NodeReport.OfLane(LANE, TOPIC.id(), false, 0, 10, 0, 0, 0, List.of(), List.of()));
    assertThat(state.groups().getFirst().parked()).containsExactly(5L);
    observe(TOPIC, List.of(LEDGER), List.of(LANE), report(LANE, false, 10));
    assertThat(state.groups().getFirst().parked()).as("after a release").isEmpty();
  }

  /** Of ten messages, so many have been passed and dropped. */
  private static NodeReport.OfLane report(long lane, boolean sealed, long passed) {
    var slices = List.of(new NodeReport.OfSlice(Range.ALL, passed, 0));
    var cursor =
        new NodeReport.OfCursor(LEDGER.id(), 0, 0, List.of(), slices, List.of(), List.of());
    return new NodeReport.OfLane(
        lane, TOPIC.id(), sealed, passed, 10, 0, 0, 0, List.of(), List.of(cursor));
  }

  private void observe(
      TopicInfo topic, List<GroupInfo> groups, List<Long> listed, NodeReport.OfLane... reports) {
    List<LaneInfo> lanes =
        listed.stream()
            .map(it -> new LaneInfo(it, TOPIC.id(), Range.ALL, 0, List.of(), null))
            .toList();
    var view =
        new ClusterView(1, 1, List.of(), List.of(), List.of(topic), groups, lanes, List.of());
    state = new Observation(0, view, topic, List.of(reports)).update(state, archived, 1);
  }

  private void observe(long manifest, long version, long... listed) {
    List<LaneInfo> lanes =
        LongStream.of(listed)
            .mapToObj(it -> new LaneInfo(it, TOPIC.id(), Range.ALL, 0, List.of(), null))
            .toList();
    var view =
        new ClusterView(
            1, version, List.of(), List.of(), List.of(TOPIC), List.of(), lanes, List.of());
    state = new Observation(0, view, TOPIC, List.of()).update(state, archived, manifest);
  }
}
