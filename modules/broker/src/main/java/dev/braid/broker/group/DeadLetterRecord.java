package dev.braid.broker.group;

import dev.braid.broker.lane.LetterIds;
import dev.braid.protocol.codec.ByteReader;
import dev.braid.protocol.codec.ByteWriter;
import dev.braid.protocol.codec.Checksum;
import dev.braid.protocol.codec.MalformedException;
import dev.braid.protocol.model.Delivery;
import dev.braid.protocol.model.Era;
import dev.braid.protocol.model.HistoryStamp;
import dev.braid.protocol.model.HistoryStamps;
import dev.braid.protocol.model.MessageId;
import dev.braid.protocol.model.Page;
import dev.braid.protocol.model.ParkedSubKey;
import dev.braid.protocol.model.Records;
import dev.braid.protocol.model.SubKey;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * A message's form in a dead-letter topic: its own key, sub-key, headers and value, under a new ID
 * and behind headers that say where it came from. The bytes are copied, never decoded, so a replay
 * restores the original record exactly.
 */
final class DeadLetterRecord {
  private static final String PREFIX = "braid.dead-letter.";

  /** The headers that it adds, in order. A replay needs the first two. */
  private static final List<String> HEADERS =
      List.of("id", "time", "topic", "group", "lane", "offset", "error");

  /** Follows them if the original has a salt, since its ID depends on that. */
  private static final String SALT = PREFIX + "salt";

  /** Precedes them if the original's {@link Era} is not 0. */
  private static final String ERA = PREFIX + "era";

  /** A record in a page. */
  record Item(long offset, long logTimeMillis, byte[] record) {
    MessageId id() {
      return Records.id(record, 0, record.length);
    }

    long position() {
      return Records.position(record, 0, record.length);
    }

    SubKey subKey() {
      return SubKey.of(Records.message(record, 0, record.length));
    }
  }

  /** What all of one sub-key's dead letters from one lane have in common. */
  record Origin(String topic, String group, long lane, String error) {}

  /** Where and when a dead letter's message was stored. */
  record Place(long lane, long offset, long logTimeMillis) {}

  /** The headers that precede the salt, of which there are {@code count}. */
  private record Added(int count, int era, List<String> values) {
    String get(String name) {
      return values.get(HEADERS.indexOf(name));
    }

    long number(String name) {
      return Long.parseLong(get(name));
    }

    long logTimeMillis() {
      return Era.logMillis(era, number("time"));
    }
  }

  private DeadLetterRecord() {}

  static MessageId idOf(ParkedSubKey parked, long number, long stamp) {
    return new MessageId(LetterIds.producerOf(parked, stamp), number);
  }

  /** Whether it is the sub-key's letter of that number, as far as the stamps are known. */
  static boolean isLetter(Item item, ParkedSubKey parked, long number) {
    long stamp = HistoryStamps.at(parked.history(), number);
    MessageId id = item.id();
    long claimed = id.producer() ^ parked.id();
    return id.equals(idOf(parked, number, stamp == HistoryStamp.UNKNOWN ? claimed : stamp));
  }

  static List<Item> itemsOf(Page page) {
    List<Item> items = new ArrayList<>();
    for (ByteReader in = new ByteReader(page.items()); in.remaining() > 0; ) {
      items.add(new Item(page.from() + in.varint(), in.varint(), in.bytes()));
    }
    return items;
  }

  /** Of items with consecutive offsets. */
  static Page pageOf(List<Item> items) {
    long from = items.getFirst().offset;
    return pageBetween(Delivery.REPLAYED, from, from + items.size(), items);
  }

  static Page pageBetween(long lane, long from, long to, List<Item> items) {
    ByteWriter out = new ByteWriter();
    items.forEach(
        item -> out.varint(item.offset - from).varint(item.logTimeMillis).bytes(item.record));
    return new Page(lane, from, to, out.finish());
  }

  static byte[] wrap(Item original, MessageId id, Origin origin) {
    ByteReader in = atKey(original.record);
    long salt = Records.salt(original.record);
    ByteWriter out = start(id, Records.NO_SALT).bytes(in.bytes()).bytes(in.bytes());
    int era = Era.of(original.logTimeMillis);
    out.varint(
        in.varint() + HEADERS.size() + (salt == Records.NO_SALT ? 0 : 1) + (era == 0 ? 0 : 1));
    if (era != 0) {
      out.string(ERA).string(Integer.toString(era));
    }
    List<Object> values =
        List.of(
            original.id(),
            Era.timeOfDay(original.logTimeMillis),
            origin.topic,
            origin.group,
            origin.lane,
            original.offset,
            origin.error);
    for (int i = 0; i < HEADERS.size(); i++) {
      out.string(PREFIX + HEADERS.get(i)).string(values.get(i).toString());
    }
    if (salt != Records.NO_SALT) {
      out.string(SALT).string(Long.toString(salt));
    }
    return finish(out, original.record, in);
  }

  /** The original message, with the dead letter's number as its offset. */
  static Item unwrap(Item letter) {
    ByteReader in = atKey(letter.record);
    byte[] key = in.bytes();
    byte[] subKey = in.bytes();
    long headers = in.varint();
    Added added = readAdded(letter, in);
    headers -= added.count;
    MessageId id = MessageId.parse(added.get("id"));
    long salt = Records.NO_SALT;
    if (id.fingerprint() != 0) {
      salt = Long.parseLong(header(letter, in, SALT));
      headers--;
    }
    ByteWriter out = start(id, salt).bytes(key).bytes(subKey).varint(headers);
    return new Item(letter.id().counter(), added.logTimeMillis(), finish(out, letter.record, in));
  }

  /** Empty if the record only has a dead letter's ID. */
  static Optional<Place> placeOf(Item letter) {
    try {
      ByteReader in = atKey(letter.record);
      in.bytes();
      in.bytes();
      in.varint();
      Added added = readAdded(letter, in);
      return Optional.of(
          new Place(added.number("lane"), added.number("offset"), added.logTimeMillis()));
    } catch (MalformedException | IllegalArgumentException forged) {
      return Optional.empty();
    }
  }

  private static Added readAdded(Item letter, ByteReader in) {
    boolean hasEra = new ByteReader(letter.record, in.at(), in.remaining()).string().equals(ERA);
    int era = hasEra ? Integer.parseInt(header(letter, in, ERA)) : 0;
    List<String> values = HEADERS.stream().map(name -> header(letter, in, PREFIX + name)).toList();
    return new Added(values.size() + (hasEra ? 1 : 0), era, values);
  }

  private static String header(Item letter, ByteReader in, String name) {
    if (!in.string().equals(name)) {
      throw new MalformedException(letter.id() + " is not a dead letter");
    }
    return in.string();
  }

  private static ByteReader atKey(byte[] record) {
    return Records.atKey(record, 0, record.length);
  }

  private static ByteWriter start(MessageId id, long salt) {
    return Records.start(id.producer(), id.counter(), salt);
  }

  private static byte[] finish(ByteWriter out, byte[] record, ByteReader rest) {
    return Checksum.stamp(out.raw(record, rest.at(), rest.remaining()).finish());
  }
}
