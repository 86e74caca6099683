package dev.braid.broker.replica;

import dev.braid.broker.cluster.Client;
import dev.braid.broker.cluster.ClockCopy;
import dev.braid.broker.cluster.ClusterMetadata;
import dev.braid.broker.cluster.LinearizableReads;
import dev.braid.broker.cluster.LogContext;
import dev.braid.broker.cluster.NodeContext;
import dev.braid.broker.cluster.NodeFacts;
import dev.braid.broker.cluster.Outbox;
import dev.braid.broker.cluster.PeerMessage;
import dev.braid.log.Marks;
import dev.braid.protocol.codec.ClusterFormat;
import dev.braid.protocol.codec.MalformedException;
import dev.braid.protocol.model.NodeReport;
import dev.braid.protocol.wire.Request;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The two queues between a node and one {@link LogLoop}. On the node's own loop they are calls.
 *
 * <p>The node puts its incarnation and its history on a frame as it sends it. So a frame that a log
 * made before it heard of a {@linkplain #fence fence} would pass for a later one, and is dropped.
 */
final class LoopLink {
  private static final Logger LOG = LoggerFactory.getLogger(LoopLink.class);

  private final NodeContext node;
  private final LinearizableReads reads;
  private final Runnable beatSoon;
  private final IntConsumer beatTo;
  private final LogHost host;
  private final boolean isNodesOwn;

  /** Only the tasks that are posted to it may touch it, and what it has. */
  private final LogLoop loop;

  private final ClusterFormat loopsFormat;

  /** Null on the node's own loop, which reads the node's. */
  private final ClockCopy loopsClock;

  /** Null there too, since it uses the node's clients. */
  private final StandIns standIns;

  // The node's.
  private int formatToldToLoop;
  private int unheardFences;
  final Published<List<LogSummary>> summaries = new Published<>(LoopReports::summaries, List.of());
  final Published<List<NodeReport.OfReplica>> replicas =
      new Published<>(LoopReports::replicas, List.of());
  final Published<Boolean> areEmpty = new Published<>(LoopReports::areEmpty, false);
  final Published<Long> stateBytes = new Published<>(LoopReports::stateBytes, 0L);

  // The loop's.
  private int formatToldToNode;

  /** With no host, its logs run on the node's own loop, and read the node's own state. */
  LoopLink(
      NodeContext node,
      Optional<LogHost> apart,
      LogLoop.Shares shares,
      LinearizableReads reads,
      Runnable beatSoon,
      IntConsumer beatTo) {
    this.node = node;
    this.isNodesOwn = apart.isEmpty();
    this.reads = reads;
    this.beatSoon = beatSoon;
    this.beatTo = beatTo;
    this.host =
        apart.orElseGet(() -> new LogHost(node.host(), node.disk(), Runnable::run, Runnable::run));
    this.loopsClock =
        isNodesOwn
            ? null
            : new ClockCopy(host.host().loop(), era -> back(() -> node.clock().onEra(era)));
    this.standIns = isNodesOwn ? null : new StandIns(this::post, this::back);
    LogContext context = isNodesOwn ? sharedContext() : copiedContext();
    this.loopsFormat = context.format();
    this.loop = new LogLoop(context, shares, isNodesOwn);
  }

  private LogContext sharedContext() {
    return new LogContext(
        node.host(),
        node.settings(),
        node.disk(),
        node.marks(),
        node.metadata(),
        new ToNode(),
        node.clock(),
        node.buffers(),
        node.facts());
  }

  private LogContext copiedContext() {
    ClusterMetadata metadata = new ClusterMetadata();
    NodeFacts facts = new NodeFacts(node.settings().self(), metadata);
    node.metadata().copies().add(metadata, this::post);
    node.facts().copies().add(facts, this::post);
    return new LogContext(
        host.host(),
        node.settings(),
        node.disk().beside(host.disk()),
        new Marks(),
        metadata,
        new ToNode(),
        loopsClock,
        node.buffers(),
        facts);
  }

  void tell(Consumer<LogLoop> message) {
    if (isNodesOwn) {
      message.accept(loop);
    } else {
      post(() -> message.accept(loop));
    }
  }

  /**
   * The same for a frame, which a log may find to be malformed. On the node's own loop that ends
   * the frame's session. Another loop drops the frame, as the network might have.
   */
  void pass(Consumer<LogLoop> frame) {
    if (isNodesOwn) {
      frame.accept(loop);
    } else {
      post(new Passed(loop, frame));
    }
  }

  private record Passed(LogLoop to, Consumer<LogLoop> frame) implements Runnable {
    @Override
    public void run() {
      try {
        frame.accept(to);
      } catch (MalformedException e) {
        LOG.debug("dropping a malformed frame: {}", e.getMessage());
        to.node.marks().hit("node.malformed_frame_dropped");
      }
    }
  }

  /** The answer comes on the node's loop. */
  <T> void ask(Function<LogLoop, T> question, Consumer<T> answer) {
    tell(it -> onNode(answer).accept(question.apply(it)));
  }

  /** Tells the loop, and sends none of its frames until it has heard. */
  void fence(Consumer<LogLoop> message) {
    unheardFences++;
    tell(
        it -> {
          back(() -> unheardFences--);
          message.accept(it);
        });
  }

  /** For the loop to call, in place of a callback of the node's. */
  <T> Consumer<T> onNode(Consumer<T> callback) {
    return value -> back(() -> callback.accept(value));
  }

  /** The same for a reply to a peer, which a fence drops. */
  Consumer<PeerMessage> unlessFenced(Consumer<PeerMessage> send) {
    return message -> backUnlessFenced(() -> send.accept(message));
  }

  /** For the loop to answer the request in hand. */
  Client producerOnLoop(Client client) {
    return isNodesOwn ? client : standIns.ofProducer(client);
  }

  /** For the loop to keep. */
  Client workerOnLoop(Client client) {
    return isNodesOwn ? client : standIns.ofWorker(client);
  }

  void onChanged(Client client) {
    if (!isNodesOwn) {
      standIns.onChanged(client);
    }
  }

  /** The loop takes the appends for those logs. */
  void onAppends(Client client, Request.Appends appends, IntPredicate logs) {
    if (isNodesOwn) {
      loop.appends.onAppends(client, appends, logs);
    } else {
      pass(new Arriving(standIns.ofProducer(client), appends, logs));
    }
  }

  private record Arriving(Client from, Request.Appends appends, IntPredicate logs)
      implements Consumer<LogLoop> {
    @Override
    public void accept(LogLoop loop) {
      loop.appends.onAppends(from, appends, logs);
    }
  }

  /** It follows the statuses that were read before it, so a worker's silence is the node's view. */
  void tick() {
    if (!isNodesOwn) {
      standIns.tick();
      int era = node.clock().era();
      long offsetMillis = node.clock().offsetMillis();
      post(() -> loopsClock.set(era, offsetMillis));
      // These are read too seldom to stay fresh by that.
      replicas.askAgain();
      areEmpty.askAgain();
    }
    long clientWaitNanos = node.loop().clientWaitNanos();
    tell(it -> it.tick(clientWaitNanos));
  }

  /** Only on the thread that the loop runs on. */
  LogLoop direct() {
    return loop;
  }

  /** Either side may find that the cluster's format was raised. That goes ahead of what follows. */
  private void post(Runnable task) {
    int format = node.format().get();
    if (format != formatToldToLoop) {
      formatToldToLoop = format;
      host.toLogs().execute(() -> loopsFormat.raiseTo(format));
    }
    host.toLogs().execute(task);
  }

  private void back(Runnable task) {
    int format = loopsFormat.get();
    if (format != formatToldToNode) {
      formatToldToNode = format;
      host.toNode().execute(() -> node.format().raiseTo(format));
    }
    host.toNode().execute(task);
  }

  private void backUnlessFenced(Runnable send) {
    back(
        () -> {
          if (unheardFences == 0) {
            send.run();
          } else {
            node.marks().hit("node.late_frame_dropped");
          }
        });
  }

  /** The loop's last answer to one question. */
  final class Published<T> {
    private final Function<LoopReports, T> question;
    private T last;
    private boolean awaited;

    private Published(Function<LoopReports, T> question, T first) {
      this.question = question;
      this.last = first;
    }

    /** The node's own loop answers at once. Another's answer will serve the next call. */
    T latest() {
      askAgain();
      return last;
    }

    private void askAgain() {
      if (!awaited) {
        awaited = true;
        ask(
            it -> question.apply(it.reports),
            answer -> {
              awaited = false;
              last = answer;
            });
      }
    }
  }

  private final class ToNode implements Outbox {
    @Override
    public void send(int to, PeerMessage message) {
      if (isNodesOwn) {
        node.peers().send(to, message);
      } else {
        backUnlessFenced(() -> node.peers().send(to, message));
      }
    }

    @Override
    public void sendToLeader(PeerMessage.ToLeader message) {
      backUnlessFenced(() -> node.peers().sendToLeader(message));
    }

    @Override
    public void beatSoon() {
      back(beatSoon);
    }

    @Override
    public void beatTo(int peer) {
      back(() -> beatTo.accept(peer));
    }

    @Override
    public void awaitCurrentMetadata(Runnable proceed, Runnable giveUp) {
      back(() -> reads.await(() -> post(proceed), () -> post(giveUp)));
    }
  }
}
