package dev.braid.system;

import static dev.braid.system.Tricks.hello;
import static dev.braid.system.Tricks.tokenIn;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.braid.broker.access.Rules;
import dev.braid.broker.cluster.PeerMessage;
import dev.braid.client.Admin;
import dev.braid.client.Braid;
import dev.braid.client.Producer;
import dev.braid.client.ProducerOptions;
import dev.braid.client.Worker;
import dev.braid.net.Tls;
import dev.braid.protocol.model.Address;
import dev.braid.protocol.model.ClusterView;
import dev.braid.protocol.model.Delivery;
import dev.braid.protocol.model.GroupSettings;
import dev.braid.protocol.model.HandlerHealth;
import dev.braid.protocol.model.Identities;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.Message;
import dev.braid.protocol.model.MessageId;
import dev.braid.protocol.model.NodeInfo;
import dev.braid.protocol.model.PassedNames;
import dev.braid.protocol.model.Range;
import dev.braid.protocol.model.Records;
import dev.braid.protocol.model.TopicInfo;
import dev.braid.protocol.model.TopicRole;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.protocol.wire.Operation;
import dev.braid.protocol.wire.Problem;
import dev.braid.protocol.wire.Refusal;
import dev.braid.protocol.wire.Reply;
import dev.braid.protocol.wire.Request;
import dev.braid.protocol.wire.Result;
import dev.braid.server.local.LocalNode;
import dev.braid.server.security.Authority;
import java.io.IOException;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** Attacks on who may do what. After each, no secret may be in any node's log or data. */
class AccessIT {
  private static final Message MESSAGE = Message.of("merchant", "order", new byte[8]);
  private static final String SECRET = "a-secret-of-mallory";
  private static final long OWN_ID = Identities.idOf(SECRET);
  private static final String WRONG_TOKEN = "braid_not_the_token";

  @RegisterExtension final TestCluster cluster = new TestCluster();
  @TempDir Path scratch;

  private Authority authority;
  private Path checkout;
  private Path mallory;
  private String token;

  @BeforeEach
  void start() throws IOException {
    authority = cluster.startSecure(3, Map.of("merge-quiet-millis", "600000"));
    cluster.admin.createTopic("pay", 1, TopicSettings.DEFAULT);
    cluster.admin.createTopic("vault", 1, TopicSettings.DEFAULT);
    checkout = authority.token("checkout");
    token = tokenIn(checkout);
    mallory = authority.client("mallory");
    authority.addRule("allow checkout produce pay*");
    authority.addRule("allow mallory produce pay");
    authority.addRule("allow mallory consume pay group ledger");
    authority.addRule("allow mallory administer scratch-*");
    for (LocalNode node : cluster.processes.nodes()) {
      Operation probe = new Operation.CreateTopic("scratch-0", 1, TopicSettings.DEFAULT);
      Wait.until(() -> assertThat(isDenied(node.address(), probe)).isFalse());
    }
  }

  @AfterEach
  void noSecretIsKept() throws IOException {
    String key = Files.readAllLines(authority.node(1, List.of()).resolve(Tls.KEY)).get(1);
    cluster.processes.kill();
    for (LocalNode node : cluster.processes.nodes()) {
      try (Stream<Path> files = Files.walk(node.log().getParent())) {
        for (Path file : files.filter(Files::isRegularFile).toList()) {
          String text = Files.readString(file, ISO_8859_1);
          assertThat(Stream.of(token, WRONG_TOKEN, SECRET, key).filter(text::contains))
              .as("%s", file)
              .isEmpty();
        }
      }
    }
    assertThat(Files.readString(authority.rules())).doesNotContain(token);
  }

  @Test
  void onlyThoseWithCredentialsGetInAndOnlyNodesSpeakAsNodes() throws Exception {
    Path forged = Authority.in(scratch.resolve("other")).node(2, List.of("127.0.0.1"));
    Files.copy(mallory.resolve(Tls.AUTHORITY), forged.resolve(Tls.AUTHORITY), REPLACE_EXISTING);
    Address node = cluster.processes.node(1).address();
    try (Load load = new Load(cluster.braid)) {
      try (Wire plain = new Wire(node)) {
        plain.send(hello(0, token));
        assertDenied(plain.next(), "needs TLS");
      }
      assertUnwelcome(checkout, hello(0, ""), "a certificate or a token is needed");
      assertUnwelcome(checkout, hello(0, WRONG_TOKEN), "unknown token");
      assertUnwelcome(checkout, hello(0, Rules.hash(token)), "unknown token");
      assertUnwelcome(authority.client("nobody"), hello(0, ""), "no rule names nobody");
      assertUnwelcome(checkout, hello(2, token), "certificate of node 2");
      assertUnwelcome(authority.client(Authority.ADMIN), hello(2, ""), "certificate of node 2");
      assertUnwelcome(authority.node(3, List.of()), hello(2, ""), "certificate of node 2");
      assertThatThrownBy(() -> assertUnwelcome(forged, hello(2, ""), ""))
          .isInstanceOf(IOException.class);
      try (Wire wire = greeted(node)) {
        wire.frame(PeerMessage.CODEC.encode(new PeerMessage.Relayed(false, 0, List.of())));
        assertThat(wire.next()).isInstanceOf(Reply.Goodbye.class);
      }
      load.split("merchant-1");
      cluster.processes.node(2).kill();
      cluster.processes.start();
      load.check();
    }
  }

  @Test
  void aClientGivesItsTokenOnlyToANodeAtTheAddressThatItDialled() throws Exception {
    Path forged = Authority.in(scratch.resolve("other")).node(1, List.of("127.0.0.1"));
    for (Path impostor : List.of(forged, mallory, authority.node(9, List.of("elsewhere")))) {
      assertThat(bytesHeardBy(impostor)).as("%s", impostor).isZero();
    }
    assertThat(bytesHeardBy(authority.node(1, List.of()))).isPositive();
    Braid.Builder inTheClear = Braid.builder().seeds(cluster.processes.seeds()).token(token);
    assertThatThrownBy(inTheClear::build).hasMessageContaining("only sent over TLS");
  }

  private int bytesHeardBy(Path impostor) throws IOException {
    try (ServerSocket port =
            Tricks.context(impostor).getServerSocketFactory().createServerSocket(0);
        Braid braid =
            Braid.builder()
                .seeds(List.of(new Address("127.0.0.1", port.getLocalPort())))
                .credentials(checkout)
                .timeout(Duration.ofSeconds(10))
                .build()) {
      var _ = CompletableFuture.runAsync(braid.admin()::cluster, Thread::startVirtualThread);
      try (Socket socket = port.accept()) {
        return Math.max(0, socket.getInputStream().read(new byte[100]));
      } catch (IOException hungUp) {
        return 0;
      }
    }
  }

  @Test
  void whatNoRuleAllowsIsDenied() {
    long vault = lane("vault").id();
    List<Operation> denied =
        List.of(
            new Operation.FetchMap("vault"),
            new Operation.FetchMap("payroll"),
            new Operation.Inspect(),
            new Operation.Vouch(0, 0, "trust me\nAUDIT: forged"),
            new Operation.DrainNode(1, true),
            new Operation.CreateTopic("mine", 1, TopicSettings.DEFAULT),
            new Operation.AlterTopic("pay", TopicSettings.DEFAULT),
            new Operation.DeleteTopic("pay"),
            new Operation.EnsureGroup("pay", "fraud", GroupSettings.DEFAULT),
            new Operation.SeekGroup("pay", "ledger", 0),
            new Operation.SetDeadLetters("pay", "ledger", "scratch-dead", 2),
            new Operation.SetDeadLetters("scratch-1", "mine", "pay", 2),
            new Operation.SkipMessage(vault, 1, new MessageId(1, 1)),
            new Operation.DeadLetterMessage(vault, 1, new MessageId(1, 1)),
            new Operation.ReleaseSubKey(vault, 1, 1, 0),
            new Operation.DeleteGroup("pay", "ledger"),
            new Operation.ReadLane(vault, Range.ALL, 0),
            new Operation.SearchLane(vault, Range.ALL, 0, 1),
            new Operation.LocateTimes(vault, 0, 1),
            new Operation.DateCopies(vault),
            new Operation.DescribeCopy("vault", ""),
            new Operation.ReadPartitions(vault, lane("vault").topic(), 1, List.of(), 1, 0),
            new Operation.LocateOffsets(vault, lane("vault").topic(), List.of(), 0),
            new Operation.FetchOffsets(vault, lane("vault").topic(), 1, List.of()),
            new Operation.CommitOffsets(
                vault, lane("vault").topic(), 1, List.of(), Optional.empty()),
            new Operation.FetchHolders(vault, lane("vault").topic(), 1, List.of()),
            new Operation.ClaimPartitions(vault, lane("vault").topic(), 1, List.of(), List.of(), 0),
            new Operation.ImportRecords(vault, 0, List.of()),
            new Operation.ImportNumbers(vault, PassedNames.NONE),
            new Operation.ExportNames(vault, lane("vault").topic(), 0),
            new Operation.FinishRestore("pay", 1),
            new Operation.SetRole("pay", 1, TopicRole.FENCED, 1),
            new Operation.CreateTopic("mine.fenced-00000001", 1, TopicSettings.DEFAULT),
            new Operation.FollowGroup("pay.standby-00000001", "ledger", 1, true, false),
            new Operation.WriteStandby(vault, "pay.standby-00000001", List.of()),
            new Operation.ExportNumbers(vault, lane("vault").topic(), 0),
            new Operation.InspectLanes(vault, lane("vault").topic()),
            new Operation.SplitLane(vault, 2),
            new Operation.MoveLane(vault, 1),
            new Operation.MergeLanes(vault, List.of()));
    for (Address node : cluster.processes.seeds()) {
      assertThat(denied).allMatch(operation -> isDenied(node, operation));
    }
    try (Braid braid = cluster.connect(mallory);
        Admin admin = braid.admin()) {
      admin.createTopic("scratch-1", 1, TopicSettings.DEFAULT);
      for (Address node : cluster.processes.seeds()) {
        assertDenied(merge(node, lane("scratch-1").id(), vault), "may not administer topic #");
      }
      ClusterView view = admin.cluster();
      assertThat(view.topics()).extracting(TopicInfo::name).contains("pay").doesNotContain("vault");
      assertThat(view.lanes()).extracting(LaneInfo::id).doesNotContain(vault);
    }
  }

  @Test
  void writesAreBoundWhetherDirectOrRelayed() throws Exception {
    LaneInfo pay = lane("pay");
    LaneInfo vault = lane("vault");
    int leader = cluster.admin.cluster().log(vault.log()).orElseThrow().leader();
    try (Braid braid = cluster.connect(checkout);
        Producer victim = braid.producer("pay")) {
      MessageId first = victim.send(MESSAGE).join();
      for (Address node : cluster.processes.seeds()) {
        try (Wire wire = greeted(node)) {
          assertRefused(wire, leader, append(pay.topic(), pay, OWN_ID), "has not proved");
          wire.send(new Request.Prove(SECRET));
          assertRefused(wire, leader, append(vault.topic(), vault, OWN_ID), "may not produce");
          // Were this stored, a ledger would drop the victim's next message as a duplicate.
          assertRefused(wire, leader, append(pay.topic(), pay, victim.id()), "has not proved");
          wire.send(new Request.Relay(leader, encode(append(pay.topic(), vault, OWN_ID))));
          assertThat(wire.next()).isInstanceOf(Reply.Refused.class);
          wire.send(new Request.Prove("another"));
          assertThat(wire.next()).isInstanceOf(Reply.Goodbye.class);
        }
      }
      MessageId second = victim.send(MESSAGE).join();
      assertThat(stored(pay)).containsExactly(first, second);
      assertThat(stored(vault)).isEmpty();
    }
    try (Braid braid = cluster.connect(mallory);
        Producer relayed =
            braid.producer("pay", ProducerOptions.DEFAULT.withDirectConnections(1))) {
      MessageId third = relayed.send(MESSAGE).join();
      assertThat(stored(pay)).endsWith(third);
    }
  }

  @Test
  void nobodyActsAsAnothersWorkerOrJoinsAnothersGroup() throws Exception {
    BlockingQueue<Delivery> deliveries = new LinkedBlockingQueue<>();
    LaneInfo pay = lane("pay");
    try (Worker victim = cluster.braid.worker("pay", "fraud", deliveries::add);
        Producer producer = cluster.braid.producer("pay")) {
      victim.ready().join();
      for (Address node : cluster.processes.seeds()) {
        for (Request attack :
            List.of(
                status(pay, "ledger", victim.id()),
                status(pay, "fraud", OWN_ID),
                new Request.Progress(pay.id(), 1_000, 1_000, 1_000),
                new Request.Return(pay.id(), 1_000))) {
          try (Wire wire = greeted(node)) {
            wire.send(new Request.Prove(SECRET));
            wire.send(attack);
            assertDenied(wire.next(), "mallory");
          }
        }
      }
      assertThat(producer.send(MESSAGE).join()).isEqualTo(deliveries.take().id());
    }
  }

  /** The node at a tunnel's far end trusts the one at its near end. */
  @Test
  void aTunnelGivesNoMoreRights() throws Exception {
    NodeInfo far = cluster.admin.cluster().nodes().getFirst().info();
    NodeInfo near = cluster.admin.cluster().nodes().getLast().info();
    Request join = status(lane("pay"), "fraud", OWN_ID);
    try (Wire wire = greeted(near.address())) {
      wire.send(new Request.Prove(SECRET));
      wire.send(new Request.Tunnel(far.id()));
      assertThat(((Reply.Welcome) wire.next()).node()).isEqualTo(far.id());
      wire.send(join);
      assertDenied(wire.next(), "mallory");
    }
  }

  @Test
  void aRevocationCutsOffThoseAlreadyConnected() throws Exception {
    BlockingQueue<Delivery> deliveries = new LinkedBlockingQueue<>();
    try (Braid byToken = cluster.connect(checkout);
        Braid byCertificate = cluster.connect(mallory);
        Producer producer = byToken.producer("pay");
        Worker worker = byCertificate.worker("pay", "ledger", deliveries::add)) {
      worker.ready().join();
      assertThat(producer.send(MESSAGE).join()).isEqualTo(deliveries.take().id());
      String rules = Files.readString(authority.rules());
      Path next = authority.rules().resolveSibling("next");
      Files.writeString(next, rules.replaceAll("token checkout.*|allow mallory consume.*", ""));
      Files.move(next, authority.rules(), ATOMIC_MOVE);
      String firstFailure =
          Wait.untilNot(
              "", () -> producer.send(MESSAGE).handle((_, e) -> e == null ? "" : "" + e).join());
      assertThat(firstFailure).contains("revoked");
      // On a slow machine a copy of that send may be unanswered, which leaves it in doubt.
      if (!firstFailure.contains("not written")) {
        assertThat(firstFailure).contains("unknown: ");
        Wait.until(
            () -> {
              Message later = Message.of("merchant", "order" + System.nanoTime(), new byte[8]);
              assertThatThrownBy(() -> producer.send(later).join())
                  .hasMessageContainingAll("not written", "token");
            });
      }
      assertThatThrownBy(worker.stopped()::join).hasMessageContaining("may not consume");
    }
  }

  @Test
  void aProducerThatWasIdleIsToldOfItsRevocation() throws Exception {
    ProducerOptions options = ProducerOptions.DEFAULT.withDeadline(Duration.ofSeconds(10));
    try (Braid byToken = cluster.connect(checkout);
        Producer producer = byToken.producer("pay", options)) {
      producer.send(MESSAGE).join();
      Path next = authority.rules().resolveSibling("next");
      Files.writeString(
          next, Files.readString(authority.rules()).replaceAll("token checkout.*", ""));
      Files.move(next, authority.rules(), ATOMIC_MOVE);
      Thread.sleep(8_000);
      assertThatThrownBy(producer.send(MESSAGE)::join)
          .hasMessageContaining("token")
          .hasMessageNotContaining("deadline");
    }
  }

  private LaneInfo lane(String topic) {
    ClusterView view = cluster.admin.cluster();
    return view.openLanes(view.topic(topic).orElseThrow().id()).getFirst();
  }

  private List<MessageId> stored(LaneInfo lane) {
    return cluster.admin.readLane(lane.id(), lane.range(), 0).deliveries().stream()
        .map(Delivery::id)
        .toList();
  }

  private static Request.Appends append(int topic, LaneInfo lane, long producer) {
    byte[] record = Records.encode(new MessageId(producer, 1), MESSAGE);
    return Request.Appends.of(
        topic, lane.id(), 1, 1, 0, System.currentTimeMillis(), 0, false, record);
  }

  private static Request.Status status(LaneInfo lane, String group, long worker) {
    return new Request.Status(
        lane.topic(),
        group,
        worker,
        "",
        Long.MAX_VALUE,
        true,
        HandlerHealth.UNKNOWN,
        0,
        0,
        0,
        0,
        0,
        1);
  }

  private static byte[] encode(Request request) {
    return Request.CODEC.encode(request);
  }

  private Wire greeted(Address node) throws IOException {
    Wire wire = Tricks.dial(node, Tricks.context(mallory));
    wire.greet();
    return wire;
  }

  /** Asks again only while the node has yet to hear of the new lane. Success fails at once. */
  private Problem merge(Address node, long newLane, long other) {
    Problem early = new Problem(Problem.Code.UNAVAILABLE, "this node knows of no lane " + newLane);
    return Wait.untilNot(
        early,
        () ->
            problem(node, new Operation.MergeLanes(newLane, List.of(other)))
                .orElseThrow(() -> new AssertionError(node + " allowed the merge")));
  }

  private boolean isDenied(Address node, Operation operation) {
    return problem(node, operation).filter(it -> it.code() == Problem.Code.DENIED).isPresent();
  }

  private Optional<Problem> problem(Address node, Operation operation) {
    try (Wire wire = Tricks.dial(node, Tricks.context(mallory))) {
      wire.send(hello(0, ""));
      if (wire.next() instanceof Reply.Goodbye(Problem problem)) {
        return Optional.of(problem);
      }
      wire.send(new Request.Call(1, operation));
      return ((Reply.Answer) wire.next()).result() instanceof Result.Failed(Problem problem)
          ? Optional.of(problem)
          : Optional.empty();
    } catch (IOException e) {
      throw new AssertionError(e);
    }
  }

  private void assertUnwelcome(Path as, Request.Hello hello, String why) throws IOException {
    try (Wire wire = Tricks.dial(cluster.processes.node(1).address(), Tricks.context(as))) {
      wire.send(hello);
      assertDenied(wire.next(), why);
      assertThat(wire.isClosedByTheNode()).isTrue();
    }
  }

  private static void assertRefused(Wire wire, int leader, Request.Appends append, String why)
      throws IOException {
    for (Request request : List.of(append, new Request.Relay(leader, encode(append)))) {
      wire.send(request);
      Problem problem = ((Refusal.Rejected) ((Reply.Refused) wire.next()).refusal()).problem();
      assertDenied(problem, why);
    }
  }

  private static void assertDenied(Reply reply, String why) {
    assertDenied(((Reply.Goodbye) reply).problem(), why);
  }

  private static void assertDenied(Problem problem, String why) {
    assertThat(problem.code()).isEqualTo(Problem.Code.DENIED);
    assertThat(problem.message()).contains(why);
  }
}
