package trial;

import io.netty.channel.SingleThreadEventLoop;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.locks.LockSupport;
import java.util.zip.CRC32C;
import org.HdrHistogram.Recorder;

/**
 * One zero-filled write-ahead file per node, shared by all logs. The event loop appends; one thread
 * writes and syncs whatever has gathered (a "round"). The file wraps, standing in for recycled
 * segments. There is no recovery reader.
 */
final class Wal {
  private static final long FILE_BYTES = 256L << 20;
  private static final int ROUND_HEADER = 16, RECORD_HEADER = 21;
  final Recorder syncMicros = new Recorder(2);
  private final SingleThreadEventLoop loop;
  private final FileChannel file;
  private final Thread syncer = new Thread(this::syncForever, "wal");
  private final TreeMap<Long, List<Runnable>> waiters = new TreeMap<>();
  private ByteBuffer filling = ByteBuffer.allocateDirect(4 << 20).position(ROUND_HEADER);
  private long fillingRound = 1, announcedRound;
  private volatile long syncedRound;
  private boolean wakePending;

  Wal(Path path, SingleThreadEventLoop loop) throws IOException {
    this.loop = loop;
    file = FileChannel.open(path, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE);
    // Page-sized writes: large ones make large folios, which a small append would dirty whole.
    ByteBuffer zeros = ByteBuffer.allocateDirect(4096);
    for (long at = 0; at < FILE_BYTES; ) at += file.write(zeros.clear(), at);
    file.force(true);
    syncer.start();
  }

  /** Returns the round that will make this record durable. */
  synchronized long append(char type, int log, int term, long index, byte[] body) {
    int size = RECORD_HEADER + body.length;
    if (filling.remaining() < size) {
      filling = ByteBuffer.allocateDirect(2 * (filling.position() + size)).put(filling.flip());
    }
    filling.put((byte) type).putInt(log).putInt(term).putLong(index).putInt(body.length).put(body);
    if (!wakePending) {
      wakePending = true;
      loop.executeAfterEventLoopIteration(
          () -> {
            wakePending = false;
            LockSupport.unpark(syncer);
          });
    }
    return fillingRound;
  }

  boolean isDurable(long round) {
    return round <= syncedRound;
  }

  void whenDurable(long round, Runnable action) {
    if (round <= announcedRound) action.run();
    else waiters.computeIfAbsent(round, r -> new ArrayList<>()).add(action);
  }

  synchronized void blockUntilDurable(long round) {
    LockSupport.unpark(syncer);
    try {
      while (!isDurable(round)) wait();
    } catch (InterruptedException e) {
      throw new IllegalStateException(e);
    }
  }

  private void announce(long round) {
    announcedRound = round;
    List<Runnable> actions = waiters.remove(round);
    if (actions != null) actions.forEach(Runnable::run);
  }

  private void syncForever() {
    ByteBuffer spare = ByteBuffer.allocateDirect(4 << 20);
    CRC32C crc = new CRC32C();
    for (long at = 0; ; ) {
      ByteBuffer full = null;
      long round;
      synchronized (this) {
        round = fillingRound;
        if (filling.position() > ROUND_HEADER) {
          full = filling.flip();
          filling = spare.clear().position(ROUND_HEADER);
          fillingRound++;
        }
      }
      if (full == null) {
        LockSupport.park();
        continue;
      }
      long start = System.nanoTime();
      crc.reset();
      crc.update(full.position(ROUND_HEADER));
      full.rewind().putLong(0, round).putInt(8, full.limit()).putInt(12, (int) crc.getValue());
      if (at + full.limit() > FILE_BYTES) at = 0;
      try {
        while (full.hasRemaining()) at += file.write(full, at);
        file.force(false); // fdatasync
      } catch (IOException e) {
        e.printStackTrace();
        Runtime.getRuntime().halt(1); // a failed sync cannot be retried
      }
      syncMicros.recordValue((System.nanoTime() - start) / 1000);
      synchronized (this) {
        syncedRound = round;
        notifyAll();
      }
      loop.execute(() -> announce(round));
      spare = full;
    }
  }
}
