package dev.braid.broker.replica;

import dev.braid.broker.cluster.LogContext;
import dev.braid.broker.cluster.Tenant;
import dev.braid.protocol.model.Ids;
import dev.braid.protocol.model.Routes;
import dev.braid.protocol.wire.Operation;
import dev.braid.protocol.wire.Problem;
import dev.braid.protocol.wire.Result;
import dev.braid.protocol.wire.Ticket;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/** Passes an operation on a lane to its log's leader, or names the node that leads. */
final class LaneCalls {
  private final LogContext node;
  private final HostedLogs logs;
  private final LaneTickets tickets;

  LaneCalls(LogContext node, HostedLogs logs, long issuer) {
    this.node = node;
    this.logs = logs;
    this.tickets = new LaneTickets(issuer);
  }

  void perform(
      Operation.OnLane operation,
      Optional<Ticket> ticket,
      Tenant tenant,
      String unknownOutcome,
      Consumer<Result> done) {
    int log = Ids.logOf(operation.lane());
    Leader leader = logs.leaderOf(log);
    if (leader == null) {
      done.accept(redirect(log, operation.lane()));
    } else if (operation instanceof Operation.LaneCommand command) {
      Consumer<Result> keep = outcome -> tickets.onEnded(command, ticket.orElseThrow(), outcome);
      tickets
          .answerTo(command, ticket, leader.topicOf(command.lane()), leader.term(), node.nanos())
          .ifPresentOrElse(
              done,
              () ->
                  leader.perform(
                      command,
                      tenant,
                      leader.commands.begin(unknownOutcome).andThen(keep).andThen(done)));
    } else {
      leader.perform(operation, tenant, done);
    }
  }

  private Result redirect(int log, long lane) {
    List<Routes.ToLog> routes = logs.routeTo(log).logs();
    if (log == Ids.CONTROLLER_LOG || (routes.isEmpty() && node.metadata().version() > 0)) {
      return Result.Failed.of(Problem.Code.INVALID, "there is no lane " + lane);
    }
    int leader = routes.isEmpty() ? Ids.NO_NODE : routes.getFirst().leader();
    return node.metadata().routing().redirect(node.id(), leader, "log " + log);
  }
}
