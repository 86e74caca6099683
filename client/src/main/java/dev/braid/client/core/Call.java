package dev.braid.client.core;

import dev.braid.protocol.model.Address;
import dev.braid.protocol.model.Ids;
import dev.braid.protocol.port.Clock;
import dev.braid.protocol.port.Host;
import dev.braid.protocol.wire.Operation;
import dev.braid.protocol.wire.Problem;
import dev.braid.protocol.wire.Reply;
import dev.braid.protocol.wire.Request;
import dev.braid.protocol.wire.Result;
import java.util.function.Consumer;

/** One operation, tried on one node after another until it is answered or its time is up. */
public final class Call implements Link.Listener {
  private static final long ATTEMPT_NANOS = 2 * Clock.SECOND;
  private static final long PAUSE_NANOS = 50 * Clock.MILLISECOND;
  private static final int REDIRECTS_WITHOUT_PAUSE = 2;

  private final Host host;
  private final Contact contact;
  private final Operation operation;
  private final long deadline;
  private final Consumer<Result> done;
  private Link link;
  private Address asked;
  private int nextSeed;
  private int redirects;
  private boolean inDoubt;

  /** The last reason given, which a last attempt cut short by the deadline must not hide. */
  private String refusal = "";

  private Call(
      Host host, Contact contact, Operation operation, long timeoutNanos, Consumer<Result> done) {
    this.host = host;
    this.contact = contact;
    this.operation = operation;
    this.deadline = host.loop().nanos() + timeoutNanos;
    this.done = done;
    this.nextSeed = host.random().nextInt(contact.seeds().size());
  }

  /** Calls back once, with the answer or with {@link Result.Failed}. */
  public static void start(
      Host host, Contact contact, Operation operation, long timeoutNanos, Consumer<Result> done) {
    new Call(host, contact, operation, timeoutNanos, done).askNextSeed();
  }

  private void askNextSeed() {
    ask(contact.seeds().get(nextSeed++ % contact.seeds().size()));
  }

  private void ask(Address address) {
    Link attempt = new Link(host, contact, Ids.NO_NODE, address, this);
    link = attempt;
    asked = address;
    attempt.send(new Request.Call(1, operation));
    host.loop()
        .schedule(
            Math.min(ATTEMPT_NANOS, Math.max(0, deadline - host.loop().nanos())), attempt::abandon);
  }

  @Override
  public void onReply(Link from, Reply reply) {
    if (reply instanceof Reply.Goodbye goodbye) {
      onResult(new Result.Failed(goodbye.problem()));
    } else if (reply instanceof Reply.Answer answer) {
      onResult(answer.result());
    }
  }

  private void onResult(Result result) {
    link.close();
    if (result instanceof Result.Redirect redirect) {
      if (redirects++ < REDIRECTS_WITHOUT_PAUSE) {
        ask(redirect.address());
      } else {
        retry("no node knows who should answer");
      }
    } else if (!(result instanceof Result.Failed failed)) {
      done.accept(result);
    } else if (failed.problem().code() == Problem.Code.UNAVAILABLE) {
      inDoubt = true;
      refusal = failed.problem().message();
      retry(refusal);
    } else if (inDoubt) {
      done.accept(
          Result.Failed.of(
              failed.problem().code(),
              failed.problem().message()
                  + " (an earlier attempt went unanswered, and may have been carried out)"));
    } else {
      done.accept(result);
    }
  }

  @Override
  public void onLost(Link lost) {
    inDoubt |=
        lost.wasWelcomed()
            && (operation instanceof Operation.OnController
                || operation instanceof Operation.OnLane);
    retry("no answer from " + asked + (refusal.isEmpty() ? "" : "; before that, " + refusal));
  }

  private void retry(String why) {
    redirects = 0;
    if (host.loop().nanos() + PAUSE_NANOS < deadline) {
      host.loop().schedule(PAUSE_NANOS, this::askNextSeed);
    } else {
      done.accept(Result.Failed.of(Problem.Code.UNAVAILABLE, "timed out: " + why));
    }
  }
}
