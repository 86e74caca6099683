package dev.braid.system;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.braid.api.MessageId;
import dev.braid.api.TopicSettings;
import dev.braid.protocol.Limits;
import dev.braid.protocol.codec.ByteWriter;
import dev.braid.protocol.codec.Checksum;
import dev.braid.protocol.model.ClusterView;
import dev.braid.protocol.model.Failure;
import dev.braid.protocol.model.HandlerHealth;
import dev.braid.protocol.model.Ids;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.Range;
import dev.braid.protocol.model.Records;
import dev.braid.protocol.model.SubKey;
import dev.braid.protocol.model.TopicInfo;
import dev.braid.protocol.wire.Operation;
import dev.braid.protocol.wire.Reply;
import dev.braid.protocol.wire.Request;
import dev.braid.protocol.wire.Result;
import dev.braid.protocol.wire.Ticket;
import dev.braid.system.Attack.Extreme;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Queue;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.atomic.AtomicLong;

/** Makes one connection's requests. Each is well formed, and uses what the node has told it. */
final class HostileRequests {
  /** Only appends that must be refused are numbered this high: for their stamps, or their keys. */
  static final long FORBIDDEN_SEQUENCE = 1L << 40;

  private static final int FRAME_FILLING_BYTES = 1_040_000;
  private static final String OVERSIZED_STRING = "\u0100" + "x".repeat(FRAME_FILLING_BYTES);
  private static final byte[] LARGE_VALUE = new byte[1_000_000];
  private static final int KEY_TRIES = 20;

  /** What all of an attack's connections aim at. */
  record Target(TopicInfo topic, TopicInfo foreign, NavigableMap<Long, LaneInfo> lanes) {
    static Target of(ClusterView view, TopicInfo topic, TopicInfo foreign) {
      NavigableMap<Long, LaneInfo> lanes = new TreeMap<>();
      view.openLanes(topic.id()).forEach(lane -> lanes.put(lane.range().start(), lane));
      return new Target(topic, foreign, lanes);
    }
  }

  private final Target target;
  private final List<LaneInfo> lanes;
  private final int log;
  private final String group;
  private final long id;
  private final AtomicLong grant;
  private final Random random;
  private final Queue<Ticket> tickets = new ArrayBlockingQueue<>(16);
  private long count;

  /** The {@code grant} is shared by the connections that act as one worker. */
  HostileRequests(Target target, int log, String group, long id, AtomicLong grant, Random random) {
    this.target = target;
    this.lanes = target.lanes.values().stream().filter(lane -> lane.log() == log).toList();
    this.log = log;
    this.group = group;
    this.id = id;
    this.grant = grant;
    this.random = random;
  }

  /** On the thread that reads the connection. */
  void onReply(Reply reply) {
    if (reply instanceof Reply.Assign assign) {
      grant.set(assign.grant());
    } else if (reply instanceof Reply.Answer(_, Result.Issued(Ticket ticket))) {
      tickets.offer(ticket);
    }
  }

  Request next(Attack.Step step) {
    Extreme extreme = step.extreme();
    long number = extreme == Extreme.HUGE ? Long.MAX_VALUE : 0;
    count++;
    return switch (step.kind()) {
      case APPEND -> append(extreme);
      case LOCATE -> new Request.Locate(extreme == Extreme.NONE ? log : random.nextInt());
      case STATUS -> status(extreme);
      case PROGRESS -> new Request.Progress(grant.get(), number, number, number);
      case RETURN -> new Request.Return(grant.get(), number, Optional.empty(), number);
      case FAILED -> new Request.Failed(grant.get(), failure(extreme, number));
      case FETCH_MAP -> call(new Operation.FetchMap(topic(extreme).name()));
      case DESCRIBE_CLUSTER -> call(new Operation.DescribeCluster(extreme != Extreme.NONE));
      case READ_LANE -> call(new Operation.ReadLane(lane(extreme), Range.ALL, number));
      case CREATE_OR_DELETE_TOPIC -> call(createOrDelete(extreme));
      case SEEK_GROUP -> call(new Operation.SeekGroup(topic(extreme).name(), group, number));
      case SPLIT_LANE -> call(new Operation.SplitLane(lane(extreme), 2 + random.nextInt(30)));
      case MERGE_LANES -> call(merge(extreme));
    };
  }

  private Request call(Operation operation) {
    return new Request.Call(count, operation, Optional.ofNullable(tickets.poll()));
  }

  private TopicInfo topic(Extreme extreme) {
    return extreme == Extreme.FOREIGN ? target.foreign : target.topic;
  }

  /** A log's own ID is a lane number that counts as past. */
  private long lane(Extreme extreme) {
    return switch (extreme) {
      case STALE -> log;
      case EARLY -> Ids.of(1_000_000_000L + random.nextInt(1_000_000), log);
      default -> lanes.isEmpty() ? log : lanes.get(random.nextInt(lanes.size())).id();
    };
  }

  private static String string(String usual, Extreme extreme) {
    return switch (extreme) {
      case LARGE -> "x".repeat(Limits.KEY_BYTES);
      case OVERSIZED -> OVERSIZED_STRING;
      default -> usual;
    };
  }

  private Request append(Extreme extreme) {
    byte[] record;
    LaneInfo lane;
    int tries = 0;
    do {
      record = record(extreme);
      lane = target.lanes.floorEntry(Records.position(record, 0, record.length)).getValue();
    } while (lane.log() != log && extreme != Extreme.STALE && ++tries < KEY_TRIES);
    boolean isOpen = extreme != Extreme.STALE && extreme != Extreme.EARLY;
    boolean isFuture = extreme == Extreme.HUGE;
    long sequence = count + (isFuture || extreme == Extreme.OVERSIZED ? FORBIDDEN_SEQUENCE : 0);
    long stamp = System.currentTimeMillis() + (isFuture ? Duration.ofDays(365).toMillis() : 0);
    return new Request.Append(
        topic(extreme).id(),
        isOpen ? lane.id() : lane(extreme),
        sequence,
        sequence,
        0,
        stamp,
        0,
        false,
        record);
  }

  private byte[] record(Extreme extreme) {
    byte[] key =
        (random.nextInt() + (extreme == Extreme.OVERSIZED ? OVERSIZED_STRING : "")).getBytes(UTF_8);
    ByteWriter out = new ByteWriter();
    out.int32(0).int64(id).varint(count).bytes(key).bytes(new byte[0]).varint(0);
    return Checksum.stamp(out.bytes(extreme == Extreme.LARGE ? LARGE_VALUE : new byte[8]).finish());
  }

  private Request status(Extreme extreme) {
    boolean isHuge = extreme == Extreme.HUGE;
    return new Request.Status(
        extreme == Extreme.OVERSIZED ? Integer.MAX_VALUE : topic(extreme).id(),
        extreme == Extreme.OVERSIZED ? OVERSIZED_STRING : group,
        id,
        extreme == Extreme.LARGE ? string("", extreme) : "",
        System.nanoTime(),
        true,
        HandlerHealth.UNKNOWN,
        isHuge ? Long.MAX_VALUE : 0,
        0,
        0,
        0,
        0,
        isHuge ? 1 : 16 << 20,
        1);
  }

  private Failure failure(Extreme extreme, long offset) {
    SubKey subKey = new SubKey(string("key", extreme), "");
    int attempts = extreme == Extreme.HUGE ? Integer.MAX_VALUE : 3;
    return new Failure(offset, new MessageId(id, 0), subKey, attempts, attempts, "failed");
  }

  private Operation createOrDelete(Extreme extreme) {
    String name = HostileTenant.PREFIX + "churn-" + random.nextInt(4);
    return random.nextBoolean()
        ? new Operation.DeleteTopic(name)
        : new Operation.CreateTopic(name, extreme == Extreme.NONE ? 1 : 500, TopicSettings.DEFAULT);
  }

  private Operation merge(Extreme extreme) {
    int others =
        switch (extreme) {
          case LARGE -> Limits.LIST_ITEMS;
          case OVERSIZED -> FRAME_FILLING_BYTES;
          default -> 1;
        };
    long other = extreme == Extreme.OVERSIZED ? 1 : lane(extreme);
    return new Operation.MergeLanes(lane(extreme), Collections.nCopies(others, other));
  }
}
