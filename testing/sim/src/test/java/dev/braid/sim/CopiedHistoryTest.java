package dev.braid.sim;

import static dev.braid.protocol.port.Clock.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.broker.Tuning;
import dev.braid.client.ProducerOptions;
import dev.braid.knownbugs.KnownBug;
import dev.braid.protocol.model.Address;
import dev.braid.protocol.model.MessageId;
import dev.braid.protocol.model.NodeReport;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.protocol.wire.Operation;
import dev.braid.protocol.wire.Refusal;
import dev.braid.protocol.wire.Reply;
import dev.braid.protocol.wire.Result;
import dev.braid.sim.check.Sent;
import dev.braid.sim.cluster.SimCluster;
import dev.braid.sim.cluster.SimNode;
import dev.braid.sim.cluster.SimOutbox;
import dev.braid.sim.cluster.SimProducer;
import dev.braid.sim.cluster.Trap;
import dev.braid.sim.world.SimDisk;
import dev.braid.sim.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A log's other history is copied in, and producers send some of its messages again. */
class CopiedHistoryTest {
  private SimCluster cluster;
  private World world;
  private Rollback rollback;
  private List<SimNode> added;

  @BeforeEach
  void replaceNode3() {
    replaceNode3In(World.scripted());
  }

  private void replaceNode3In(World fresh) {
    world = fresh;
    cluster = SimCluster.launch(world, 3, 1, Tuning.DEFAULT);
    cluster.awaitWhole();
    cluster.admin().createTopic("orders", 3, TopicSettings.DEFAULT.withSplitting(false));
    rollback = new Rollback(cluster);
    added = Stream.generate(cluster::addNode).limit(3).toList();
    world.runFor(3 * SECOND);
    cluster.admin().call(new Operation.DrainNode(3, true), Result.Done.class);
    world.runFor(8 * SECOND);
    rollback.send("orders", rollback.ledLogs());
  }

  @Test
  void aFolderStaysSetAsideWhenItsNodeLosesItsMetadata() {
    added.forEach(it -> it.machine().kill());
    rollback.goBack();
    world.runFor(8 * SECOND);
    added.forEach(SimNode::start);
    cluster.await(
        "a folder is set aside", () -> cluster.marks().containsKey("node.replica_set_aside"));
    world.runFor(3 * SECOND);
    assertThat(cluster.marks()).doesNotContainKey("node.history_copied");
    for (SimNode node : added) {
      node.machine().kill();
      node.machine()
          .disk()
          .damage(SimDisk.Damage.FLIPPED_BIT, (_, file) -> file.equals("directory"));
      node.start();
    }
    rollback.assertThatAllIsDelivered("orders");
  }

  @Test
  void aSendThatWasInDoubtIsStoredOnce() {
    Sent sent = goBackInDoubt(cluster.producer("orders"));
    cluster.await("it is saved", sent::isSaved);
    world.runFor(8 * SECOND);
    added.forEach(SimNode::start);

    rollback.assertThatAllIsDelivered("orders");
  }

  @Test
  void soIsOneWhoseRetryWentToAChild() {
    SimProducer producer = cluster.producer("orders");
    Sent sent = goBackInDoubt(producer);
    world.network().isolate(producer.machine());
    world.runFor(8 * SECOND);
    cluster.admin().split(cluster.admin().laneOf("orders", "merchant", "order").id(), 3);
    world.network().heal();
    cluster.await("it is saved", sent::isSaved);
    added.forEach(SimNode::start);

    rollback.assertThatAllIsDelivered("orders");
  }

  @Test
  void soIsOneThatIsRetriedAfterTheCopy() {
    SimProducer producer = cluster.producer("orders");
    producer.resendFor(100 * SECOND);
    Sent sent = goBackInDoubt(producer);
    world.network().isolate(producer.machine());
    copyTheOtherHistory();
    world.network().heal();
    cluster.await("it is answered", () -> producer.pending() == 0);

    assertThat(cluster.readAll()).containsOnlyOnce(sent);
    cluster.await("the next is saved", producer.send("merchant", "next")::isSaved);
  }

  @ParameterizedTest(name = "after the copy: {0}")
  @ValueSource(booleans = {false, true})
  void soIsANamedProducersReplay(boolean afterTheCopy) {
    SimOutbox outbox = cluster.outbox("orders", "payments");
    List<Sent> rows = goBackWithRowsOf(outbox);
    if (afterTheCopy) {
      copyTheOtherHistory();
    }
    replay(outbox);
    if (!afterTheCopy) {
      copyTheOtherHistory();
    }
    world.runFor(SECOND);

    assertThat(cluster.readAll()).containsOnlyOnceElementsOf(rows);
  }

  @ParameterizedTest(name = "the copiers stall: {0}")
  @ValueSource(booleans = {false, true})
  void soIsAReplayDuringTheCopy(boolean stall) {
    SimOutbox outbox = cluster.outbox("orders", "payments");
    List<Sent> rows = goBackWithRowsOf(outbox);
    startTheOtherHistory();
    cluster.await("the copy has begun", () -> cluster.marks().containsKey("node.history_copied"));
    if (stall) {
      added.forEach(it -> it.machine().pause());
      world.after(SECOND, () -> added.forEach(it -> it.machine().resume()));
    }

    replay(outbox);
    world.runFor(15 * SECOND);

    assertThat(cluster.readAll()).containsOnlyOnceElementsOf(rows);
  }

  /** No copy is at fault: the logs of the added nodes lose nothing, and come back whole. */
  @Test
  @KnownBug(value = "copied-history-repeats", failure = "ONCE: .* is also at")
  void soIsAReplayOfWhatAForgottenLogHas() {
    int forgotten = rollback.ledLogs().getLast();
    cluster.admin().move(cluster.admin().openLanes("orders").getFirst().id(), forgotten);
    SimOutbox outbox = cluster.outbox("orders", "payments");
    List<Sent> rows = goBackWithRowsOf(outbox);

    replay(outbox);
    copyTheOtherHistory();

    assertThat(cluster.readAll()).containsOnlyOnceElementsOf(rows);
  }

  /** Nothing can prevent those repeats, so they are listed. */
  @Test
  void thoseThatAreStoredTwiceAreListed() {
    int forgotten = rollback.ledLogs().getLast();
    cluster.admin().move(cluster.admin().openLanes("orders").getFirst().id(), forgotten);
    SimOutbox outbox = cluster.outbox("orders", "payments");
    goBackWithRowsOf(outbox);
    replay(outbox);
    List<String> lines = new ArrayList<>();
    world.watch((_, line) -> lines.add(line));

    copyTheOtherHistory();

    Map<MessageId, Long> copies =
        cluster.admin().view().lanes().stream()
            .flatMap(it -> cluster.admin().read(it.id()).stream())
            .collect(Collectors.groupingBy(it -> it.id(), Collectors.counting()));
    assertThat(copies).containsValue(2L).containsValue(1L);
    String listed = String.join("", lines.stream().filter(it -> it.contains("twice")).toList());
    copies.forEach((id, count) -> assertThat(listed.contains(id.toString())).isEqualTo(count > 1));
    cluster.nodes().forEach(it -> it.machine().losePower());
    cluster.nodes().forEach(SimNode::start);
    world.runFor(15 * SECOND);
    assertThat(cluster.nodes())
        .flatMap(it -> it.broker().report().notices())
        .anyMatch(it -> it.text().contains("of topic 'orders' are stored twice"));
  }

  @Test
  void andHealthIsDegradedUntilTheyAreDismissed() {
    thoseThatAreStoredTwiceAreListed();
    cluster.admin().call(new Operation.DeleteTopic("orders"), Result.Done.class);
    restartAll();

    List<NodeReport.Notice> outlasting = noticesOfRepeats();
    assertThat(outlasting).isNotEmpty().allMatch(NodeReport.Notice::isProblem);
    dismiss(outlasting);
    assertThat(noticesOfRepeats()).isEmpty();
  }

  @Test
  void whichNoLaterSearchUndoes() {
    thoseThatAreStoredTwiceAreListed();
    assertThat(noticesOfRepeats()).allMatch(NodeReport.Notice::isProblem);

    dismiss(noticesOfRepeats());
    restartAll();

    assertThat(noticesOfRepeats()).isEmpty();
  }

  private void restartAll() {
    cluster.nodes().forEach(it -> it.machine().losePower());
    cluster.nodes().forEach(SimNode::start);
    world.runFor(15 * SECOND);
  }

  private List<NodeReport.Notice> noticesOfRepeats() {
    return cluster.nodes().stream()
        .filter(SimNode::isRunning)
        .flatMap(it -> it.broker().report().notices().stream())
        .filter(it -> it.text().contains("are stored twice"))
        .toList();
  }

  private void dismiss(List<NodeReport.Notice> notices) {
    notices.stream()
        .map(it -> Address.parse(it.text().replaceAll(".*'braid node dismiss (.*)'", "$1")))
        .distinct()
        .forEach(it -> cluster.admin().call(new Operation.DismissFolder(it), Result.Done.class));
  }

  /** Whether the pause falls between the redirect and the retry depends on the seed. */
  @ParameterizedTest(name = "seed {0}")
  @ValueSource(ints = {1, 2, 3, 4})
  void soIsARedirectedRetryThatCannotReachTheChildUntilTheCopyHasEnded(int seed) {
    replaceNode3In(World.scripted(seed));
    SimProducer producer = cluster.producer("orders");
    producer.resendFor(100 * SECOND);
    long parent = cluster.admin().laneOf("orders", "merchant", "order").id();
    Sent sent = goBackInDoubt(producer);
    world.network().isolate(producer.machine());
    world.runFor(8 * SECOND);
    cluster.admin().split(parent, 3);
    Trap redirect =
        cluster.aim().atReply(Reply.Refused.class, it -> it.refusal() instanceof Refusal.Sealed);
    redirect.then(_ -> producer.machine().pause());
    world.network().heal();
    cluster.await("it is redirected", redirect::hasSprung);

    copyTheOtherHistory();
    producer.machine().resume();
    cluster.await("it is answered", () -> producer.pending() == 0);

    assertThat(cluster.readAll()).containsOnlyOnce(sent);
  }

  private List<Sent> goBackWithRowsOf(SimOutbox outbox) {
    SimOutbox.Copy first = outbox.startCopy(ProducerOptions.DEFAULT);
    List<Sent> rows =
        IntStream.range(0, 60).mapToObj(i -> outbox.add("k" + i, "", 20_000)).toList();
    cluster.await("all is saved", () -> rows.stream().allMatch(Sent::isSaved));
    world.runFor(SECOND);
    first.machine().losePower();
    goBack();
    return rows;
  }

  private void replay(SimOutbox outbox) {
    outbox.startCopy(ProducerOptions.DEFAULT);
    cluster.await("it has replayed", outbox.add("last", "", 32)::isSaved);
  }

  private Sent goBackInDoubt(SimProducer producer) {
    Trap answers = cluster.aim().atReply(Reply.Acks.class, _ -> true).always().drop();
    Sent sent = producer.send("merchant", "order");
    world.runFor(SECOND / 2);
    goBack();
    answers.disarm();
    return sent;
  }

  private void goBack() {
    added.forEach(it -> it.machine().losePower());
    rollback.goBack();
  }

  /** Logs that have saved nothing would give way instead. */
  private void startTheOtherHistory() {
    world.runFor(8 * SECOND);
    rollback.send("orders", rollback.ledLogs());
    added.forEach(SimNode::start);
  }

  private void copyTheOtherHistory() {
    startTheOtherHistory();
    world.runFor(15 * SECOND);
    assertThat(cluster.marks()).containsKey("node.history_copied");
  }
}
