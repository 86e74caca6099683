package dev.braid.system;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.braid.client.BraidException;
import dev.braid.client.Producer;
import dev.braid.client.Worker;
import dev.braid.protocol.Limits;
import dev.braid.protocol.model.Address;
import dev.braid.protocol.model.ClusterView;
import dev.braid.protocol.model.Delivery;
import dev.braid.protocol.model.Failure;
import dev.braid.protocol.model.HandlerHealth;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.Message;
import dev.braid.protocol.model.MessageId;
import dev.braid.protocol.model.Range;
import dev.braid.protocol.model.Records;
import dev.braid.protocol.model.SubKey;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.protocol.wire.Operation;
import dev.braid.protocol.wire.Problem;
import dev.braid.protocol.wire.Reply;
import dev.braid.protocol.wire.Request;
import dev.braid.server.local.LocalNode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Bad input gets a clear error, and harms nobody else. */
class BadInputIT {
  @RegisterExtension final TestCluster cluster = new TestCluster();

  @BeforeEach
  void start() {
    cluster.start(3, Map.of());
  }

  @Test
  void badFramesEndOnlyTheirOwnConnection() throws Exception {
    try (Load load = new Load(cluster.braid)) {
      for (LocalNode node : cluster.processes.nodes()) {
        try (Wire bystander = new Wire(node.address());
            Wire unfinished = new Wire(node.address())) {
          bystander.greet();
          unfinished.claim(Limits.REQUEST_BYTES, new byte[10]);
          sendMalformedFrames(node.address());
          sendDamagedRecords(node.address());
          sendOddRequests(node.address());
          bystander.send(new Request.Call(7, new Operation.Inspect()));
          assertThat(bystander.next()).isInstanceOf(Reply.Answer.class);
        }
      }
      load.check();
    }
  }

  /** Either crowd would fill a node's memory more than once, if it were let. */
  @Test
  void crowdsThatNeverFinishAFrameOrNeverReadHarmNobodyElse() throws Exception {
    List<Wire> crowd = new ArrayList<>();
    try (Load load = new Load(cluster.braid)) {
      LaneInfo lane = cluster.admin.cluster().lanes().getFirst();
      Wait.until(
          () ->
              assertThat(cluster.admin.readLane(lane.id(), Range.ALL, 0).items())
                  .hasSizeGreaterThan(200_000));
      int leader = cluster.admin.cluster().log(lane.log()).orElseThrow().leader();
      Request read = new Request.Call(1, new Operation.ReadLane(lane.id(), Range.ALL, 0));
      for (int i = 0; i < 1_500; i++) {
        crowd.add(new Wire(cluster.processes.node(leader).address()));
        try {
          crowd.getLast().greet();
          for (int reads = i % 50 == 0 ? 300 : 0; reads > 0; reads--) {
            crowd.getLast().send(read);
          }
          crowd.getLast().claim(Limits.REQUEST_BYTES, new byte[150_000]);
        } catch (IOException hungUpOn) {
          // As it deserved.
        }
      }
      load.check();
      cluster.awaitHealthy();
    } finally {
      for (Wire wire : crowd) {
        wire.close();
      }
    }
  }

  @Test
  void messagesOfTheLargestSizeArriveWholeAndLargerOnesAreRefused() throws Exception {
    cluster.admin.createTopic("large", 2, TopicSettings.DEFAULT);
    BlockingQueue<Delivery> deliveries = new LinkedBlockingQueue<>();
    List<Message> messages = new ArrayList<>();
    List<CompletableFuture<MessageId>> sends = new ArrayList<>();
    Random random = new Random(1);
    try (Producer producer = cluster.braid.producer("large");
        Worker _ = cluster.braid.worker("large", "readers", deliveries::add)) {
      assertThatThrownBy(() -> producer.send(Message.of("k", "", new byte[Limits.MESSAGE_BYTES])))
          .hasMessageContaining("the limit is " + Limits.MESSAGE_BYTES);
      for (int i = 0; i < 100; i++) {
        byte[] value = new byte[Limits.MESSAGE_BYTES - 1];
        random.nextBytes(value);
        messages.add(Message.of("k", "", value));
        sends.add(producer.send(messages.getLast()));
      }
      for (int i = 0; i < messages.size(); i++) {
        Delivery delivery = deliveries.take();
        while (delivery.id().counter() < sends.get(i).join().counter()) {
          delivery = deliveries.take(); // A redelivery.
        }
        assertThat(delivery.id()).isEqualTo(sends.get(i).join());
        assertThat(delivery.message().value()).isEqualTo(messages.get(i).value());
      }
    }
  }

  @Test
  void whatDoesNotExistOrMakesNoSenseIsNamed() {
    try (Producer producer = cluster.braid.producer("nope");
        Worker worker = cluster.braid.worker("nope", "g", _ -> {})) {
      assertThatThrownBy(producer.ready()::join).hasMessageContaining("nope");
      assertThatThrownBy(() -> producer.send(Message.of("k", "", new byte[1])).join())
          .hasMessageContainingAll("not written", "nope");
      assertThatThrownBy(worker.ready()::join).hasMessageContaining("nope");
    }
    cluster.admin.createTopic("t", 1, TopicSettings.DEFAULT);
    long lane = cluster.admin.cluster().lanes().getFirst().id();
    refused(Problem.Code.UNKNOWN_TOPIC, () -> cluster.admin.deleteTopic("nope"));
    refused(Problem.Code.UNKNOWN_GROUP, () -> cluster.admin.seekGroup("t", "nope", 0));
    refused(Problem.Code.ALREADY_EXISTS, () -> create("t", 2));
    refused(Problem.Code.INVALID, () -> create("", 1));
    refused(Problem.Code.INVALID, () -> create("u", 0));
    refused(Problem.Code.INVALID, () -> create("u", Integer.MAX_VALUE));
    refused(Problem.Code.INVALID, () -> cluster.admin.splitLane(lane, 1));
    refused(Problem.Code.INVALID, () -> cluster.admin.splitLane(lane, Integer.MAX_VALUE));
    refused(Problem.Code.INVALID, () -> cluster.admin.drainNode(99, true));
  }

  private void create(String topic, int lanes) {
    cluster.admin.createTopic(topic, lanes, TopicSettings.DEFAULT);
  }

  private static void refused(Problem.Code code, Runnable operation) {
    assertThatThrownBy(operation::run)
        .isInstanceOfSatisfying(
            BraidException.class, e -> assertThat(e.code()).as(e.getMessage()).isEqualTo(code));
  }

  private interface Misdeed {
    void commit(Wire wire) throws IOException;
  }

  private static void sendMalformedFrames(Address node) throws IOException {
    byte[] call = Request.CODEC.encode(new Request.Call(1, new Operation.FetchMap(Load.TOPIC)));
    List<Misdeed> misdeeds =
        List.of(
            wire -> wire.frame(new byte[0]),
            wire -> wire.frame(new byte[] {(byte) 200, 1, 2}),
            wire -> wire.frame(Arrays.copyOf(call, call.length - 1)),
            wire -> wire.frame(Arrays.copyOf(call, call.length + 1)),
            wire -> wire.claim(Limits.REQUEST_BYTES + 1, new byte[0]),
            wire -> wire.claim(-1, new byte[0]),
            wire -> wire.claim(0x47455420, "/ HTTP/1.1\r\n\r\n".getBytes(UTF_8)));
    for (Misdeed misdeed : misdeeds) {
      expectGoodbye(node, Problem.Code.MALFORMED, misdeed);
      expectGoodbye(
          node,
          Problem.Code.MALFORMED,
          wire -> {
            wire.greet();
            misdeed.commit(wire);
          });
    }
    expectGoodbye(node, Problem.Code.MALFORMED, wire -> wire.frame(call));
    expectGoodbye(
        node, Problem.Code.UNSUPPORTED_VERSION, wire -> wire.send(new Request.Hello(5, 0, 0, "")));
    try (Wire truncated = new Wire(node)) {
      truncated.greet();
      truncated.claim(call.length + 1, call);
    }
  }

  private static void expectGoodbye(Address node, Problem.Code code, Misdeed misdeed)
      throws IOException {
    try (Wire wire = new Wire(node)) {
      misdeed.commit(wire);
      Problem problem = ((Reply.Goodbye) wire.next()).problem();
      assertThat(problem.code()).as(problem.message()).isEqualTo(code);
      assertThat(wire.isClosedByTheNode()).isTrue();
    }
  }

  /** Were one of these stored, the check of the history would find a stranger in its lane. */
  private void sendDamagedRecords(Address node) throws IOException {
    for (LaneInfo lane : cluster.admin.cluster().lanes()) {
      byte[] flipped = recordIn(lane, true);
      flipped[flipped.length - 1] ^= 1;
      for (byte[] record : List.of(flipped, new byte[0], new byte[3], recordIn(lane, false))) {
        try (Wire wire = new Wire(node)) {
          long now = wire.greet();
          wire.send(Request.Appends.of(lane.topic(), lane.id(), 0, 0, 0, now, 0, false, record));
          assertThat(wire.next()).isInstanceOfAny(Reply.Refused.class, Reply.Goodbye.class);
        }
      }
    }
  }

  private static byte[] recordIn(LaneInfo lane, boolean inside) {
    int key = 0;
    while (lane.range().overlaps(Range.ofKey("k" + key)) != inside) {
      key++;
    }
    return Records.encode(new MessageId(42, 0), Message.of("k" + key, "", new byte[8]));
  }

  /** Well-formed requests whose numbers mean nothing. The node need only answer or hang up. */
  private void sendOddRequests(Address node) throws IOException {
    ClusterView view = cluster.admin.cluster();
    List<Request> requests = new ArrayList<>();
    for (long odd : new long[] {0, -1, 1, 9_999, 990_001, Long.MAX_VALUE, Long.MIN_VALUE}) {
      Request.Appends append =
          Request.Appends.of(
              (int) odd,
              odd,
              odd,
              odd,
              (int) odd,
              odd,
              (int) odd,
              false,
              recordIn(view.lanes().getFirst(), true));
      requests.addAll(
          List.of(
              append,
              new Request.Relay((int) odd, Request.CODEC.encode(append)),
              new Request.Relay((int) odd, new byte[3]),
              new Request.Locate((int) odd),
              new Request.Progress(odd, odd, odd, odd),
              new Request.Return(odd, odd),
              new Request.Failed(
                  odd,
                  new Failure(
                      odd, new MessageId(odd, odd), new SubKey("", ""), (int) odd, (int) odd, "")),
              new Request.Call(odd, new Operation.ReleaseSubKey(odd, (int) odd, odd, odd)),
              new Request.Status(
                  (int) odd,
                  "none",
                  odd,
                  "",
                  odd,
                  true,
                  HandlerHealth.FAILING,
                  odd,
                  Double.NaN,
                  Double.NaN,
                  (int) odd,
                  (int) odd,
                  (int) odd),
              new Request.Call(odd, new Operation.SplitLane(odd, (int) odd)),
              new Request.Call(odd, new Operation.ReadLane(odd, Range.ALL, odd))));
      for (LaneInfo lane : view.lanes()) {
        requests.add(new Request.Call(odd, new Operation.ReadLane(lane.id(), Range.ALL, odd)));
        requests.add(
            new Request.Call(odd, new Operation.SearchLane(lane.id(), Range.ALL, odd, -odd)));
        requests.add(new Request.Call(odd, new Operation.LocateTimes(lane.id(), odd, -odd)));
        requests.add(
            new Request.Call(
                odd, new Operation.ImportRecords(lane.id(), odd, List.of(new byte[3]))));
        requests.add(
            new Request.Call(odd, new Operation.MergeLanes(lane.id(), List.of(odd, lane.id()))));
      }
    }
    for (Request request : requests) {
      try (Wire wire = new Wire(node)) {
        wire.greet();
        wire.send(request);
        wire.send(new Request.Call(7, new Operation.Inspect()));
        wire.next();
      }
    }
  }
}
