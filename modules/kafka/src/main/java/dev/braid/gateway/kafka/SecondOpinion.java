package dev.braid.gateway.kafka;

import dev.braid.client.core.Call;
import dev.braid.client.core.Contact;
import dev.braid.gateway.Caller;
import dev.braid.protocol.model.Routes;
import dev.braid.protocol.wire.Operation;
import dev.braid.protocol.wire.Problem;
import dev.braid.protocol.wire.Result;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;

/**
 * Asks other nodes whether they too deny a caller, since this node's rules may be old. Kafka's
 * clients never retry a denial, and do try another node when one hangs up.
 */
final class SecondOpinion {
  private static final int MOST_ASKED = 4;
  private static final Problem UNCONFIRMED =
      new Problem(Problem.Code.UNAVAILABLE, "this node's rules deny it, but others' may not");

  private final PortThread thread;
  private final Contact contact;
  private final Operation operation;
  private final Problem denial;
  private final Consumer<Problem> done;
  private int denialsWanted;
  private int unanswered;
  private boolean isDecided;

  private SecondOpinion(
      PortThread thread,
      Caller caller,
      Operation operation,
      Problem denial,
      Consumer<Problem> done) {
    this.thread = thread;
    this.contact = caller.bootstrap();
    this.operation = operation;
    this.denial = denial;
    this.done = done;
  }

  /** Calls back once: with the same problem, unless it is a denial that others do not confirm. */
  static void on(
      PortThread thread,
      Caller caller,
      String topic,
      Operation operation,
      Problem problem,
      Consumer<Problem> done) {
    if (problem.code() != Problem.Code.DENIED) {
      done.accept(problem);
      return;
    }
    SecondOpinion opinion = new SecondOpinion(thread, caller, operation, problem, done);
    Call.start(
        thread.host,
        thread.gateway.nodeBootstrap(),
        new Operation.FetchMap(topic),
        TopicLookup.TIMEOUT_NANOS,
        opinion::askOthers);
  }

  private void askOthers(Result result) {
    if (!(result instanceof Result.TopicMap map)) {
      // No node would take a write to a topic that does not exist.
      decide(Result.problemOf(result).code() == Problem.Code.UNKNOWN_TOPIC ? denial : UNCONFIRMED);
      return;
    }
    List<Routes.ToNode> others = new ArrayList<>(map.nodes());
    others.removeIf(it -> it.node() == thread.gateway.node().id());
    Collections.shuffle(others, thread.host.random());
    denialsWanted = Math.min(Call.REFUSALS_TO_BELIEVE - 1, (others.size() + 1) / 2);
    unanswered = Math.min(MOST_ASKED, others.size());
    if (others.isEmpty()) {
      decide(denial);
    }
    for (Routes.ToNode other : others.subList(0, unanswered)) {
      Contact there = contact.withSeeds(List.of(other.address()));
      Call.start(thread.host, there, operation, TopicLookup.TIMEOUT_NANOS, this::onOpinion);
    }
  }

  private void onOpinion(Result result) {
    unanswered--;
    if (!(result instanceof Result.Failed(Problem problem))) {
      decide(UNCONFIRMED);
    } else if (problem.code() == Problem.Code.DENIED && --denialsWanted == 0) {
      decide(denial);
    } else if (unanswered == 0) {
      decide(UNCONFIRMED);
    }
  }

  private void decide(Problem problem) {
    if (!isDecided) {
      isDecided = true;
      done.accept(problem);
    }
  }
}
