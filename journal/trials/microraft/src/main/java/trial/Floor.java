package trial;

import io.netty.buffer.ByteBuf;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;

/** No consensus: send to both peers, all three write and sync, done at the second sync. */
final class Floor implements Engine {
  private static final class Pending {
    Consumer<Boolean> done;
    int syncs;
  }

  private final int self;
  private final Net net;
  private final Wal wal;
  private final Map<Long, Pending> pending = new HashMap<>();
  private long lastIndex;

  Floor(int self, Net net, Wal wal) {
    this.self = self;
    this.net = net;
    this.wal = wal;
  }

  @Override
  public void open(int log, Runnable whenLeading) {
    whenLeading.run();
  }

  @Override
  public void append(int log, byte[] entry, Consumer<Boolean> done) {
    long index = ++lastIndex;
    pending.computeIfAbsent(index, i -> new Pending()).done = done;
    for (int i = 1; i < 3; i++)
      net.send((self + i) % 3, out -> out.writeLong(index).writeBytes(entry));
    wal.whenDurable(wal.append('E', log, 0, index, entry), () -> synced(index));
  }

  @Override
  public void receive(int from, ByteBuf frame) {
    long index = frame.readLong();
    if (!frame.isReadable()) {
      synced(index);
      return;
    }
    byte[] entry = new byte[frame.readableBytes()];
    frame.readBytes(entry);
    wal.whenDurable(
        wal.append('E', from, 0, index, entry), () -> net.send(from, out -> out.writeLong(index)));
  }

  private void synced(long index) {
    Pending entry = pending.get(index);
    if (entry != null && ++entry.syncs == 2) pending.remove(index).done.accept(true);
  }
}
