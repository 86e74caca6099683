package dev.braid.broker.access;

import static dev.braid.broker.access.Objections.defer;
import static dev.braid.broker.access.Objections.deny;

import dev.braid.broker.cluster.Tenant;
import dev.braid.protocol.codec.MalformedException;
import dev.braid.protocol.model.Identities;
import dev.braid.protocol.model.Ids;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.Partitioning;
import dev.braid.protocol.model.TopicInfo;
import dev.braid.protocol.port.Connection;
import dev.braid.protocol.wire.AppendsReader;
import dev.braid.protocol.wire.Operation;
import dev.braid.protocol.wire.Problem;
import dev.braid.protocol.wire.Refusal;
import dev.braid.protocol.wire.Request;
import dev.braid.protocol.wire.Result;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Holds one connection to the rules. An append like the last costs four comparisons.
 *
 * <p>A relayed request is judged here, by the node that knows who sent it. Nodes trust each other.
 */
final class RuleAuthorizer implements Authorizer {
  /** A worker's progress costs one point. An allowed append is free, since the intake paces it. */
  private static final int POINTS_PER_SECOND = 50_000;

  private static final int REQUEST_POINTS = 10;

  /** What is left to each connection once its principal's have together spent their share. */
  private static final int FRUGAL_POINTS_PER_SECOND = 5_000;

  /** Every producer and worker starts with a cheap call. The others may cost milliseconds. */
  private static final int CHEAP_CALL_POINTS = 2;

  private static final int DEAR_CALL_POINTS = 50;
  private static final int TUNNEL_POINTS = 10;

  private static final Optional<Problem> ALLOWED = Optional.empty();

  private final AccessControl access;
  private final Connection connection;
  private final RateLimit requests = new RateLimit(POINTS_PER_SECOND);
  private Optional<String> certifiedName = Optional.empty();
  private String token = "";
  private String principal = "";
  private AccessControl.Share share;
  private Allowance allowance;
  private boolean overQuota;
  private boolean flooding;
  private boolean tunnelled;

  /** The one producer or worker that it may act as, or 0. */
  private long provenId;

  /** Its last status. Only that group's slices take its progress. */
  private Request.Status joined;

  // What these rules have been found to allow.
  private Rules rules;
  private Integer producingTo;
  private boolean mayJoin;

  /** Null unless it has claimed a name. */
  private Integer owner;

  private Request.Claim claimed;

  /** The name's ID and owner under its principal's alias, as which it may send too; or 0. */
  private long aliasId;

  private int aliasOwner;

  RuleAuthorizer(AccessControl access, Connection connection) {
    this.access = access;
    this.connection = connection;
  }

  @Override
  public Optional<Problem> greet(Request.Hello hello, Optional<String> name) {
    if (hello.node() != Ids.NO_NODE) {
      return name.filter(it -> Identities.isNode(it, hello.node())).isPresent()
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
    connection.chargeTo(principal);
    allowance = access.quotas().allowanceOf(principal);
    share = access.seat(principal).orElse(null);
    return share != null
        ? ALLOWED
        : audit(defer(principal + " has too many connections, or is flooding"));
  }

  @Override
  public boolean mayTakeSpareSeat() {
    return allowance != null && rules.allows(principal, Action.OBSERVE, Rules.ALL);
  }

  @Override
  public boolean takeSpareSeat() {
    share = access.seatOperator(principal).orElse(null);
    return share != null;
  }

  @Override
  public Optional<Problem> check(Request sent) {
    overQuota = false;
    Request request = sent instanceof Request.Relay relay ? relay.unwrap() : sent;
    Optional<Problem> problem = rules == access.rules() ? ALLOWED : recheck();
    if (problem.isEmpty()) {
      problem = judge(request);
    }
    if (!(request instanceof Request.Appends appends)) {
      boolean isProgress =
          request instanceof Request.Progress || request instanceof Request.Outputs;
      charge(isProgress ? 1 : REQUEST_POINTS);
    } else if (problem.isPresent()) {
      for (AppendsReader each = appends.reader(); !flooding && each.next(); ) {
        charge(REQUEST_POINTS);
      }
    } else if (!flooding) {
      problem =
          access.quotas().objection(principal, allowance, producingTo, appends.body().length());
      overQuota = problem.isPresent();
      return problem;
    }
    return audit(flooding ? defer(principal + " is flooding this connection") : problem);
  }

  @Override
  public Refusal refusalFor(Problem problem) {
    return overQuota
        ? new Refusal.OverQuota(problem.message())
        : Authorizer.super.refusalFor(problem);
  }

  private void charge(int points) {
    long now = access.nanos();
    boolean isPlenty = share.requests.spend(points, now);
    if (!requests.spend(points, now)
        || (!isPlenty && requests.spent() > FRUGAL_POINTS_PER_SECOND)) {
      flooding = true;
      share.onFlood(now);
    }
  }

  /** The rules have changed. Until it passes them, they are tried again at every request. */
  private Optional<Problem> recheck() {
    if (!access.rules().principal(certifiedName, token).equals(Optional.of(principal))) {
      return deny("the token of " + principal + " has been revoked");
    }
    rules = access.rules();
    producingTo = null;
    mayJoin = false;
    findAlias();
    return ALLOWED;
  }

  private Optional<Problem> judge(Request request) {
    return switch (request) {
      case Request.Appends appends -> judgeAppends(appends.first());
      case Request.Relay relay -> judge(relay.unwrap());
      case Request.Status status -> judgeStatus(status);
      case Request.Progress _, Request.Return _, Request.Failed _ -> judgeProgress();
      case Request.Outputs outputs -> judgeProgress().or(() -> judgeOutputs(outputs));
      case Request.Call call -> judgeCall(call.operation());
      case Request.Prove prove -> prove(Identities.idOf(prove.secret()));
      case Request.Claim claim -> claim(claim);
      case Request.Tunnel _ -> judgeTunnel();
      case Request.Hello _, Request.Locate _, Request.Reach _, Request.Receiving _ -> ALLOWED;
    };
  }

  /** It costs this node a handshake, and a connection, which takes a second seat. */
  private Optional<Problem> judgeTunnel() {
    if (tunnelled) {
      throw new MalformedException("a second tunnel");
    }
    joined = null;
    tunnelled =
        share.calls.spend(TUNNEL_POINTS, access.nanos()) && access.seat(principal).isPresent();
    return tunnelled ? ALLOWED : defer(principal + " is opening too many tunnels");
  }

  @Override
  public String principal() {
    return principal;
  }

  @Override
  public Tenant tenant() {
    return rules.tenant(principal);
  }

  @Override
  public Tenant tenantOver(long lane) {
    String owner = topicOf(lane).map(TopicInfo::owner).orElse("");
    return owner.isEmpty() || tenant() == Tenant.UNLIMITED ? tenant() : rules.tenant(owner);
  }

  private Optional<TopicInfo> topicOf(long id) {
    Optional<LaneInfo> lane = access.metadata().lineage().lane(id);
    return lane.map(LaneInfo::topic).flatMap(access.metadata()::topic);
  }

  @Override
  public Optional<Authorizer> forTunnelOf(String worker) {
    connection.chargeTo(worker);
    principal = worker;
    share = access.seat(worker).orElse(null);
    return share == null
        ? Optional.empty()
        : Optional.of(new TunnelAuthorizer(this, access.passForForwarded(worker, connection)));
  }

  Optional<Problem> checkTunnelled(Request.Call call) {
    rules = access.rules();
    return audit(judgeCall(call.operation()));
  }

  private Optional<Problem> claim(Request.Claim claim) {
    owner = Identities.ownerOf(principal);
    claimed = claim;
    findAlias();
    return prove(Identities.ofNamedProducer(principal, claim.topic(), claim.name()));
  }

  private void findAlias() {
    String alias = claimed == null ? null : rules.aliasOf(principal, claimed.topic()).orElse(null);
    aliasId =
        alias == null ? 0 : Identities.ofNamedProducer(alias, claimed.topic(), claimed.name());
    aliasOwner = alias == null ? 0 : Identities.ownerOf(alias);
  }

  private Optional<Problem> prove(long id) {
    if (provenId != 0) {
      throw new MalformedException("a second proof");
    }
    provenId = id;
    return ALLOWED;
  }

  /** The first stands for all, since the node that they are for refuses a frame that mixes them. */
  private Optional<Problem> judgeAppends(AppendsReader append) {
    boolean isAliased = aliasId != 0 && append.numbering() != null && append.producer() == aliasId;
    if (append.numbering() != null
        && (owner == null || (isAliased ? aliasOwner : owner) != append.numbering().owner())) {
      return deny(principal + " has not claimed this message's name");
    } else if (provenId == 0 || (append.producer() != provenId && !isAliased)) {
      return deny(principal + " has not proved that it is this message's producer");
    } else if (producingTo != null && producingTo == append.topic()) {
      return ALLOWED;
    }
    Optional<Problem> problem = needById(Action.PRODUCE, append.topic());
    producingTo = problem.isEmpty() ? append.topic() : null;
    return problem;
  }

  /** The input's leader will write them, but as this principal's. */
  private Optional<Problem> judgeOutputs(Request.Outputs outputs) {
    return outputs.topics().stream()
        .flatMap(topic -> needById(Action.PRODUCE, topic).stream())
        .findFirst()
        .or(() -> access.quotas().objection(principal, allowance, outputs));
  }

  private Optional<Problem> needById(Action action, int id) {
    Optional<TopicInfo> topic = access.metadata().topic(id);
    return topic.isPresent() ? needById(action, topic.get()) : unknown(id);
  }

  private Optional<Problem> unknown(int topic) {
    return topic <= access.metadata().lastId()
        ? Optional.of(new Problem(Problem.Code.UNKNOWN_TOPIC, "the topic was deleted"))
        : defer("this node has yet to hear of topic " + topic);
  }

  private Optional<Problem> judgeStatus(Request.Status status) {
    if (provenId == 0 || status.worker() != provenId) {
      return deny(principal + " has not proved that it is this worker");
    }
    joined = status;
    mayJoin = false;
    Optional<TopicInfo> topic = access.metadata().topic(status.topic());
    if (topic.isEmpty()) {
      // Then the group is unknown too, and that will be the answer. But a tunnel's far end may
      // know both.
      return tunnelled ? defer("this node knows of no topic " + status.topic()) : ALLOWED;
    }
    Optional<Problem> problem =
        needToJoin(topic.get().name(), shownName(topic.get()), status.group());
    mayJoin = problem.isEmpty();
    return problem;
  }

  /** A log may hold lanes of a topic that its node has yet to hear of, and so cannot judge. */
  private Optional<Problem> judgeProgress() {
    if (joined == null) {
      return deny(principal + " has not said which worker it is");
    } else if (mayJoin) {
      return ALLOWED;
    }
    return joined.topic() > access.metadata().lastId()
        ? unknown(joined.topic())
        : judgeStatus(joined);
  }

  private Optional<Problem> judgeCall(Operation operation) {
    int points = AccessControl.isRoutine(operation) ? CHEAP_CALL_POINTS : DEAR_CALL_POINTS;
    boolean isFree = operation instanceof Operation.OnPartitions; // As a worker's requests are.
    if (!connection.isWritable() || !(isFree || share.calls.spend(points, access.nanos()))) {
      return defer(principal + " is making too many calls");
    }
    return needFor(operation);
  }

  private Optional<Problem> needFor(Operation operation) {
    return switch (operation) {
      case Operation.FetchMap it ->
          rules.allowsSeeing(principal, it.topic()) ? ALLOWED : mayNot("use topic " + it.topic());
      case Operation.IdentifyProducer it -> need(Action.PRODUCE, it.topic());
      case Operation.FindOutputTopic it -> need(Action.PRODUCE, it.topic());
      case Operation.DescribeCluster _ -> ALLOWED; // It is censored.
      case Operation.Inspect _ ->
          access.metadata().topics().stream().anyMatch(censor()::administers)
              ? ALLOWED
              : need(Action.OBSERVE, Rules.ALL); // It is censored.
      case Operation.Vouch _,
          Operation.FoundCluster _,
          Operation.DrainNode _,
          Operation.DismissFolder _,
          Operation.RaiseFormat _ ->
          need(Action.ADMINISTER, Rules.ALL);
      case Operation.OnTopic it -> need(Action.ADMINISTER, it.topic());
      case Operation.CreatePartitions it ->
          need(Action.ADMINISTER, it.topic())
              .or(() -> need(Action.ADMINISTER, it.topic() + Partitioning.SUFFIX));
      case Operation.SeekGroup it -> need(Action.ADMINISTER, it.topic());
      case Operation.EnsureGroup it ->
          need(Action.ADMINISTER, it.topic())
              .flatMap(_ -> needToJoin(it.topic(), it.topic(), it.group()));
      case Operation.SetDeadLetters it ->
          need(Action.ADMINISTER, it.topic())
              .or(() -> need(Action.ADMINISTER, it.deadLetterTopic()));
      case Operation.DescribeCopy it -> needToRead(it.topic() + Partitioning.SUFFIX, it.group());
      case Operation.OnPartitions it -> needToRead(it);
      case Operation.Reading it -> needOnLane(Action.CONSUME, it.lane());
      case Operation.ImportRecords it ->
          needOnLane(Action.ADMINISTER, it.lane())
              .or(
                  () ->
                      needQuota(
                          access.metadata().lineage().lane(it.lane()).map(LaneInfo::topic),
                          it.records().stream().mapToInt(each -> each.length).sum()));
      case Operation.ImportNumbers it -> needOnLane(Action.ADMINISTER, it.lane());
      case Operation.SetRole it ->
          need(Action.ADMINISTER, it.topic())
              .or(() -> need(Action.ADMINISTER, it.role().nameOf(it.topic(), it.tag())));
      case Operation.WriteStandby it ->
          need(Action.ADMINISTER, it.topic())
              .or(
                  () ->
                      needQuota(
                          access.metadata().topic(it.topic()).map(TopicInfo::id), it.bytes()));
      case Operation.OnLog it -> needById(Action.ADMINISTER, it.topic());
      case Operation.FinishRestore it ->
          need(Action.ADMINISTER, it.topic())
              .or(() -> need(Action.ADMINISTER, it.topic() + TopicInfo.RESTORING));
      case Operation.MergeLanes it -> needToMerge(it);
      case Operation.LaneCommand it -> needOnLane(Action.ADMINISTER, it.lane());
    };
  }

  private Optional<Problem> needToMerge(Operation.MergeLanes merge) {
    return Stream.concat(Stream.of(merge.lane()), merge.others().stream())
        .flatMap(lane -> needOnLane(Action.ADMINISTER, lane).stream())
        .findFirst();
  }

  private Optional<Problem> needToRead(String topic, String group) {
    return group.isEmpty() ? need(Action.CONSUME, topic) : needToJoin(topic, topic, group);
  }

  private Optional<Problem> needToRead(Operation.OnPartitions call) {
    TopicInfo topic = access.metadata().topic(call.topic()).orElse(null);
    if (topic == null || !(call instanceof Operation.OnOffsets offsets)) {
      return topic == null ? unknown(call.topic()) : needById(Action.CONSUME, topic);
    }
    return needById(Action.CONSUME, topic)
        .or(
            () ->
                access.metadata().groups().stream()
                    .filter(it -> it.id() == offsets.group() && it.topic() == topic.id())
                    .findAny()
                    .map(it -> needToJoin(topic.name(), topic.name(), it.name()))
                    .orElseGet(() -> defer("this node knows of no group " + offsets.group())));
  }

  private Optional<Problem> needQuota(Optional<Integer> storedIn, int bytes) {
    // What stores nothing, such as a group's progress, may let retention make room.
    int topic = storedIn.filter(_ -> bytes > 0).orElse(0);
    return access
        .quotas()
        .objection(principal, access.quotas().allowanceOf(principal), topic, bytes);
  }

  private Optional<Problem> needOnLane(Action action, long lane) {
    if (rules.allows(principal, action, Rules.ALL)) {
      return ALLOWED;
    }
    Optional<TopicInfo> topic = topicOf(lane);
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

  private Optional<Problem> audit(Optional<Problem> problem) {
    if (problem.isPresent()) {
      access.audit().onRefused(share == null ? "" : principal, connection, problem.get());
    }
    return problem;
  }

  @Override
  public Optional<Problem> revocation() {
    boolean known =
        access.rules().principal(certifiedName, token).filter(access.rules()::knows).isPresent();
    return share == null || known ? ALLOWED : audit(deny(principal + " has been revoked"));
  }

  @Override
  public boolean isFlooding() {
    return flooding;
  }

  @Override
  public Result censor(Result result) {
    return censor().censor(result);
  }

  private Censor censor() {
    return new Censor(rules, principal, access.metadata());
  }

  @Override
  public void onClosed() {
    if (share != null) {
      access.unseat(share);
      if (tunnelled) {
        access.unseat(share);
      }
      share = null;
    }
  }
}
