package dev.braid.sim;

import static dev.braid.protocol.port.Clock.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.broker.cluster.PeerMessage;
import dev.braid.client.ProducerOptions;
import dev.braid.log.LogMessage;
import dev.braid.log.LogSettings;
import dev.braid.protocol.codec.Format;
import dev.braid.protocol.codec.MalformedException;
import dev.braid.protocol.codec.Tag;
import dev.braid.protocol.model.Ids;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.protocol.wire.Operation;
import dev.braid.protocol.wire.Result;
import dev.braid.sim.check.Sent;
import dev.braid.sim.cluster.SimCluster;
import dev.braid.sim.cluster.SimNode;
import dev.braid.sim.cluster.SimOutbox;
import dev.braid.sim.cluster.SimProducer;
import dev.braid.sim.world.Machine;
import dev.braid.sim.world.SimDisk;
import dev.braid.sim.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Two disks go back, and a third has the only copy of later messages, which are easy to miss. */
class LaterHistoryTest {
  private static final LogSettings SMALL =
      new LogSettings(64 << 10, 32_768, 64 << 10, 100 << 20, 4 << 20, false);

  private final World world = World.scripted();
  private final List<Sent> owed = new ArrayList<>();
  private SimCluster cluster;

  enum Third {
    REPLACED,
    DOWN,
    CUT_OFF
  }

  /** After 200, the leader no longer has the entries at which the histories part. */
  @ParameterizedTest(name = "format {0}, {1}, {2} sends since")
  @CsvSource({
    "5, REPLACED, 5",
    "5, REPLACED, 200",
    "5, DOWN, 5",
    "5, DOWN, 200",
    "5, CUT_OFF, 5",
    "5, CUT_OFF, 200",
    "4, REPLACED, 5",
    "4, REPLACED, 200",
    "4, DOWN, 5",
    "4, DOWN, 200",
    "4, CUT_OFF, 5",
    "4, CUT_OFF, 200"
  })
  void theyAreCopiedThoughNoDirectoryHasChanged(int format, Third fate, int sends) {
    start(3, format);
    loseAndFindAgain(fate, sends, _ -> {});
  }

  @Test
  void andInFormat4ThoughTheLeaderIsSlowToAnswer() {
    startWithSlowComparisons();

    loseAndFindAgain(
        Third.DOWN,
        200,
        two -> {
          forgetOldEntries(two);
          send(1);
        });
  }

  @Test
  void andThoughTheDirectoryHasYetToListThatLeader() {
    startWithSlowComparisons();
    SimNode third = cluster.nodes().getLast();

    loseAndFindAgain(
        Third.DOWN,
        200,
        two -> {
          long until = world.now() + 13 * SECOND;
          cluster
              .aim()
              .atPeerFrame(
                  it ->
                      world.now() < until
                          && it.from() != third.machine()
                          && is(PeerMessage.Heartbeat.class, it.bytes()))
              .always()
              .drop();
          forgetOldEntries(two);
          world.runFor(3 * SECOND);
        });
  }

  /** Such a leader has committed nothing in its term, and needs the third for that. */
  @ParameterizedTest(name = "format {0}")
  @ValueSource(ints = {Format.FIRST_ROLLING, 5, Format.CURRENT})
  void andThoughTheLeaderDoesNotServeYet(int format) {
    start(3, format);

    loseAndFindAgain(Third.DOWN, 200, two -> withholdCommitsFor(12 * SECOND, two));
  }

  @ParameterizedTest(name = "format {0}")
  @ValueSource(ints = {Format.FIRST_ROLLING, 5, Format.CURRENT})
  void butSuchALeaderRefillsOneThatIsOnlyBehind(int format) {
    start(3, format);
    SimNode third = cluster.nodes().getLast();
    third.machine().kill();
    send(200);
    withholdCommitsFor(3_600 * SECOND, cluster.nodes().subList(0, 2));

    third.start();

    send(1);
    assertThat(cluster.readAll()).containsExactlyInAnyOrderElementsOf(owed);
    assertThat(third.broker().report().notices()).noneMatch(it -> it.text().contains("set aside"));
  }

  /** The two restart and elect leaders of lanes, whose appends only the third will get. */
  private void withholdCommitsFor(long nanos, List<SimNode> two) {
    long until = world.now() + nanos;
    Machine third = cluster.nodes().getLast().machine();
    cluster
        .aim()
        .atPeerFrame(
            it ->
                world.now() < until
                    && it.to() != third
                    && it.from() != third
                    && hasEntriesOfLanes(it.bytes()))
        .always()
        .drop();
    forgetOldEntries(two);
  }

  private static boolean hasEntriesOfLanes(byte[] frame) {
    try {
      return PeerMessage.CODEC.decode(frame) instanceof PeerMessage.OfLog it
          && it.log() != Ids.CONTROLLER_LOG
          && it.message() instanceof LogMessage.Append append
          && !append.frames().isEmpty();
    } catch (MalformedException greeting) {
      return false;
    }
  }

  private void startWithSlowComparisons() {
    start(3, Format.FIRST_ROLLING);
    int[] lost = {0};
    cluster
        .aim()
        .atPeerFrame(it -> is(PeerMessage.ReadToCompare.class, it.bytes()) && lost[0]++ < 3)
        .always()
        .drop();
  }

  /** Those would show the fork at once. */
  private void forgetOldEntries(List<SimNode> two) {
    two.forEach(it -> it.machine().kill());
    two.forEach(SimNode::start);
    world.runFor(2 * SECOND);
    two.forEach(cluster.admin()::vouch);
  }

  private static boolean is(Class<? extends PeerMessage> type, byte[] frame) {
    return frame[0] == type.getAnnotation(Tag.class).value();
  }

  private void loseAndFindAgain(Third fate, int sends, Consumer<List<SimNode>> meanwhile) {
    List<SimNode> two = List.copyOf(cluster.nodes().subList(0, 2));
    SimNode third = cluster.nodes().getLast();
    List<SimDisk.Backup> copies = two.stream().map(it -> it.machine().disk().backUp()).toList();
    send(20);
    IntStream.range(0, 20).forEach(_ -> cluster.admin().view());
    world.runFor(2 * SECOND);
    world.network().isolate(third.machine());
    if (fate != Third.CUT_OFF) {
      third.machine().kill();
    }
    two.forEach(it -> it.machine().kill());
    two.forEach(it -> it.machine().disk().restore(copies.get(it.id() - 1)));
    two.forEach(SimNode::start);
    world.runFor(2 * SECOND);
    two.forEach(cluster.admin()::vouch);
    send(sends);
    meanwhile.accept(two);
    if (fate == Third.REPLACED) {
      cluster.addNode();
      world.runFor(45 * SECOND);
    }

    world.network().heal();
    if (fate != Third.CUT_OFF) {
      third.start();
    }
    world.runFor(20 * SECOND);

    assertThat(cluster.readAll())
        .as("all that was saved")
        .containsExactlyInAnyOrderElementsOf(owed);
    assertThat(third.broker().report().notices())
        .anyMatch(it -> it.text().contains("The log has all its messages"));
    third.machine().losePower();
    third.start();
    cluster.awaitWhole();
    two.getFirst().machine().kill();
    send(1);
  }

  @ParameterizedTest(name = "format {0}")
  @ValueSource(ints = {Format.FIRST_ROLLING, 5, Format.CURRENT})
  void andThoughAReplayHasLandedOnItsOldOffsets(int format) {
    start(4, format);
    Rollback rollback = new Rollback(cluster);
    cluster.admin().call(new Operation.DrainNode(3, true), Result.Done.class);
    world.runFor(8 * SECOND);
    send(5);
    SimOutbox outbox = cluster.outbox("orders", "payments");
    List<Sent> rows = IntStream.range(0, 40).mapToObj(i -> outbox.add("k" + i, "", 32)).toList();
    SimOutbox.Copy first = outbox.startCopy(ProducerOptions.DEFAULT);
    cluster.await("all is saved", () -> rows.stream().allMatch(Sent::isSaved));
    first.machine().losePower();
    world.runFor(SECOND);
    cluster.nodes().getLast().machine().kill();
    rollback.goBack();
    send(5);
    outbox.startCopy(ProducerOptions.DEFAULT);
    world.runFor(5 * SECOND);

    cluster.nodes().getLast().start();
    world.runFor(20 * SECOND);

    owed.addAll(rows);
    assertThat(cluster.readAll()).containsExactlyInAnyOrderElementsOf(owed);
  }

  private void start(int nodes, int format) {
    cluster = SimCluster.launch(world, nodes, SMALL, format);
    cluster.awaitWhole();
    cluster.admin().createTopic("orders", 1, TopicSettings.DEFAULT.withSplitting(false));
    send(3);
    world.runFor(10 * SECOND);
  }

  private void send(int count) {
    SimProducer producer = cluster.producer("orders");
    for (int i = 0; i < count; i++) {
      owed.add(producer.send("m" + owed.size(), "", 2_000));
      cluster.await("it is saved", owed.getLast()::isSaved);
    }
    producer.crash();
  }
}
