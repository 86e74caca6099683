package dev.braid.client.core.producer;

import static dev.braid.protocol.Invariant.check;

import dev.braid.client.core.Contact;
import dev.braid.protocol.Limits;
import dev.braid.protocol.codec.Format;
import dev.braid.protocol.model.Address;
import dev.braid.protocol.model.Ids;
import dev.braid.protocol.model.Message;
import dev.braid.protocol.model.Position;
import dev.braid.protocol.model.Range;
import dev.braid.protocol.model.Records;
import dev.braid.protocol.model.Routes;
import dev.braid.protocol.port.Connection;
import dev.braid.protocol.port.Host;
import dev.braid.protocol.port.Loop;
import dev.braid.protocol.wire.AcksWriter;
import dev.braid.protocol.wire.AppendsReader;
import dev.braid.protocol.wire.Refusal;
import dev.braid.protocol.wire.Reply;
import dev.braid.protocol.wire.Request;
import dev.braid.protocol.wire.Result;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;

/**
 * Takes a producer through a split, against a node that is only pretended. Otherwise its first real
 * one stops every client thread of its process for 20 ms, to load and link that code.
 */
public final class SealRehearsal {
  /** Reflection writes code for a record once it has been used about half this often. */
  private static final int TIMES = 256;

  private static final int SENDS = 8;
  private static final int WAYS = 4;
  private static final String KEY = "hot";
  private static final Address ADDRESS = new Address("node", 1);
  private static final long PARENT = Ids.LOGS + 1L;

  private final Tasks loop = new Tasks();
  private final Routes children = routesTo(cutKey(), PARENT + Ids.LOGS);
  private int saved;

  private SealRehearsal() {}

  public static void play() {
    for (int i = 0; i < TIMES; i++) {
      new SealRehearsal().playOnce();
    }
  }

  private void playOnce() {
    Host host = new Host(loop, (address, listener) -> new Node(listener), new Random(1));
    ProducerCore producer =
        new ProducerCore(
            host, new Contact(List.of(ADDRESS), ""), "rehearsal", new ProducerBudget(1));
    producer.adopt(new Result.TopicMap(1, 1, List.of(), routesTo(List.of(Range.ALL), PARENT)));
    for (int i = 0; i < SENDS; i++) {
      byte[] record = Records.encode(1, i, 0, Message.of(KEY, String.valueOf(i), new byte[0]));
      producer.send(
          new Send(record, Long.MAX_VALUE) {
            @Override
            protected void saved() {
              saved++;
            }

            @Override
            protected void failed(String reason) {}
          });
      loop.runFor(2 * Loop.MILLISECOND);
    }
    loop.runFor(Loop.SECOND);
    check(saved == SENDS, "the children save every send");
  }

  private static List<Range> cutKey() {
    Range key = Range.ofKey(KEY);
    List<Range> ranges = new ArrayList<>(List.of(new Range(0, key.start())));
    for (int i = 0; i < WAYS; i++) {
      ranges.add(key.part(i, WAYS));
    }
    ranges.add(new Range(key.end(), Position.END));
    return ranges;
  }

  private static Routes routesTo(List<Range> ranges, long firstLane) {
    List<Routes.ToLane> lanes = new ArrayList<>();
    for (Range range : ranges) {
      lanes.add(new Routes.ToLane(firstLane + (long) lanes.size() * Ids.LOGS, 0, range));
    }
    return new Routes(
        lanes,
        List.of(new Routes.ToLog(1, 1, 1, List.of(1))),
        List.of(new Routes.ToNode(1, ADDRESS)));
  }

  /** It has sealed the parent, and is busy. */
  private final class Node implements Connection {
    private final Listener producer;

    Node(Listener producer) {
      this.producer = producer;
      answer(new Reply.Welcome(Limits.PROTOCOL_VERSION, 1, 1, 0, 0));
    }

    @Override
    public void send(byte[] frame) {
      if (Request.CODEC.decode(frame) instanceof Request.Appends appends) {
        for (AppendsReader in = appends.reader(); in.next(); ) {
          if (in.lane() == PARENT) {
            answer(in.refused(new Refusal.Sealed(0, 0, 0, children)));
            var parent = new Reply.Moved.Ended(PARENT, Reply.Moved.Ended.UNSETTLED, 0);
            answer(new Reply.Moved(List.of(parent), 0, children));
          } else {
            answer(
                new AcksWriter()
                    .add(in.lane(), in.sequence(), in.digest(), true, 0, null)
                    .finish());
          }
        }
      }
    }

    private void answer(Reply reply) {
      loop.execute(() -> producer.onFrame(this, Reply.CODEC.encode(reply, Format.FIRST_ROLLING)));
    }

    @Override
    public boolean isWritable() {
      return true;
    }

    @Override
    public void expedite() {}

    @Override
    public void close() {}
  }

  /** A loop whose time passes only when it is told to. No two tasks share a nanosecond. */
  private static final class Tasks implements Loop {
    private final NavigableMap<Long, Runnable> due = new TreeMap<>();
    private long now = 3_600 * SECOND;

    void runFor(long nanos) {
      long end = now + nanos;
      while (!due.isEmpty() && due.firstKey() <= end) {
        now = due.firstKey();
        due.pollFirstEntry().getValue().run();
      }
      now = end;
    }

    @Override
    public void execute(Runnable task) {
      schedule(0, task);
    }

    @Override
    public void schedule(long delayNanos, Runnable task) {
      long at = now + Math.max(0, delayNanos);
      while (due.putIfAbsent(at, task) != null) {
        at++;
      }
    }

    @Override
    public long nanos() {
      return now;
    }

    @Override
    public long wallMillis() {
      return now / MILLISECOND;
    }
  }
}
