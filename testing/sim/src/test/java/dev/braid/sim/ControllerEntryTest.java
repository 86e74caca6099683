package dev.braid.sim;

import static dev.braid.protocol.port.Clock.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.broker.cluster.Change;
import dev.braid.broker.cluster.NodeUse;
import dev.braid.broker.cluster.PeerMessage;
import dev.braid.broker.cluster.PeerMessage.Heartbeat;
import dev.braid.log.Arbitration;
import dev.braid.log.Epochs;
import dev.braid.log.store.Entry;
import dev.braid.protocol.codec.Codec;
import dev.braid.protocol.codec.Format;
import dev.braid.protocol.codec.MalformedException;
import dev.braid.protocol.model.Ids;
import dev.braid.protocol.model.ReplicaId;
import dev.braid.protocol.port.Connection;
import dev.braid.sim.cluster.SimCluster;
import dev.braid.sim.cluster.SimNode;
import dev.braid.sim.world.SimNetwork.Frame;
import dev.braid.sim.world.World;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** More news reaches the controller at once than an entry of its log can hold. */
class ControllerEntryTest {
  private static final int PIECES = 6;

  /** These are of no voter, so the directory keeps none. */
  private static final List<Epochs.Latest> PADDING =
      Collections.nCopies(200_000, new Epochs.Latest(new ReplicaId(99, 1L << 40), 1L << 60));

  private final SimCluster cluster = SimCluster.start(3);
  private final World world = cluster.world();
  private final SimNode controller = cluster.leaderOf(Ids.CONTROLLER_LOG);
  private final List<Frame> overheard = new ArrayList<>();

  @Test
  void whatDoesNotFitIsTakenWhenItComesAgain() {
    cluster.aim().atPeerFrame(_ -> true).always().then(overheard::add);
    cluster.nodes().forEach(node -> world.network().reset(node.machine(), controller.machine()));
    world.runFor(10 * SECOND);
    List<Change> news = paddedEpochs();
    assertThat(news.stream().mapToInt(it -> Codec.of(Change.class).encode(it).length).sum())
        .isGreaterThan(Entry.MAX_BODY_BYTES);
    long before = version();

    tellTheController(news);
    assertThat(version() - before).isBetween(1L, PIECES - 1L);

    for (int i = 1; i < PIECES; i++) {
      tellTheController(news);
    }
    assertThat(version() - before).isEqualTo(PIECES);

    cluster.nodes().forEach(node -> node.machine().losePower());
    cluster.nodes().forEach(SimNode::start);
    cluster.awaitWhole();
    assertThat(version() - before).isGreaterThanOrEqualTo(PIECES);
  }

  /** The true epochs of some voters, each of which is news until it has been committed. */
  private List<Change> paddedEpochs() {
    Map<List<Integer>, Change> news = new LinkedHashMap<>();
    for (Frame frame : overheard) {
      if (messageIn(frame).orElse(null) instanceof PeerMessage.OfLog it
          && it.log() != Ids.CONTROLLER_LOG) {
        int node = cluster.nodeOn(frame.from()).id();
        List<Epochs.Latest> epochs = new ArrayList<>(PADDING);
        epochs.add(new Epochs.Latest(new ReplicaId(node, it.fromGeneration()), it.epoch()));
        news.put(
            List.of(it.log(), node),
            new Change.Arbitrated(it.log(), new Arbitration.EpochsSeen(epochs)));
        if (news.size() == PIECES) {
          break;
        }
      }
    }
    return List.copyOf(news.values());
  }

  /** Repeats a node's greeting and its last heartbeat, with this news. */
  private void tellTheController(List<Change> news) {
    Frame last =
        overheard.reversed().stream()
            .filter(it -> it.to() == controller.machine())
            .filter(it -> messageIn(it).orElse(null) instanceof Heartbeat)
            .findFirst()
            .orElseThrow();
    Heartbeat real = (Heartbeat) messageIn(last).orElseThrow();
    Connection line = new Unanswered();
    overheard.stream()
        .filter(it -> it.connection() == last.connection() && it.from() == last.from())
        .limit(2)
        .toList()
        .forEach(it -> controller.broker().onFrame(line, it.bytes()));
    Heartbeat large =
        new Heartbeat(
            real.node(),
            real.incarnation(),
            real.point(),
            real.savedVersion(),
            real.answered(),
            news,
            real.stalled(),
            real.led(),
            real.loads(),
            real.adopted(),
            real.controllerEpochs(),
            Format.CURRENT,
            new NodeUse(0, Long.MAX_VALUE, List.of(), Optional.empty()),
            false);
    controller.broker().onFrame(line, PeerMessage.CODEC.encode(large));
    controller.broker().onClosed(line);
    world.runFor(2 * SECOND);
  }

  private long version() {
    return cluster.admin().view().version();
  }

  private static Optional<PeerMessage> messageIn(Frame frame) {
    try {
      return Optional.of(PeerMessage.CODEC.decode(frame.bytes()));
    } catch (MalformedException aGreeting) {
      return Optional.empty();
    }
  }

  private static final class Unanswered implements Connection {
    @Override
    public void send(byte[] frame) {}

    @Override
    public boolean isWritable() {
      return true;
    }

    @Override
    public void expedite() {}

    @Override
    public void close() {}
  }
}
