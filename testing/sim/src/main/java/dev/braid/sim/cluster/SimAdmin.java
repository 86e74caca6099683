package dev.braid.sim.cluster;

import static dev.braid.protocol.port.Clock.SECOND;

import dev.braid.client.core.Call;
import dev.braid.client.core.Contact;
import dev.braid.protocol.model.Address;
import dev.braid.protocol.model.ClusterView;
import dev.braid.protocol.model.Delivery;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.Page;
import dev.braid.protocol.model.Position;
import dev.braid.protocol.model.Range;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.protocol.port.Host;
import dev.braid.protocol.wire.Operation;
import dev.braid.protocol.wire.Result;
import dev.braid.sim.check.Promise;
import dev.braid.sim.world.Machine;
import dev.braid.sim.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** An operator. But for {@link #start}, each method runs the world until it has its answer. */
public final class SimAdmin {
  private static final long TIMEOUT_NANOS = 20 * SECOND;

  private final World world;
  private final Machine machine;
  private final Host host;
  private final List<Address> seeds;

  SimAdmin(World world, Machine machine, List<Address> seeds) {
    this.world = world;
    this.machine = machine;
    this.host = machine.boot();
    this.seeds = seeds;
  }

  public Machine machine() {
    return machine;
  }

  /** Returns at once, so that a fault can strike while the operation is under way. */
  public void start(Operation operation, Consumer<Result> done) {
    host.loop()
        .execute(() -> Call.start(host, new Contact(seeds, ""), operation, TIMEOUT_NANOS, done));
  }

  /** Swears that a node's disk is not an old copy. Returns at once. */
  public void vouch(SimNode node) {
    startOn(node, new Operation.Vouch(0, 0, "a test"), _ -> {});
  }

  /** Asks only that node. Returns at once. */
  public void startOn(SimNode node, Operation operation, Consumer<Result> done) {
    Contact only = new Contact(List.of(node.machine().address()), "");
    host.loop().execute(() -> Call.start(host, only, operation, SECOND, done));
  }

  public Result call(Operation operation) {
    List<Result> answers = new ArrayList<>();
    start(operation, answers::add);
    world.runUntil(() -> !answers.isEmpty(), 2 * TIMEOUT_NANOS);
    Promise.RECOVERS.require(answers.size() == 1, () -> operation + " got " + answers);
    return answers.getFirst();
  }

  /** Fails the run unless the answer is of this type. */
  public <T extends Result> T call(Operation operation, Class<T> expected) {
    Result result = call(operation);
    Promise.RECOVERS.require(expected.isInstance(result), () -> operation + " got " + result);
    return expected.cast(result);
  }

  public void createTopic(String topic, int lanes, TopicSettings settings) {
    call(new Operation.CreateTopic(topic, lanes, settings), Result.Done.class);
  }

  /** From the controller, which hears of a seal shortly after it is made. */
  public ClusterView view() {
    return call(new Operation.DescribeCluster(true), Result.Cluster.class).view();
  }

  /** In range order. */
  public List<LaneInfo> openLanes(String topic) {
    ClusterView view = view();
    return view.openLanes(view.topic(topic).orElseThrow().id());
  }

  public LaneInfo laneOf(String topic, String key, String subKey) {
    long position = Position.of(key, subKey);
    return openLanes(topic).stream()
        .filter(lane -> lane.range().contains(position))
        .findFirst()
        .orElseThrow();
  }

  /** Returns the children, once the controller knows of them. */
  public List<LaneInfo> split(long lane, int ways) {
    call(new Operation.SplitLane(lane, ways), Result.Done.class);
    return childrenOf(lane);
  }

  public LaneInfo move(long lane, int log) {
    call(new Operation.MoveLane(lane, log), Result.Moved.class);
    return childrenOf(lane).getFirst();
  }

  /** Moves adjacent lanes, given in range order, into the first one's log, and merges them. */
  public LaneInfo merge(List<LaneInfo> lanes) {
    LaneInfo first = lanes.getFirst();
    List<Long> others =
        lanes.stream()
            .skip(1)
            .map(lane -> lane.log() == first.log() ? lane : move(lane.id(), first.log()))
            .map(LaneInfo::id)
            .toList();
    call(new Operation.MergeLanes(first.id(), others), Result.Done.class);
    return childrenOf(first.id()).getFirst();
  }

  public List<LaneInfo> childrenOf(long lane) {
    long deadline = world.now() + TIMEOUT_NANOS;
    while (true) {
      List<LaneInfo> children =
          view().seals().stream()
              .filter(seal -> seal.parents().contains(lane))
              .flatMap(seal -> seal.children().stream())
              .toList();
      if (!children.isEmpty()) {
        return children;
      }
      Promise.RECOVERS.require(world.now() < deadline, () -> "lane " + lane + " has no children");
      world.runFor(SECOND / 100);
    }
  }

  /** All that a lane still holds, or as much as was read before it was retired. */
  public List<Delivery> read(long lane) {
    List<Delivery> deliveries = new ArrayList<>();
    long offset = 0;
    while (call(new Operation.ReadLane(lane, Range.ALL, offset))
            instanceof Result.Messages(Page page)
        && page.to() > page.from()) {
      deliveries.addAll(page.deliveries());
      offset = page.to();
    }
    return deliveries;
  }
}
