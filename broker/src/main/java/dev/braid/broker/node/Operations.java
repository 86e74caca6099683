package dev.braid.broker.node;

import dev.braid.broker.cluster.Directory;
import dev.braid.broker.cluster.NodeContext;
import dev.braid.broker.controller.Controller;
import dev.braid.log.replica.Replica;
import dev.braid.protocol.model.Ids;
import dev.braid.protocol.model.Routes;
import dev.braid.protocol.wire.Operation;
import dev.braid.protocol.wire.Problem;
import dev.braid.protocol.wire.Result;
import java.util.List;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Answers an operation here, or names the node that can. */
final class Operations {
  private static final Logger LOG = LoggerFactory.getLogger(Operations.class);

  private final NodeContext node;
  private final Replicas replicas;
  private final DirectoryCopy directoryCopy;

  Operations(NodeContext node, Replicas replicas, DirectoryCopy directoryCopy) {
    this.node = node;
    this.replicas = replicas;
    this.directoryCopy = directoryCopy;
  }

  void perform(Operation operation, Consumer<Result> done) {
    Directory directory = node.directory();
    switch (operation) {
      case Operation.Inspect _ -> done.accept(new Result.Report(replicas.report()));
      case Operation.Vouch vouch -> {
        LOG.warn(
            "AUDIT: an operator vouched for the disk of node {}: {}",
            node.id(),
            vouch.reason().replaceAll("\\p{Cntrl}", " "));
        replicas.all().toList().forEach(Replica::vouch);
        done.accept(new Result.Done());
      }
      case Operation.DescribeCluster describe when !describe.fresh() && directory.version() > 0 ->
          done.accept(new Result.Cluster(directory.view()));
      case Operation.FetchMap fetch when directory.topic(fetch.topic()).isPresent() -> {
        node.marks().hit("node.map_served");
        done.accept(directory.routing().mapOf(directory.topic(fetch.topic()).orElseThrow()));
      }
      case Operation.OnLane onLane -> onLane(onLane, done);
      case Operation.OnController _, Operation.DescribeCluster _, Operation.FetchMap _ ->
          replicas
              .controller()
              .filter(Controller::isLeading)
              .ifPresentOrElse(
                  controller -> controller.perform(operation, done),
                  () -> done.accept(redirect(directoryCopy.controller(), "the controller")));
    }
  }

  private void onLane(Operation.OnLane operation, Consumer<Result> done) {
    int log = Ids.logOf(operation.lane());
    Leader leader = replicas.leaderOf(log);
    List<Routes.ToLog> routes = replicas.routeTo(log).logs();
    if (leader != null) {
      leader.perform(operation, done);
    } else if (log == Ids.CONTROLLER_LOG || (routes.isEmpty() && node.directory().version() > 0)) {
      done.accept(Result.Failed.of(Problem.Code.INVALID, "there is no lane " + operation.lane()));
    } else {
      done.accept(
          redirect(routes.isEmpty() ? Ids.NO_NODE : routes.getFirst().leader(), "log " + log));
    }
  }

  private Result redirect(int leader, String whose) {
    return node.directory()
        .node(leader)
        .filter(it -> leader != node.id())
        .<Result>map(it -> new Result.Redirect(it.info().address()))
        .orElseGet(() -> Result.Failed.of(Problem.Code.UNAVAILABLE, whose + " has no leader"));
  }
}
