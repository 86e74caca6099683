package dev.braid.broker.access;

import static java.util.Objects.requireNonNull;

import dev.braid.api.ErrorCode;
import dev.braid.broker.cluster.TokenBucket;
import dev.braid.protocol.codec.MalformedException;
import dev.braid.protocol.model.ClusterView;
import dev.braid.protocol.model.Identities;
import dev.braid.protocol.model.Ids;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.Records;
import dev.braid.protocol.model.TopicInfo;
import dev.braid.protocol.port.Connection;
import dev.braid.protocol.wire.Operation;
import dev.braid.protocol.wire.Problem;
import dev.braid.protocol.wire.Request;
import dev.braid.protocol.wire.RequestHead;
import dev.braid.protocol.wire.Result;
import java.util.Arrays;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Checks one connection's requests against the rules. An append to the same topic as the last costs
 * only four comparisons.
 *
 * <p>A relayed request is checked here, by the node that knows who sent it. Nodes trust each other.
 */
final class RuleAuthorizer implements Authorizer {
  /**
   * A worker's progress costs one point. An allowed append is free, since {@code Intake} applies
   * backpressure.
   */
  private static final int POINTS_PER_SECOND = 50_000;

  private static final int REQUEST_POINTS = 10;

  /** Each connection's limit once its principal's connections have used up their shared limit. */
  private static final int REDUCED_POINTS_PER_SECOND = 5_000;

  /** Every producer and worker starts with a cheap call. The others may cost milliseconds. */
  private static final int CHEAP_CALL_POINTS = 2;

  private static final int COSTLY_CALL_POINTS = 50;
  private static final int TUNNEL_POINTS = 10;
  private static final int PRODUCER_END_BYTE = 12;
  private static final Optional<Problem> ALLOWED = Optional.empty();

  private final AccessControl access;
  private final Connection connection;
  private final RateLimit requests = new RateLimit(POINTS_PER_SECOND);
  private final RateLimit maps = new RateLimit(1);
  private Optional<String> certifiedName = Optional.empty();
  private String token = "";
  private String nextToken = "";
  private String principal = "";
  private AccessControl.@Nullable Share share;
  private boolean flooding;
  private boolean tunnelled;

  /** The one producer or worker that the connection may act as, or 0. */
  private long provenId;

  // A cache of what these rules allow.
  @SuppressWarnings("NullAway.Init") // Set by a client's hello, before any request.
  private Rules rules;

  private @Nullable Integer producingTo;
  private byte[] producingPrefix = {};
  private Request.@Nullable Status joined;

  RuleAuthorizer(AccessControl access, Connection connection) {
    this.access = access;
    this.connection = connection;
  }

  @Override
  public Optional<Problem> greet(Request.Hello hello, Optional<String> name) {
    if (hello.node() != Ids.NO_NODE) {
      return name.equals(Optional.of(Identities.ofNode(hello.node())))
          ? ALLOWED
          : audit(deny("only the certificate of node " + hello.node() + " may speak for it"));
    }
    certifiedName = name;
    token = hello.token();
    rules = access.rules();
    principal = rules.principal(certifiedName, token).orElse("");
    if (principal.isEmpty()) {
      return audit(deny(token.isEmpty() ? "a certificate or a token is needed" : "unknown token"));
    } else if (!rules.knows(principal)) {
      return audit(deny("no rule names " + principal));
    }
    share = access.acquireConnection(principal).orElse(null);
    return share != null ? ALLOWED : audit(defer(access.whyRefused(principal)));
  }

  @Override
  public Optional<Problem> checkHead(byte[] frame) {
    if (!RequestHead.mayHaveBody(frame)) {
      return ALLOWED;
    }
    Optional<Problem> problem = rules == access.rules() ? ALLOWED : recheck();
    if (problem.isEmpty() && !isLikeLastAppend(frame)) {
      problem =
          switch (RequestHead.decode(frame)) {
            case Request.Append append -> judgeProducing(append.topic());
            case Request.Call call -> judgeOperation(call.operation());
            default -> ALLOWED;
          };
    }
    return problem.isEmpty() ? ALLOWED : chargeAndAudit(REQUEST_POINTS, problem);
  }

  private boolean isLikeLastAppend(byte[] frame) {
    if (producingTo == null || frame.length < producingPrefix.length) {
      return false;
    }
    return Arrays.equals(
        frame, 0, producingPrefix.length, producingPrefix, 0, producingPrefix.length);
  }

  @Override
  public Optional<Problem> check(Request sent) {
    Request request = sent instanceof Request.Relay relay ? unwrap(relay) : sent;
    if (request instanceof Request.Reauthenticate(String offered)) {
      reauthenticate(offered);
    }
    Optional<Problem> problem = rules == access.rules() ? ALLOWED : recheck();
    if (problem.isEmpty()) {
      problem = judge(request);
    }
    return problem.isEmpty() && !flooding && request instanceof Request.Append
        ? ALLOWED
        : chargeAndAudit(request instanceof Request.Progress ? 1 : REQUEST_POINTS, problem);
  }

  /**
   * Keeps the new token, which this node's rules may still lack, to try once the old one is
   * revoked.
   */
  private void reauthenticate(String offered) {
    if (!token.isEmpty() && !offered.isEmpty()) {
      nextToken = offered;
    }
  }

  /** Whether the connection's certificate, token or next token still names its principal. */
  private boolean isAuthenticated() {
    Optional<String> expected = Optional.of(principal);
    if (!nextToken.isEmpty()
        && access.rules().principal(certifiedName, nextToken).equals(expected)) {
      token = nextToken;
      nextToken = "";
    }
    return access.rules().principal(certifiedName, token).equals(expected);
  }

  private Optional<Problem> chargeAndAudit(int points, Optional<Problem> problem) {
    long now = access.nanos();
    boolean withinShare = requireNonNull(share).requests.spend(points, now);
    if (!requests.spend(points, now)
        || (!withinShare && requests.spent() > REDUCED_POINTS_PER_SECOND)) {
      flooding = true;
      share.onFlood(now);
    }
    return audit(flooding ? defer(principal + " is flooding this connection") : problem);
  }

  /**
   * Checks the connection against changed rules. Until it passes, this repeats at every request.
   */
  private Optional<Problem> recheck() {
    Rules earlier = rules;
    rules = access.rules();
    producingTo = null;
    Optional<Problem> problem = judgeAgain();
    rules = problem.isEmpty() ? rules : earlier;
    return problem;
  }

  private Optional<Problem> judgeAgain() {
    if (!isAuthenticated()) {
      return deny("the token of " + principal + " has been revoked");
    }
    return joined == null ? ALLOWED : judgeStatus(joined);
  }

  private Optional<Problem> judge(Request request) {
    return switch (request) {
      case Request.Append append -> judgeAppend(append);
      case Request.Relay relay -> judge(unwrap(relay));
      case Request.Status status -> judgeStatus(status);
      case Request.Progress _, Request.Return _, Request.Failed _ ->
          joined != null ? ALLOWED : deny(principal + " has not said which worker it is");
      case Request.Call call -> judgeCall(call.operation());
      case Request.Prove prove -> prove(Identities.idOf(prove.secret()));
      case Request.Claim it -> prove(Identities.ofNamedProducer(principal, it.topic(), it.name()));
      case Request.Tunnel _ -> judgeTunnel();
      case Request.Hello _, Request.Reauthenticate _, Request.Locate _, Request.Reach _ -> ALLOWED;
    };
  }

  /** A tunnel costs this node a handshake, and counts as a second connection. */
  private Optional<Problem> judgeTunnel() {
    if (tunnelled) {
      throw new MalformedException("a second tunnel");
    }
    joined = null;
    tunnelled =
        requireNonNull(share).calls.spend(TUNNEL_POINTS, access.nanos())
            && access.acquireConnection(principal).isPresent();
    return tunnelled ? ALLOWED : defer(principal + " is opening too many tunnels");
  }

  @Override
  public String principal() {
    return principal;
  }

  @Override
  public Optional<Authorizer> forTunnelOf(String worker) {
    return access
        .acquireConnection(worker)
        .map(workerShare -> new TunnelAuthorizer(access, workerShare));
  }

  private Optional<Problem> prove(long id) {
    if (provenId != 0) {
      throw new MalformedException("a second proof");
    }
    provenId = id;
    return ALLOWED;
  }

  private static Request unwrap(Request.Relay relay) {
    Request request = Request.CODEC.decode(relay.request());
    if (!(request instanceof Request.Append || request instanceof Request.Locate)) {
      throw new MalformedException("only an append or a locate can be relayed");
    }
    return request;
  }

  private Optional<Problem> judgeAppend(Request.Append append) {
    if (append.record().length < PRODUCER_END_BYTE) {
      throw new MalformedException("a record ends before its ID");
    } else if (provenId == 0 || Records.producer(append.record(), 0) != provenId) {
      return deny(principal + " has not proved that it is this message's producer");
    }
    return judgeProducing(append.topic());
  }

  private Optional<Problem> judgeProducing(int id) {
    if (producingTo != null && producingTo == id) {
      return ALLOWED;
    }
    Optional<TopicInfo> topic = access.metadata().topic(id);
    Optional<Problem> problem =
        topic.isPresent() ? needById(Action.PRODUCE, topic.get()) : unknown(id);
    producingTo = problem.isEmpty() ? id : null;
    producingPrefix = RequestHead.appendPrefix(id);
    return problem;
  }

  @Override
  public Predicate<byte[]> relayPermit() {
    return producingTo == null ? _ -> false : new AppendPermit(producingTo, provenId);
  }

  private record AppendPermit(int topic, long producer) implements Predicate<byte[]> {
    @Override
    public boolean test(byte[] request) {
      return Request.CODEC.decode(request) instanceof Request.Append append
          && append.topic() == topic
          && append.record().length >= PRODUCER_END_BYTE
          && Records.producer(append.record(), 0) == producer;
    }
  }

  private Optional<Problem> unknown(int topic) {
    return topic <= access.metadata().lastId()
        ? Optional.of(new Problem(ErrorCode.UNKNOWN_TOPIC, "the topic was deleted"))
        : defer("this node has yet to hear of topic " + topic);
  }

  private Optional<Problem> judgeStatus(Request.Status status) {
    if (provenId == 0 || status.worker() != provenId) {
      return deny(principal + " has not proved that it is this worker");
    }
    // If the topic is unknown here, so is the group, and that will be the answer. But a tunnel's
    // far end may know both.
    if (tunnelled && access.metadata().topic(status.topic()).isEmpty()) {
      return defer("this node knows of no topic " + status.topic());
    }
    Optional<Problem> problem =
        access
            .metadata()
            .topic(status.topic())
            .flatMap(topic -> needToJoin(topic.name(), shownName(topic), status.group()));
    joined = problem.isEmpty() ? status : joined;
    return problem;
  }

  private Optional<Problem> judgeCall(Operation operation) {
    boolean cheap =
        operation instanceof Operation.FetchMap
            || operation instanceof Operation.WhoAmI
            || operation instanceof Operation.EnsureGroup;
    if (!connection.isWritable()
        || !requireNonNull(share)
            .calls
            .spend(cheap ? CHEAP_CALL_POINTS : COSTLY_CALL_POINTS, access.nanos())) {
      return defer(principal + " is making too many calls");
    }
    Optional<Problem> problem = judgeOperation(operation);
    return problem.isEmpty() && operation instanceof Operation.FetchMap fetch
        ? judgeMapRate(fetch.topic())
        : problem;
  }

  /**
   * Each connection gets one map a second in any case: thousands of producers may start at once.
   */
  private Optional<Problem> judgeMapRate(String name) {
    long now = access.nanos();
    TokenBucket mapLanes = access.mapLanesOf(principal);
    if (!maps.spend(1, now) && !mapLanes.hasTokens(now)) {
      return defer(principal + " is asking for too many maps");
    }
    mapLanes.spend(access.metadata().topic(name).map(TopicInfo::startingLanes).orElse(0), now);
    return ALLOWED;
  }

  private Optional<Problem> judgeOperation(Operation operation) {
    return switch (operation) {
      case Operation.FetchMap it ->
          rules.allowsSeeing(principal, it.topic()) ? ALLOWED : mayNot("use topic " + it.topic());
      case Operation.DescribeCluster _ -> ALLOWED; // The result is filtered.
      case Operation.WhoAmI _ -> ALLOWED;
      case Operation.Inspect _ -> need(Action.OBSERVE, Rules.ALL);
      case Operation.Vouch _,
          Operation.FoundCluster _,
          Operation.RaiseFormat _,
          Operation.DrainNode _ ->
          need(Action.ADMINISTER, Rules.ALL);
      case Operation.CreateTopic it -> need(Action.ADMINISTER, it.topic());
      case Operation.AlterTopic it -> need(Action.ADMINISTER, it.topic());
      case Operation.DeleteTopic it -> need(Action.ADMINISTER, it.topic());
      case Operation.SeekGroup it -> need(Action.ADMINISTER, it.topic());
      case Operation.DeleteGroup it -> need(Action.ADMINISTER, it.topic());
      case Operation.LimitGroup it -> need(Action.ADMINISTER, it.topic());
      case Operation.EnsureGroup it ->
          need(Action.ADMINISTER, it.topic())
              .flatMap(_ -> needToJoin(it.topic(), it.topic(), it.group()));
      case Operation.SetDeadLetters it ->
          need(Action.ADMINISTER, it.topic())
              .or(() -> need(Action.ADMINISTER, it.deadLetterTopic()));
      case Operation.OnCursor it -> needOnLane(Action.ADMINISTER, it.lane());
      case Operation.ReadLane it -> needOnLane(Action.CONSUME, it.lane());
      case Operation.SplitLane it -> needOnLane(Action.ADMINISTER, it.lane());
      case Operation.MoveLane it -> needOnLane(Action.ADMINISTER, it.lane());
      case Operation.MergeLanes it ->
          Stream.concat(Stream.of(it.lane()), it.others().stream())
              .flatMap(lane -> needOnLane(Action.ADMINISTER, lane).stream())
              .findFirst();
    };
  }

  private Optional<Problem> needOnLane(Action action, long lane) {
    if (rules.allows(principal, action, Rules.ALL)) {
      return ALLOWED;
    }
    Optional<TopicInfo> topic =
        access
            .metadata()
            .lineage()
            .lane(lane)
            .map(LaneInfo::topic)
            .flatMap(access.metadata()::topic);
    return topic.isPresent()
        ? needById(action, topic.get())
        : defer("this node knows of no lane " + lane);
  }

  private Optional<Problem> needById(Action action, TopicInfo topic) {
    return rules.allows(principal, action, topic.name())
        ? ALLOWED
        : mayNot(action + " topic " + shownName(topic));
  }

  /** A refusal must not reveal the name of a topic that was asked for by an ID. */
  private String shownName(TopicInfo topic) {
    return rules.allowsSeeing(principal, topic.name()) ? topic.name() : "#" + topic.id();
  }

  private Optional<Problem> need(Action action, String topic) {
    return rules.allows(principal, action, topic)
        ? ALLOWED
        : mayNot(action + (topic.equals(Rules.ALL) ? " the whole cluster" : " topic " + topic));
  }

  private Optional<Problem> needToJoin(String topic, String shownName, String group) {
    return rules.allowsJoining(principal, topic, group)
        ? ALLOWED
        : mayNot("consume topic " + shownName + " in group " + group);
  }

  private Optional<Problem> mayNot(String what) {
    return deny(principal + " may not " + what);
  }

  private static Optional<Problem> deny(String why) {
    return Optional.of(new Problem(ErrorCode.DENIED, why));
  }

  private static Optional<Problem> defer(String why) {
    return Optional.of(new Problem(ErrorCode.UNAVAILABLE, why));
  }

  private Optional<Problem> audit(Optional<Problem> problem) {
    if (problem.isPresent()) {
      access.audit(connection, problem.get());
    }
    return problem;
  }

  @Override
  public Optional<Problem> revocation() {
    boolean known = isAuthenticated() && access.rules().knows(principal);
    return share == null || known ? ALLOWED : audit(deny(principal + " has been revoked"));
  }

  @Override
  public boolean isFlooding() {
    return flooding;
  }

  @Override
  public Result censor(Result result) {
    if (!(result instanceof Result.Cluster(ClusterView view))
        || rules.allowsSeeing(principal, Rules.ALL)) {
      return result;
    }
    return new Result.Cluster(view.only(topic -> rules.allowsSeeing(principal, topic.name())));
  }

  @Override
  public void onClosed() {
    if (share != null) {
      access.releaseConnection(share);
      if (tunnelled) {
        access.releaseConnection(share);
      }
      share = null;
    }
  }
}
