package dev.braid.client.core;

import dev.braid.protocol.TokenBucket;
import dev.braid.protocol.codec.Format;
import dev.braid.protocol.model.Address;
import dev.braid.protocol.model.Ids;
import dev.braid.protocol.port.Clock;
import dev.braid.protocol.port.Host;
import dev.braid.protocol.wire.Operation;
import dev.braid.protocol.wire.Problem;
import dev.braid.protocol.wire.Reply;
import dev.braid.protocol.wire.Request;
import dev.braid.protocol.wire.Result;
import dev.braid.protocol.wire.Ticket;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;

/**
 * One operation, tried on one node after another until it is answered or its time is up. A command
 * first gets a {@link Ticket}, which makes its retries idempotent.
 */
public final class Call implements Link.Listener {
  private static final long ATTEMPT_NANOS = 2 * Clock.SECOND;
  private static final long PAUSE_NANOS = 50 * Clock.MILLISECOND;
  private static final int REDIRECTS_WITHOUT_PAUSE = 2;

  /** A client believes that it is denied once this many nodes have said so. */
  public static final int REFUSALS_TO_BELIEVE = 3;

  /** Ends a refusal that may not be the outcome of every attempt. */
  public static final String IN_DOUBT =
      " (an earlier attempt went unanswered, and may have been carried out)";

  private final Host host;
  private final Contact contact;
  private final Operation operation;
  private final long beganAt;
  private final long deadline;
  private final Consumer<Result> done;
  private final Set<Address> unreachable;
  private final List<Address> spares;

  /** In an outage every client fetches a map, and each attempt is a new connection. */
  private final TokenBucket refetches = new TokenBucket(Clock.SECOND / 4, 6);

  /** Null if each attempt has a connection of its own. */
  private final IdleLinks idle;

  /** Null between two attempts, if the last one's has been kept. */
  private Link link;

  private Address asked;
  private long askedAt;
  private int welcomedBy;
  private int nextSeed;
  private int seedsAsked;
  private int nextSpare;
  private boolean askedASpare;
  private int redirects;
  private int refusals;
  private boolean inDoubt;
  private boolean cancelled;

  /** The operation is newer than the oldest format, so the welcome must say if it can be sent. */
  private boolean awaitsWelcome;

  private Optional<Ticket> ticket = Optional.empty();

  /** The last reason given, which a last attempt cut short by the deadline must not hide. */
  private String refusal = "";

  private Call(
      Host host,
      Contact contact,
      IdleLinks idle,
      Operation operation,
      long timeoutNanos,
      Consumer<Result> done) {
    this.idle = IdleLinks.serve(operation) ? idle : null;
    this.host = host;
    this.contact = contact;
    this.operation = operation;
    this.beganAt = host.loop().nanos();
    this.deadline = beganAt + timeoutNanos;
    this.done = done;
    this.unreachable = contact.silent().at(beganAt);
    this.spares = contact.spares().get();
    this.nextSpare = spares.isEmpty() ? 0 : host.random().nextInt(spares.size());
    int seeds = contact.seeds().size();
    this.nextSeed = host.random().nextInt(seeds);
    for (int i = 0; i < seeds && unreachable.contains(contact.seeds().get(nextSeed % seeds)); i++) {
      nextSeed++;
    }
  }

  /** Calls back once, with the answer or with {@link Result.Failed}. */
  public static Call start(
      Host host, Contact contact, Operation operation, long timeoutNanos, Consumer<Result> done) {
    return start(host, contact, null, operation, timeoutNanos, done);
  }

  /** The same, and it may use an earlier call's connection. */
  public static Call start(
      Host host,
      Contact contact,
      IdleLinks idle,
      Operation operation,
      long timeoutNanos,
      Consumer<Result> done) {
    Call call = new Call(host, contact, idle, operation, timeoutNanos, done);
    call.askNextSeed();
    return call;
  }

  /** The same, but it asks this node before any seed. */
  public static Call startAt(
      Address first,
      Host host,
      Contact contact,
      Operation operation,
      long timeoutNanos,
      Consumer<Result> done) {
    Call call = new Call(host, contact, null, operation, timeoutNanos, done);
    call.ask(first);
    return call;
  }

  /** If it is sent to this node, the one that sends it carries it there. */
  public Call avoiding(Address node) {
    unreachable.add(node);
    return this;
  }

  /** Makes no further attempt, and does not call back. What it has sent may still take effect. */
  public void cancel() {
    cancelled = true;
    if (link != null) {
      link.close();
    }
  }

  /** Once every seed has failed it, in whatever way, spares take turns with them. */
  private void askNextSeed() {
    List<Address> seeds = contact.seeds();
    askedASpare =
        !askedASpare
            && !spares.isEmpty()
            && (seedsAsked >= seeds.size() || unreachable.containsAll(seeds));
    if (askedASpare) {
      ask(spares.get(nextSpare++ % spares.size()));
    } else {
      seedsAsked++;
      ask(seeds.get(nextSeed++ % seeds.size()));
    }
  }

  private void ask(Address address) {
    asked = address;
    askedAt = host.loop().nanos();
    Link kept = idle == null ? null : idle.take(address, this);
    if (kept == null) {
      begin(new Link(host, contact, contact.clusterId().get(), Ids.NO_NODE, address, this));
    } else {
      welcomedBy = kept.welcomedBy();
      begin(kept);
    }
  }

  /** If the node did not answer last time, the one that named it carries the call there. */
  private void follow(Result.Redirect redirect) {
    if (unreachable.remove(redirect.address())) {
      Link tunnel =
          new Link(host, contact, contact.clusterId().get(), redirect.node(), asked, this);
      tunnel.tunnelThrough(welcomedBy);
      begin(tunnel);
    } else {
      ask(redirect.address());
    }
  }

  private void begin(Link attempt) {
    link = attempt;
    awaitsWelcome = !attempt.canSend(request());
    if (!awaitsWelcome) {
      attempt.send(request());
    }
    attempt.abandonIn(Math.min(ATTEMPT_NANOS, Math.max(0, deadline - host.loop().nanos())));
  }

  private Request request() {
    if (operation instanceof Operation.Starting start) {
      long waitedMillis = (host.loop().nanos() - beganAt) / Clock.MILLISECOND;
      return new Request.Call(1, start.sentAt(host.loop().wallMillis(), waitedMillis), ticket);
    }
    return new Request.Call(1, operation, ticket);
  }

  @Override
  public void onReply(Link from, Reply reply) {
    if (reply instanceof Reply.Welcome welcome) {
      contact.silent().onWelcomed(asked);
      welcomedBy = from.isTunnel() ? welcomedBy : welcome.node();
      if (!contact.bindTo(welcome.clusterId())) {
        from.abandon(); // It was dialled before another call's welcome named the cluster.
      } else if (awaitsWelcome) {
        sendIfAgreed();
      }
    } else if (reply instanceof Reply.Goodbye goodbye) {
      onResult(new Result.Failed(goodbye.problem()));
    } else if (reply instanceof Reply.Answer answer) {
      onResult(answer.result());
    }
  }

  private void sendIfAgreed() {
    awaitsWelcome = false;
    if (link.canSend(request())) {
      link.send(request());
    } else {
      onResult(
          Result.Failed.of(
              Problem.Code.UNSUPPORTED_VERSION,
              "the cluster's format is too old for this: see 'braid cluster upgrade --help'"));
    }
  }

  private void onResult(Result result) {
    if (result instanceof Result.Issued issued) {
      ticket = Optional.of(issued.ticket());
      link.send(request());
      return;
    }
    release(result);
    if (result instanceof Result.Redirect redirect) {
      if (redirects++ < REDIRECTS_WITHOUT_PAUSE) {
        follow(redirect);
      } else {
        retry("no node knows who should answer");
      }
    } else if (!(result instanceof Result.Failed failed)) {
      done.accept(result);
    } else if (mayBeOneNodesFault(failed.problem()) && ++refusals < REFUSALS_TO_BELIEVE) {
      refusal = failed.problem().message();
      retry(refusal);
    } else if (failed.problem().code() == Problem.Code.UNAVAILABLE) {
      inDoubt |= mayHaveEffect();
      refusal = failed.problem().message();
      retry(refusal);
    } else if (failed.problem().code() == Problem.Code.EXPIRED && !inDoubt) {
      ticket = Optional.empty();
      retry(failed.problem().message());
    } else if (inDoubt && !isOutcomeOfCommand(failed.problem())) {
      done.accept(Result.Failed.of(failed.problem().code(), failed.problem().message() + IN_DOUBT));
    } else {
      done.accept(result);
    }
  }

  /** A new connection has the credentials of its day, and learns if the format has been raised. */
  private void release(Result result) {
    if (idle == null
        || result instanceof Result.Failed
        || link.isTunnel()
        || link.format() != Format.CURRENT) {
      link.close();
    } else {
      idle.keep(link);
      link = null;
    }
  }

  private boolean mayHaveEffect() {
    return ticket.isPresent()
        || (operation instanceof Operation.OnLane && !(operation instanceof Operation.Reading));
  }

  /** Whether the problem is the recorded outcome of this ticket, and so of every attempt. */
  private boolean isOutcomeOfCommand(Problem problem) {
    return ticket.isPresent()
        && !(operation instanceof Operation.LaneCommand)
        && problem.code() != Problem.Code.DENIED
        && problem.code() != Problem.Code.EXPIRED;
  }

  /** That node may have an old copy of the rules, or run another version. */
  private static boolean mayBeOneNodesFault(Problem problem) {
    return problem.code() == Problem.Code.DENIED
        || problem.code() == Problem.Code.UNSUPPORTED_VERSION;
  }

  @Override
  public void onLost(Link lost) {
    if ((!lost.wasWelcomed() || lost.heardAt() < askedAt) && !lost.isTunnel()) {
      unreachable.add(asked);
      if (host.loop().nanos() - askedAt > ATTEMPT_NANOS / 2) { // A quick refusal costs nothing.
        contact.silent().onSilent(asked, host.loop().nanos());
      }
    }
    // Even with no welcome, the request may have been sent, and may yet arrive.
    inDoubt |= mayHaveEffect();
    retry(
        "no answer from "
            + lost.describe()
            + (refusal.isEmpty() ? "" : "; before that, " + refusal));
  }

  private void retryWithinBudget(String why) {
    if (cancelled) {
      return;
    } else if (operation instanceof Operation.FetchMap && !refetches.take(host.loop().nanos())) {
      retry(why);
    } else {
      askNextSeed();
    }
  }

  private void retry(String why) {
    redirects = 0;
    if (host.loop().nanos() + PAUSE_NANOS < deadline) {
      host.loop().schedule(PAUSE_NANOS, () -> retryWithinBudget(why));
    } else {
      String end = refusal.isEmpty() ? "timed out: " : "gave up: ";
      done.accept(Result.Failed.of(Problem.Code.UNAVAILABLE, end + why));
    }
  }
}
