package dev.braid.broker.node;

import dev.braid.api.ErrorCode;
import dev.braid.broker.cluster.ClusterMetadata;
import dev.braid.broker.cluster.Founding;
import dev.braid.broker.cluster.NodeContext;
import dev.braid.broker.controller.CommandOutcomes;
import dev.braid.broker.controller.Controller;
import dev.braid.log.replica.Replica;
import dev.braid.protocol.Limits;
import dev.braid.protocol.model.Ids;
import dev.braid.protocol.model.Resource;
import dev.braid.protocol.model.Routes;
import dev.braid.protocol.model.TopicInfo;
import dev.braid.protocol.wire.Operation;
import dev.braid.protocol.wire.Problem;
import dev.braid.protocol.wire.Result;
import dev.braid.protocol.wire.Ticket;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Answers an operation here, or names the node that can. */
final class Operations {
  private static final Logger LOG = LoggerFactory.getLogger(Operations.class);

  private final NodeContext node;
  private final Replicas replicas;
  private final MetadataCache metadataCache;
  private final LinearizableReads reads;

  /** The outcomes of commands to this node. Their tickets are valid only in this process. */
  private final CommandOutcomes commandOutcomes = new CommandOutcomes();

  private final long processId;

  Operations(
      NodeContext node, Replicas replicas, MetadataCache metadataCache, LinearizableReads reads) {
    this.node = node;
    this.replicas = replicas;
    this.metadataCache = metadataCache;
    this.reads = reads;
    this.processId = node.host().random().nextLong();
  }

  void perform(Operation operation, Optional<Ticket> ticket, PendingCall call) {
    ClusterMetadata metadata = node.metadata();
    switch (operation) {
      case Operation.WhoAmI _ -> call.answer(new Result.Principal(call.memory().principal()));
      case Operation.Inspect _ -> call.answerWith(() -> new Result.Report(replicas.report()));
      case Operation.Vouch vouch -> call.answer(executeOnce(ticket, () -> vouch(vouch)));
      case Operation.DescribeCluster describe when !describe.fresh() && metadata.version() > 0 ->
          call.answerWith(() -> new Result.Cluster(metadata.view()));
      case Operation.FoundCluster _ when node.founding().isListening(node.nanos()) ->
          call.answer(
              Result.Failed.of(
                  ErrorCode.UNAVAILABLE, "this node is still looking for an existing cluster"));
      case Operation.FoundCluster found ->
          call.answer(executeOnce(ticket, () -> found(found.nodes())));
      case Operation.FetchMap fetch ->
          reads.await(
              () -> call.answerWith(() -> mapOf(fetch.topic())),
              () -> call.answer(redirectToController()));
      case Operation.OnLane onLane -> onLane(onLane, call);
      case Operation.OnController _, Operation.DescribeCluster _ ->
          replicas
              .controller()
              .filter(Controller::isLeading)
              .ifPresentOrElse(
                  controller -> controller.perform(operation, ticket, call.memory(), call::answer),
                  () -> call.answer(redirectToController()));
    }
  }

  private Result executeOnce(Optional<Ticket> ticket, Supplier<Result> command) {
    if (ticket.isEmpty()) {
      return commandOutcomes.issue(processId, 0, node.host().random());
    }
    Result result = commandOutcomes.answerTo(ticket.get(), processId, 0).orElse(null);
    if (result == null) {
      result = command.get();
      commandOutcomes.add(CommandOutcomes.Receipt.of(ticket.get(), result));
    }
    return result;
  }

  private Result vouch(Operation.Vouch vouch) {
    LOG.warn(
        "AUDIT: an operator vouched for the disk of node {}: {}",
        node.id(),
        vouch.reason().replaceAll("\\p{Cntrl}", " "));
    replicas.all().toList().forEach(Replica::vouch);
    return new Result.Done();
  }

  private Result found(int nodes) {
    int seeds = node.settings().seeds().size();
    boolean holdsLanes = replicas.all().anyMatch(it -> it.report().log() != Ids.CONTROLLER_LOG);
    if (node.metadata().version() > 0 || holdsLanes || node.founding().hasSeenCluster()) {
      return Result.Failed.of(
          ErrorCode.ALREADY_EXISTS, "node " + node.id() + " already knows of a cluster");
    } else if (nodes < 1 || nodes >= Ids.LOGS) {
      return Result.Failed.of(ErrorCode.INVALID, "a cluster cannot start with " + nodes + " nodes");
    } else if (seeds < Math.min(nodes, Founding.FOUNDERS)
        || nodes < Math.min(seeds, Founding.FOUNDERS)) {
      return Result.Failed.of(
          ErrorCode.INVALID,
          "node "
              + node.id()
              + " has "
              + seeds
              + " seeds, which does not fit a cluster of "
              + nodes);
    }
    LOG.warn("AUDIT: an operator told node {} to found a cluster of {} nodes", node.id(), nodes);
    node.founding().begin(nodes);
    return new Result.Done();
  }

  private Result mapOf(String name) {
    Optional<TopicInfo> topic = node.metadata().topic(name);
    if (topic.isEmpty()) {
      return Result.Failed.of(ErrorCode.UNKNOWN_TOPIC, "there is no topic " + name);
    }
    node.counters().hit("node.map_served");
    return node.metadata().routing().mapOf(topic.get());
  }

  private Result redirectToController() {
    return redirect(metadataCache.controller(), "the controller");
  }

  private void onLane(Operation.OnLane operation, PendingCall call) {
    Consumer<Result> done = call::answer;
    int log = Ids.logOf(operation.lane());
    Leader leader = replicas.leaderOf(log);
    List<Routes.ToLog> routes = replicas.routeTo(log).logs();
    if (leader != null) {
      admitSeal(operation, call.memory().principal())
          .ifPresentOrElse(
              problem -> call.answer(new Result.Failed(problem)),
              () -> leader.perform(operation, done));
    } else if (log == Ids.CONTROLLER_LOG || (routes.isEmpty() && node.metadata().version() > 0)) {
      done.accept(Result.Failed.of(ErrorCode.INVALID, "there is no lane " + operation.lane()));
    } else {
      done.accept(
          redirect(routes.isEmpty() ? Ids.NO_NODE : routes.getFirst().leader(), "log " + log));
    }
  }

  /** A seal adds lanes to every node's metadata, where they stay until retention retires them. */
  private Optional<Problem> admitSeal(Operation.OnLane operation, String principal) {
    int children =
        switch (operation) {
          case Operation.SplitLane split -> Math.clamp(split.ways(), 1, Limits.MERGE_LANES);
          case Operation.MoveLane _, Operation.MergeLanes _ -> 1;
          default -> 0;
        };
    if (children == 0) {
      return Optional.empty();
    }
    Optional<Problem> tooFast = node.quotas().checkChanging(principal);
    if (tooFast.isPresent()) {
      return tooFast;
    }
    node.quotas().onChange(principal, children);
    ClusterMetadata metadata = node.metadata();
    return metadata
        .lineage()
        .lane(operation.lane())
        .flatMap(lane -> metadata.topic(lane.topic()))
        .flatMap(it -> node.quotas().checkOwning(metadata, it.owner(), Resource.LANES, children));
  }

  private Result redirect(int leader, String whose) {
    return node.metadata()
        .node(leader)
        .filter(it -> leader != node.id())
        .<Result>map(it -> new Result.Redirect(leader, it.info().address()))
        .orElseGet(() -> Result.Failed.of(ErrorCode.UNAVAILABLE, whose + " has no leader"));
  }
}
