package dev.braid.gateway.kafka;

import dev.braid.client.core.Contact;
import dev.braid.client.core.Link;
import dev.braid.protocol.model.Address;
import dev.braid.protocol.model.Ids;
import dev.braid.protocol.model.Partitioning;
import dev.braid.protocol.port.Clock;
import dev.braid.protocol.wire.Operation;
import dev.braid.protocol.wire.Problem;
import dev.braid.protocol.wire.Reply;
import dev.braid.protocol.wire.Request;
import dev.braid.protocol.wire.Result;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * One consumer's calls on partitions, made as its principal. They are too frequent for a connection
 * each, so it keeps one to each node that it calls. Nothing is retried here.
 */
final class LeaderCalls {
  /** Twice the longest that a read waits. */
  private static final long SILENCE_NANOS = 2 * Clock.SECOND;

  private static final int LINK_BYTES = 32 << 10;

  private final Asker asker;
  private final PortThread thread;
  private final Map<Address, Line> lines = new HashMap<>();

  /** By log, unless this node leads it or must be asked who does. */
  private final Map<Integer, Address> leaders = new HashMap<>();

  private long lastCall;

  LeaderCalls(Asker asker, PortThread thread) {
    this.asker = asker;
    this.thread = thread;
  }

  CompletableFuture<Result> askThisNode(Operation.OnPartitions operation) {
    return ask(thread.gateway.node().address(), operation);
  }

  CompletableFuture<Result> askLeader(Operation.OnPartitions operation) {
    int log = Ids.logOf(operation.lane());
    return ask(leaders.getOrDefault(log, thread.gateway.node().address()), operation)
        .thenCompose(
            result -> {
              if (result instanceof Result.Redirect redirect) {
                leaders.put(log, redirect.address());
                return ask(redirect.address(), operation);
              }
              return CompletableFuture.completedFuture(result);
            })
        .whenComplete(
            (result, _) -> {
              if (result instanceof Result.Failed || result instanceof Result.Redirect) {
                leaders.remove(log);
              }
            });
  }

  private CompletableFuture<Result> ask(Address node, Operation operation) {
    return asker.isClosed()
        ? new CompletableFuture<>()
        : lines.computeIfAbsent(node, Line::new).call(operation);
  }

  void close() {
    List.copyOf(lines.values()).forEach(it -> it.link.abandon());
  }

  private final class Line implements Link.Listener {
    private final Address node;
    private final Link link;
    private final CompletableFuture<Void> welcome = new CompletableFuture<>();
    private final Map<Long, CompletableFuture<Result>> calls = new HashMap<>();
    private boolean isWatched;
    private long quietSince;

    Line(Address node) {
      Contact contact = asker.caller().bootstrap();
      this.node = node;
      this.link =
          new Link(thread.host, contact, contact.clusterId().get(), Ids.NO_NODE, node, this);
      asker.charge(LINK_BYTES);
    }

    CompletableFuture<Result> call(Operation operation) {
      long id = ++lastCall;
      CompletableFuture<Result> answer = new CompletableFuture<>();
      quietSince = calls.isEmpty() ? thread.host.loop().nanos() : quietSince;
      calls.put(id, answer);
      var _ = welcome.thenRun(() -> link.send(new Request.Call(id, operation, Optional.empty())));
      if (!isWatched) {
        watch();
      }
      return answer;
    }

    private void watch() {
      long left = quietSince + SILENCE_NANOS - thread.host.loop().nanos();
      isWatched = !calls.isEmpty() && left > 0;
      if (isWatched) {
        thread.host.loop().schedule(left, this::watch);
      } else if (!calls.isEmpty()) {
        link.abandon();
      }
    }

    @Override
    public void onReply(Link from, Reply reply) {
      if (reply instanceof Reply.Answer answer && calls.containsKey(answer.id())) {
        quietSince = thread.host.loop().nanos();
        calls.remove(answer.id()).complete(answer.result());
      } else if (reply instanceof Reply.Welcome && link.format() >= Partitioning.FORMAT) {
        welcome.complete(null);
      } else if (reply instanceof Reply.Welcome || reply instanceof Reply.Goodbye) {
        link.abandon();
      }
    }

    @Override
    public void onLost(Link lost) {
      lines.remove(node);
      asker.charge(-LINK_BYTES);
      List<CompletableFuture<Result>> unanswered = List.copyOf(calls.values());
      calls.clear();
      if (!asker.isClosed()) {
        Result failure = Result.Failed.of(Problem.Code.UNAVAILABLE, "no answer from " + node);
        unanswered.forEach(it -> it.complete(failure));
      }
    }
  }
}
