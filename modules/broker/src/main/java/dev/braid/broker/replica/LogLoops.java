package dev.braid.broker.replica;

import dev.braid.broker.cluster.Client;
import dev.braid.broker.cluster.LinearizableReads;
import dev.braid.broker.cluster.NodeContext;
import dev.braid.broker.cluster.PeerMessage;
import dev.braid.broker.cluster.Tenant;
import dev.braid.broker.cluster.TopicSizes;
import dev.braid.log.Standing;
import dev.braid.log.store.RewriteBudget;
import dev.braid.protocol.model.Ids;
import dev.braid.protocol.model.NodeReport;
import dev.braid.protocol.wire.AppendsReader;
import dev.braid.protocol.wire.Operation;
import dev.braid.protocol.wire.Request;
import dev.braid.protocol.wire.Result;
import dev.braid.protocol.wire.Ticket;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.IntHashSet;

/**
 * A node's handle on the loops that its replicas run on. Each call is a message, and each callback
 * comes on the node's loop: at once, or at any later time.
 *
 * <p>The node's own loop has the controller's replica, and answers workers' statuses. It has the
 * logs of lanes too, unless there are other loops for those.
 */
public final class LogLoops {
  private static final IntPredicate EVERY_LOG = _ -> true;

  /** A copy of the metadata shares its records, but has a lane in up to two maps of its own. */
  private static final long COPIED_LANE_BYTES = 128;

  private final NodeContext node;
  private final LoopLink own;

  /** The node's own comes first. */
  private final List<LoopLink> links = new ArrayList<>();

  /** A log never moves, so a replica is closed before the next one opens its folder. */
  private final Int2ObjectHashMap<LoopLink> byLog = new Int2ObjectHashMap<>();

  private long fences;

  /**
   * Call it before the node's metadata or facts first change.
   *
   * @param processId differs from that of any other process
   */
  public LogLoops(
      NodeContext node,
      List<LogHost> hosts,
      long processId,
      LinearizableReads reads,
      Runnable beatSoon,
      IntConsumer beatTo) {
    this.node = node;
    RewriteBudget rewrites = new RewriteBudget();
    int count = Math.max(1, hosts.size());
    var waiting = new LogLoop.Waiting(new AtomicLong(), new AtomicLong());
    own =
        new LoopLink(
            node,
            Optional.empty(),
            new LogLoop.Shares(count, rewrites, waiting, processId),
            reads,
            beatSoon,
            beatTo);
    links.add(own);
    for (LogHost host : hosts) {
      var shares =
          new LogLoop.Shares(count, rewrites.forAnotherLoop(), waiting, processId + links.size());
      links.add(new LoopLink(node, Optional.of(host), shares, reads, beatSoon, beatTo));
    }
  }

  /** For a replica of that log that is about to be opened. */
  public LogHandle newHandle(int log) {
    if (log != Ids.CONTROLLER_LOG && links.size() > 1 && !byLog.containsKey(log)) {
      byLog.put(log, links.get(1 + byLog.size() % (links.size() - 1)));
    }
    return new LogHandle(this, linkOf(log));
  }

  private LoopLink linkOf(int log) {
    return byLog.getOrDefault(log, own);
  }

  /** The frame must have been validated. It is not copied: each loop reads its own logs' part. */
  public void onAppends(Client client, Request.Appends appends) {
    LoopLink only = links.size() == 1 ? own : onlyLinkOf(appends);
    if (only != null) {
      only.onAppends(client, appends, EVERY_LOG);
      return;
    }
    IntHashSet logs = new IntHashSet();
    for (AppendsReader each = appends.reader(); each.next(); ) {
      logs.add(Ids.logOf(each.lane()));
    }
    for (LoopLink link : links) {
      IntHashSet its = logsOn(link, logs);
      if (its != null) {
        link.onAppends(client, appends, its::contains);
      }
    }
  }

  /** Null if the frame is for more than one log, as it is only where a node leads several. */
  private LoopLink onlyLinkOf(Request.Appends appends) {
    AppendsReader each = appends.first();
    int log = Ids.logOf(each.lane());
    while (each.next()) {
      if (Ids.logOf(each.lane()) != log) {
        return null;
      }
    }
    return linkOf(log);
  }

  /** Null if there are none. */
  private IntHashSet logsOn(LoopLink link, IntHashSet logs) {
    IntHashSet its = null;
    for (var each = logs.iterator(); each.hasNext(); ) {
      int log = each.nextValue();
      if (linkOf(log) == link) {
        its = its == null ? new IntHashSet() : its;
        its.add(log);
      }
    }
    return its;
  }

  public void onLocate(Client client, int log) {
    Client asker = linkOf(log).producerOnLoop(client);
    linkOf(log).tell(it -> it.locator.onLocate(asker, log));
  }

  /** A client's append for that log has been relayed to a node that is silent. */
  public void onRelayedToSilentNode(Client client, int log, int silent) {
    Client asker = linkOf(log).producerOnLoop(client);
    linkOf(log).tell(it -> it.locator.onRelayedToSilentNode(asker, log, silent));
  }

  public void onStatus(Client client, Request.Status status) {
    for (LoopLink link : links) {
      Client worker = link.workerOnLoop(client);
      link.pass(it -> it.workers.onStatus(worker, status));
    }
  }

  /** A worker's progress, return or failure under that grant. The status says who it is. */
  public void onReport(Client client, Request.Status worker, long grant, Request report) {
    LoopLink link = linkOf(Ids.logOf(grant));
    link.onChanged(client);
    link.pass(it -> it.onReport(worker, grant, report));
  }

  /** A worker's connection has closed, or it has said that it is receiving. */
  public void onWorkerChanged(Client client) {
    links.forEach(link -> link.onChanged(client));
  }

  /** The worker is in a call under a grant that nobody leases to it. */
  public void onCall(Request.Status worker, long grant) {
    tellAll(it -> it.workers.onCall(worker, grant));
  }

  /**
   * @param unknownOutcome what is logged of a command if its leader is deposed
   */
  public void perform(
      Operation.OnLane operation,
      Optional<Ticket> ticket,
      Tenant tenant,
      String unknownOutcome,
      Consumer<Result> done) {
    LoopLink link = linkOf(Ids.logOf(operation.lane()));
    Consumer<Result> answer = link.onNode(done);
    link.pass(it -> it.calls.perform(operation, ticket, tenant, unknownOutcome, answer));
  }

  public void onPeerMessage(int from, PeerMessage.ToLeader message) {
    linkOf(message.log())
        .pass(it -> it.withLeader(message.log(), leader -> leader.onPeerMessage(from, message)));
    if (message instanceof PeerMessage.ReadToCompare question) {
      passToAll(loop -> loop.logs.forEach(it -> it.onReadToCompare(from, question)));
    }
  }

  public void onCopierQuestion(PeerMessage.ToLeader question, Consumer<PeerMessage> reply) {
    LoopLink link = linkOf(question.log());
    Consumer<PeerMessage> answer = link.unlessFenced(reply);
    link.pass(
        it -> it.withLeader(question.log(), leader -> leader.onCopierQuestion(question, answer)));
  }

  public void onCopierAnswer(PeerMessage.CopierAnswer answer) {
    passToAll(it -> it.logs.leaders().forEach(leader -> leader.repeats.onAnswer(answer)));
    passToAll(loop -> loop.logs.forEach(it -> it.onCopierAnswer(answer)));
  }

  /** The node's metadata has just caught up with that peer's. */
  public void onNewsFrom(int peer) {
    tellAll(it -> it.logs.laneLogs().forEach(log -> log.members().onNewsFrom(peer)));
  }

  public void onAnnouncing(int topic, String key) {
    tellAll(it -> it.logs.leaders().forEach(leader -> leader.onAnnouncing(topic, key)));
  }

  public void onHung(PeerMessage.Hung hung) {
    linkOf(Ids.logOf(hung.lane())).tell(it -> it.workers.onHung(hung));
  }

  public void onReadFor(int from, PeerMessage.ReadFor read) {
    int log = Ids.logOf(read.request().lane());
    linkOf(log).pass(it -> it.logs.laneLog(log).ifPresent(lanes -> lanes.readFor(from, read)));
  }

  /** Or it has been saved. */
  public void onMetadataChanged() {
    tellAll(it -> it.logs.leaders().forEach(Leader::onMetadataChanged));
  }

  /** That node has refused a connection. */
  public void onRefused(int peer) {
    tellReplicas(it -> it.replica.onRefused(peer));
  }

  /** Call it before any frame of that node's new disk is passed on. */
  public void onDiskReplaced(int peer) {
    tellReplicas(it -> it.replica.onDiskReplaced(peer));
  }

  /** Call it just as the node takes a new incarnation: no sooner, and no later. */
  public void distrust() {
    links.forEach(link -> fence(link, it -> it.logs.forEach(log -> log.replica.distrust())));
  }

  /** Nothing that the logs have made until they hear this reaches a peer or the controller. */
  public void fenceAll() {
    links.forEach(link -> fence(link, _ -> {}));
  }

  void fence(LoopLink link, Consumer<LogLoop> message) {
    fences++;
    link.fence(message);
  }

  public void vouch() {
    tellReplicas(it -> it.replica.vouch());
  }

  public void setStanding(Standing standing, int peersDelayMillis) {
    tellReplicas(it -> it.replica.setStanding(standing));
    tellAll(
        it -> it.logs.leaders().forEach(leader -> leader.setStanding(standing, peersDelayMillis)));
  }

  public void tick() {
    links.forEach(LoopLink::tick);
  }

  /** Calls back with what each replica was, once all have stopped. */
  public void closeAll(Consumer<List<NodeReport.OfReplica>> closed) {
    fenceAll();
    askAll(it -> it.logs.closeAll(), all -> closed.accept(join(all, it -> it)));
  }

  /** Runs the task once every loop has heard all that it was told, and the node their events. */
  public void afterAll(Runnable task) {
    askAll(_ -> true, _ -> task.run());
  }

  /** The latest that the replicas have published, which may be a tick old. */
  public List<LogSummary> summaries() {
    return join(links, it -> it.summaries.latest());
  }

  /** As old as the summaries, and far dearer. */
  public List<NodeReport.OfReplica> replicas() {
    return join(links, it -> it.replicas.latest());
  }

  /** Whether no replica had a log, as the loops last answered. */
  public boolean areEmpty() {
    return links.stream().allMatch(it -> it.areEmpty.latest());
  }

  /**
   * The news is as of the present metadata. If a fence comes before it does, it is dropped.
   *
   * @param diskHungNanos for how long the node's own folder has been waiting for the disk
   */
  public void askForNews(long diskHungNanos, Consumer<LogNews> done, Runnable dropped) {
    long before = fences;
    askAll(
        it -> it.reports.news(diskHungNanos),
        all -> {
          if (fences == before) {
            done.accept(LogNews.join(all));
          } else {
            dropped.run();
          }
        });
  }

  /** Adds up each topic's bytes, for the {@link NodeFacts}. */
  public void countTopicSizes() {
    askAll(
        it -> it.reports.topicSizes(),
        all -> {
          TopicSizes sum = new TopicSizes();
          all.forEach(sum::addAll);
          node.facts().setTopicSizes(sum);
        });
  }

  public void askForQuotas(Consumer<List<NodeReport.OfQuota>> done) {
    askAll(it -> it.reports.quotas(), all -> done.accept(join(all, it -> it)));
  }

  /**
   * About how much heap the committed state takes, and will while a checkpoint is saved. It is as
   * the loops last answered, and they are asked again.
   */
  public long stateBytes() {
    long copies = (links.size() - 1) * COPIED_LANE_BYTES * node.metadata().lineage().lanes().size();
    return copies + links.stream().mapToLong(it -> it.stateBytes.latest()).sum();
  }

  public void askForReport(Consumer<LogReport> done) {
    askAll(it -> it.reports.report(), all -> done.accept(LogReport.join(all)));
  }

  /** The same at once, for a simulator: all the loops must run on the caller's thread. */
  public LogReport peek() {
    return LogReport.join(links.stream().map(it -> it.direct().reports.report()).toList());
  }

  private void tellAll(Consumer<LogLoop> message) {
    links.forEach(link -> link.tell(message));
  }

  private void passToAll(Consumer<LogLoop> frame) {
    links.forEach(link -> link.pass(frame));
  }

  private void tellReplicas(Consumer<HostedLog> message) {
    tellAll(it -> it.logs.forEach(message));
  }

  private <T> void askAll(Function<LogLoop, T> question, Consumer<List<T>> done) {
    List<T> answers = new ArrayList<>(links.size());
    for (LoopLink link : links) {
      link.ask(
          question,
          answer -> {
            answers.add(answer);
            if (answers.size() == links.size()) {
              done.accept(answers);
            }
          });
    }
  }

  static <T, R> List<R> join(List<T> all, Function<T, List<R>> part) {
    return all.size() == 1
        ? part.apply(all.getFirst())
        : all.stream().flatMap(it -> part.apply(it).stream()).toList();
  }
}
