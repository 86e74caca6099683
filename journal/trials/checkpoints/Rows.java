import dev.braid.broker.lane.*;
import dev.braid.log.Point;
import dev.braid.log.store.*;
import dev.braid.protocol.codec.*;
import dev.braid.protocol.model.*;
import dev.braid.protocol.wire.*;
import java.lang.management.*;
import java.lang.reflect.*;
import java.util.*;
import java.util.function.*;

/**
 * One replica applies thin producers' appends, and closes a segment after every 200,000. It runs on
 * the jars of any commit: java -cp 'JARS/*' Rows.java PRODUCERS LANES CONFIRMING
 */
public class Rows {
  static final int LOG = 1,
      FORMAT = Format.CURRENT,
      IN_ENTRY = 250,
      IN_SEGMENT = 200_000,
      SEGMENTS = 24;
  static final long MILLIS = 1_700_000_000_000L;
  static final ThreadMXBean CPU = ManagementFactory.getThreadMXBean();
  static long index;

  public static void main(String[] args) throws Exception {
    int producers = Integer.parseInt(args[0]), count = Integer.parseInt(args[1]);
    boolean confirming = Boolean.parseBoolean(args[2]);
    List<LaneInfo> infos = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      var origin = new LaneInfo.Origin(Range.ALL, LOG, 0, 0);
      infos.add(new LaneInfo(Ids.of(2L * i + 1, LOG), 1, Range.ALL, 0, List.of(), origin));
    }
    Lanes lanes = new Lanes(LOG, new byte[0], FORMAT);
    Batch first = new Batch(new LogClock(MILLIS, 0), FORMAT);
    var topic = new TopicInfo(1, "t", count, TopicSettings.DEFAULT, MILLIS);
    first.add(new Command.Adopt(1, 1, List.of(topic), List.of(), infos));
    apply(lanes, first, 1);

    Random random = new Random(1);
    long[] next = new long[producers];
    Message message = Message.of("merchant", "order", new byte[256]);
    List<Double> applying = new ArrayList<>(), closing = new ArrayList<>();
    int bytes = 0;
    for (int segment = 1; segment <= SEGMENTS; segment++) {
      long spent = 0;
      for (int left = IN_SEGMENT; left > 0; left -= IN_ENTRY) {
        long now = MILLIS + 4 * index;
        Batch batch = new Batch(new LogClock(now, now - MILLIS), FORMAT);
        for (int i = 0; i < IN_ENTRY; i++) {
          int producer = random.nextInt(producers);
          long number = next[producer]++, lane = infos.get(random.nextInt(count)).id();
          byte[] record = Records.encode(1 + producer * 7_919_000_003L, number, 0, message);
          var out = new AppendsWriter(1);
          out.add(lane, number, number, i, now, 0, false, 0, null, record, 0, record.length);
          Object frame =
              confirming
                  ? AppendsWriter.class.getMethod("finishRequest", long.class).invoke(out, number)
                  : out.finishRequest();
          batch.add(new Append(((Request.Appends) frame).first()) {});
        }
        spent += apply(lanes, batch, segment);
      }
      long began = CPU.getCurrentThreadCpuTime();
      Object state = lanes.snapshot(segment, FORMAT).state();
      long closed = CPU.getCurrentThreadCpuTime();
      bytes = ((byte[]) (state instanceof Supplier<?> later ? later.get() : state)).length;
      lanes.onArchived(segment);
      if (segment > SEGMENTS / 2) {
        applying.add((double) spent / IN_SEGMENT);
        closing.add((closed - began) / 1e6);
      }
    }
    Collections.sort(applying);
    Collections.sort(closing);
    System.out.printf(
        "held %d kB; state %d kB; closing %.1f ms, at most %.1f; applying %.0f ns a message%n",
        lanes.deduplicationBytes() / 1000,
        bytes / 1000,
        closing.get(closing.size() / 2),
        closing.getLast(),
        applying.get(applying.size() / 2));
  }

  static long apply(Lanes lanes, Batch batch, int segment) throws Exception {
    Method create =
        Arrays.stream(Entry.class.getDeclaredMethods())
            .filter(it -> it.getName().equals("create"))
            .findAny()
            .orElseThrow();
    create.setAccessible(true);
    var point = new Point(1, ++index);
    var commit = new Commit(index - 1, List.of());
    Entry entry =
        (Entry)
            create.invoke(
                null, LOG, point, commit, 1L, Entry.Kind.DATA, false, FORMAT, batch.body());
    Field number = Entry.class.getDeclaredField("segment");
    number.setAccessible(true);
    number.setInt(entry, segment);
    long began = CPU.getCurrentThreadCpuTime();
    lanes.apply(entry, entry.frame(), Lanes.Outcomes.IGNORED);
    return CPU.getCurrentThreadCpuTime() - began;
  }
}
