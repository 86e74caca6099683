package dev.braid.architecture;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.broker.lane.Append;
import dev.braid.broker.lane.Batch;
import dev.braid.broker.lane.Command;
import dev.braid.broker.lane.Lanes;
import dev.braid.broker.lane.LogClock;
import dev.braid.broker.node.MetadataFile;
import dev.braid.log.Point;
import dev.braid.log.store.Archive;
import dev.braid.log.store.Commit;
import dev.braid.log.store.Entry;
import dev.braid.log.store.SmallFile;
import dev.braid.protocol.codec.ByteWriter;
import dev.braid.protocol.codec.Codec;
import dev.braid.protocol.model.Era;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.Message;
import dev.braid.protocol.model.MessageId;
import dev.braid.protocol.model.Page;
import dev.braid.protocol.model.Range;
import dev.braid.protocol.model.Records;
import dev.braid.protocol.model.TopicInfo;
import dev.braid.protocol.wire.AcksWriter;
import dev.braid.protocol.wire.AppendsReader;
import dev.braid.protocol.wire.AppendsWriter;
import dev.braid.protocol.wire.NumberOutcome;
import dev.braid.protocol.wire.Numbering;
import dev.braid.protocol.wire.Reply;
import dev.braid.protocol.wire.Request;
import java.lang.reflect.Constructor;
import java.lang.reflect.Method;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/** A sample of each layout that is written without a codec, from the code that writes it. */
final class FixedLayouts {
  private static final int LOG = 1;
  private static final long LANE = 10_001;
  private static final long MILLIS = 1_700_000_000_000L;
  private static final Message MESSAGE =
      new Message("shop", "order", Map.of("trace", new byte[] {7}), new byte[] {1, 2, 3});
  private static final byte[] RECORD = Records.encode(5, 6, 7, MESSAGE);

  final Map<String, byte[]> bytes = new TreeMap<>();
  private final int format;

  FixedLayouts(int format) throws ReflectiveOperationException {
    this.format = format;
    bytes.put("a message", RECORD);
    bytes.put("a frame", Request.CODEC.encode(new Request.Locate(LOG), format));
    bytes.put("a small file", SmallFile.encode(Codec.of(Integer.class), 9, format));
    bytes.put("a saved directory", MetadataFile.encode(Codec.of(Integer.class), 9, format));
    AcksWriter acks = new AcksWriter().add(LANE, 2, 3, true, 40, null);
    Stream.of(NumberOutcome.values()).forEach(it -> acks.add(LANE, 4, 5, false, 0, it));
    bytes.put("acknowledgements", Reply.CODEC.encode(acks.finish(), format));
    // The sample topic of format 6 takes no appends.
    addLog((TopicInfo) new Samples(Math.min(format, 5)).of(TopicInfo.class, 0));
    addDeadLetter();
  }

  /** The state has a producer's sequence, and a named one's watermarks. */
  private void addLog(TopicInfo topic) throws ReflectiveOperationException {
    byte[] row = Records.encodeNumbered(8, 9, MESSAGE);
    var numbering = new Numbering(3, 2, Numbering.NONE, Range.ALL, 60_000);
    byte[] appends =
        new AppendsWriter(topic.id())
            .add(LANE, 0, 0, 11, MILLIS, 1, false, 12, null, RECORD, 0, RECORD.length)
            .add(LANE, 1, 0, 13, MILLIS + 1, 1, true, 12, numbering, row, 0, row.length)
            .finish();
    bytes.put("appends", appends);

    Batch batch = new Batch(new LogClock(MILLIS, 1_000), format);
    var lane =
        new LaneInfo(
            LANE, topic.id(), Range.ALL, 0, List.of(), new LaneInfo.Origin(Range.ALL, LOG, 0, 0));
    batch.add(new Command.Adopt(1, topic.id(), List.of(topic), List.of(), List.of(lane)));
    addAppends(batch, appends);
    boolean confirms = format >= Request.Appends.CONFIRMING_FORMAT;
    if (confirms) {
      addAppends(batch, confirmingAppends(topic));
    }
    var commit = new Commit(1, List.of(new Commit.Synced(3, 1)));
    Entry entry =
        (Entry)
            call(
                Entry.class,
                "create",
                LOG,
                new Point(4, 2),
                commit,
                -5L,
                Entry.Kind.DATA,
                true,
                format,
                batch.body());
    bytes.put("an entry", entry.frame());

    Lanes lanes = new Lanes(LOG, new byte[0], format);
    lanes.apply(entry, entry.frame(), Lanes.Outcomes.IGNORED);
    assertThat(lanes.get(LANE).end()).isEqualTo(confirms ? 3 : 2);
    Archive.Snapshot snapshot = lanes.snapshot(entry.segment(), format);
    bytes.put("a log's state", snapshot.state().get());
    ByteWriter index = new ByteWriter();
    snapshot.index().forEach(it -> index.raw(it, 0, it.length));
    bytes.put("an index file", index.finish());
  }

  /** Another producer's, which gives the state a floor. */
  private byte[] confirmingAppends(TopicInfo topic) {
    byte[] record = Records.encode(15, 16, 17, MESSAGE);
    byte[] frame =
        new AppendsWriter(topic.id())
            .add(LANE, 20, 20, 21, MILLIS, 1, false, 12, null, record, 0, record.length)
            .finish(19, format);
    bytes.put("appends that confirm", frame);
    return frame;
  }

  private static void addAppends(Batch batch, byte[] frame) {
    for (AppendsReader each = ((Request.Appends) Request.CODEC.decode(frame)).reader();
        each.next(); ) {
      batch.add(new Append(each) {});
    }
  }

  private void addDeadLetter() throws ReflectiveOperationException {
    String name = "dev.braid.broker.group.DeadLetterRecord";
    Object item = make(Class.forName(name + "$Item"), 3L, Era.logMillis(1, MILLIS), RECORD);
    Object origin = new Samples(format).of(Class.forName(name + "$Origin"), 0);
    bytes.put(
        "a dead letter",
        (byte[]) call(Class.forName(name), "wrap", item, new MessageId(4, 5), origin));
    bytes.put("a page", ((Page) call(Class.forName(name), "pageOf", List.of(item))).items());
  }

  private static Object make(Class<?> type, Object... arguments)
      throws ReflectiveOperationException {
    Constructor<?> constructor = type.getDeclaredConstructors()[0];
    constructor.setAccessible(true);
    return constructor.newInstance(arguments);
  }

  private static Object call(Class<?> type, String name, Object... arguments)
      throws ReflectiveOperationException {
    Method method =
        Stream.of(type.getDeclaredMethods())
            .filter(it -> it.getName().equals(name))
            .findAny()
            .orElseThrow();
    method.setAccessible(true);
    return method.invoke(null, arguments);
  }
}
