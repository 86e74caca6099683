package dev.braid.client.core;

import dev.braid.api.Address;
import dev.braid.api.ErrorCode;
import dev.braid.protocol.model.Ids;
import dev.braid.protocol.port.Clock;
import dev.braid.protocol.port.Host;
import dev.braid.protocol.wire.Operation;
import dev.braid.protocol.wire.Problem;
import dev.braid.protocol.wire.Reply;
import dev.braid.protocol.wire.Request;
import dev.braid.protocol.wire.Result;
import dev.braid.protocol.wire.Ticket;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * One operation, tried on one node after another until it is answered or its time is up. A command
 * first gets a {@link Ticket}, which makes its retries idempotent. If it is redirected again to a
 * node that did not answer, it tunnels there through the node that redirected it.
 */
public final class Call implements Link.Listener {
  private static final long ATTEMPT_NANOS = 2 * Clock.SECOND;
  private static final long PAUSE_NANOS = 50 * Clock.MILLISECOND;
  private static final int REDIRECTS_WITHOUT_PAUSE = 2;

  /** A client believes that it is denied once this many nodes have said so. */
  public static final int REFUSALS_TO_BELIEVE = 3;

  private final Host host;
  private final Bootstrap bootstrap;
  private final Operation operation;
  private final long deadline;
  private final Consumer<Result> done;
  private Link link;
  private Address asked;

  /** Known only after a redirect. */
  private int askedNode = Ids.NO_NODE;

  /** The node that last welcomed it. */
  private int welcomedBy = Ids.NO_NODE;

  /** The node that the last redirect named, if it did not answer. */
  private int unreachable = Ids.NO_NODE;

  private int nextSeed;
  private int redirects;
  private int refusals;
  private boolean inDoubt;
  private Optional<Ticket> ticket = Optional.empty();

  /** The last reason given, which a last attempt cut short by the deadline must not hide. */
  private String refusal = "";

  private Call(
      Host host,
      Bootstrap bootstrap,
      Operation operation,
      long timeoutNanos,
      Consumer<Result> done) {
    this.host = host;
    this.bootstrap = bootstrap;
    this.operation = operation;
    this.deadline = host.loop().nanos() + timeoutNanos;
    this.done = done;
    this.nextSeed = host.random().nextInt(bootstrap.seeds().size());
  }

  /** Calls back once, with the answer or with {@link Result.Failed}. */
  public static void start(
      Host host,
      Bootstrap bootstrap,
      Operation operation,
      long timeoutNanos,
      Consumer<Result> done) {
    new Call(host, bootstrap, operation, timeoutNanos, done).askNextSeed();
  }

  private void askNextSeed() {
    ask(Ids.NO_NODE, bootstrap.seeds().get(nextSeed++ % bootstrap.seeds().size()));
  }

  private void ask(int node, Address address) {
    boolean tunnel = node != Ids.NO_NODE && node == unreachable;
    Link attempt =
        new Link(host, bootstrap, 0, tunnel ? node : Ids.NO_NODE, tunnel ? asked : address, this);
    if (tunnel) {
      attempt.tunnelThrough(welcomedBy);
    }
    link = attempt;
    asked = address;
    askedNode = node;
    attempt.send(new Request.Call(1, operation, ticket));
    host.loop()
        .schedule(
            Math.min(ATTEMPT_NANOS, Math.max(0, deadline - host.loop().nanos())), attempt::abandon);
  }

  @Override
  public void onReply(Link from, Reply reply) {
    if (reply instanceof Reply.Welcome welcome) {
      welcomedBy = welcome.node();
    } else if (reply instanceof Reply.Goodbye goodbye) {
      onResult(new Result.Failed(goodbye.problem()));
    } else if (reply instanceof Reply.Answer answer) {
      onResult(answer.result());
    }
  }

  private void onResult(Result result) {
    if (result instanceof Result.Issued issued) {
      ticket = Optional.of(issued.ticket());
      link.send(new Request.Call(1, operation, ticket));
      return;
    }
    link.close();
    if (result instanceof Result.Redirect redirect) {
      if (redirects++ < REDIRECTS_WITHOUT_PAUSE) {
        ask(redirect.node(), redirect.address());
      } else {
        retry("no node knows who should answer");
      }
    } else if (!(result instanceof Result.Failed failed)) {
      done.accept(result);
    } else if (mayBeOneNodesFault(failed.problem()) && ++refusals < REFUSALS_TO_BELIEVE) {
      refusal = failed.problem().message();
      retry(refusal);
    } else if (failed.problem().code() == ErrorCode.UNAVAILABLE) {
      inDoubt |= mayHaveEffect() && !failed.problem().message().startsWith(Problem.TLS_FAILED);
      refusal = failed.problem().message();
      retry(refusal);
    } else if (failed.problem().code() == ErrorCode.EXPIRED && !inDoubt) {
      ticket = Optional.empty();
      retry(failed.problem().message());
    } else if (inDoubt && !isOutcomeOfCommand(failed.problem())) {
      done.accept(
          Result.Failed.of(
              failed.problem().code(),
              failed.problem().message()
                  + " (an earlier attempt went unanswered, and may have been carried out)"));
    } else {
      done.accept(result);
    }
  }

  private boolean mayHaveEffect() {
    return ticket.isPresent() || operation instanceof Operation.OnLane;
  }

  /** Whether the problem is the recorded outcome of this ticket, and so of every attempt. */
  private boolean isOutcomeOfCommand(Problem problem) {
    return ticket.isPresent()
        && problem.code() != ErrorCode.DENIED
        && problem.code() != ErrorCode.EXPIRED;
  }

  /** That node may have an old copy of the rules, or run another version. */
  private static boolean mayBeOneNodesFault(Problem problem) {
    return problem.code() == ErrorCode.DENIED || problem.code() == ErrorCode.UNSUPPORTED_VERSION;
  }

  @Override
  public void onLost(Link lost) {
    if (askedNode != Ids.NO_NODE) {
      unreachable = lost.isTunnel() || lost.wasWelcomed() ? Ids.NO_NODE : askedNode;
    }
    // Even with no welcome, the request may have been sent, and may yet arrive.
    inDoubt |= ticket.isPresent() || (lost.wasWelcomed() && mayHaveEffect());
    retry("no answer from " + asked + (refusal.isEmpty() ? "" : "; before that, " + refusal));
  }

  private void retry(String why) {
    redirects = 0;
    if (host.loop().nanos() + PAUSE_NANOS < deadline) {
      host.loop().schedule(PAUSE_NANOS, this::askNextSeed);
    } else {
      boolean untrusted = !inDoubt && refusal.startsWith(Problem.TLS_FAILED);
      done.accept(
          Result.Failed.of(ErrorCode.UNAVAILABLE, untrusted ? refusal : "timed out: " + why));
    }
  }
}
