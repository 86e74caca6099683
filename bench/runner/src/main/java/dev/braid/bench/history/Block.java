package dev.braid.bench.history;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Consumer;

/** Sends and sightings packed as variable-length integers, about 30 bytes each. */
final class Block {
  private static final int BYTES = 16 << 10;
  private static final int RECORD_BYTES = 128;
  private static final List<Send.Outcome> OUTCOMES = List.of(Send.Outcome.values());
  private static final int SIGHTING = OUTCOMES.size();

  private final ByteBuffer bytes;

  // Orders, serials and times are stored as differences from the record before.
  private long order;
  private long serial;
  private long time;

  Block() {
    this(ByteBuffer.allocate(BYTES));
  }

  Block(ByteBuffer bytes) {
    this.bytes = bytes;
  }

  boolean isFull() {
    return bytes.remaining() < RECORD_BYTES;
  }

  ByteBuffer finish() {
    return bytes.flip();
  }

  void clear() {
    bytes.clear();
    order = 0;
    serial = 0;
    time = 0;
  }

  void add(Send send) {
    begin(send.outcome().ordinal(), send.order(), send.serial(), send.scheduled());
    put(send.key());
    put(send.producer());
    put(send.sent() - send.scheduled());
    put(send.settled() - send.sent());
    bytes.putInt(send.id()).putInt(send.digest());
  }

  void add(Sighting sighting) {
    begin(SIGHTING + sighting.group(), sighting.order(), sighting.serial(), sighting.at());
    put(sighting.worker());
    put(sighting.until() - sighting.at());
    put(sighting.lane());
    put(sighting.offset());
    bytes.putInt(sighting.id()).putInt(sighting.digest());
  }

  void read(Consumer<Send> sends, Consumer<Sighting> sightings) {
    while (bytes.hasRemaining()) {
      int tag = (int) next();
      order += next();
      serial += next();
      time += next();
      if (tag >= SIGHTING) {
        sightings.accept(
            new Sighting(
                order,
                serial,
                tag - SIGHTING,
                (int) next(),
                time,
                time + next(),
                next(),
                next(),
                bytes.getInt(),
                bytes.getInt()));
      } else {
        int key = (int) next();
        int producer = (int) next();
        long sent = time + next();
        sends.accept(
            new Send(
                order,
                serial,
                key,
                producer,
                time,
                sent,
                sent + next(),
                OUTCOMES.get(tag),
                bytes.getInt(),
                bytes.getInt()));
      }
    }
  }

  private void begin(int tag, long nextOrder, long nextSerial, long nextTime) {
    put(tag);
    put(nextOrder - order);
    put(nextSerial - serial);
    put(nextTime - time);
    order = nextOrder;
    serial = nextSerial;
    time = nextTime;
  }

  private void put(long value) {
    long zigzag = value << 1 ^ value >> 63;
    for (; (zigzag & ~0x7FL) != 0; zigzag >>>= 7) {
      bytes.put((byte) (zigzag | 0x80));
    }
    bytes.put((byte) zigzag);
  }

  private long next() {
    long zigzag = 0;
    byte part;
    int shift = 0;
    do {
      part = bytes.get();
      zigzag |= (part & 0x7FL) << shift;
      shift += 7;
    } while (part < 0);
    return zigzag >>> 1 ^ -(zigzag & 1);
  }
}
