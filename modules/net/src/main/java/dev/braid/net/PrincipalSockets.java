package dev.braid.net;

import dev.braid.protocol.port.Clock;
import dev.braid.protocol.port.MemoryAccount;
import java.util.ArrayDeque;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * One principal's sockets on one I/O thread. It counts what they have in transit to and from the
 * loop, and applies backpressure to them alone.
 */
@SuppressWarnings("FutureReturnValueIgnored") // The timer cannot fail, and is never cancelled.
final class PrincipalSockets {
  /** With this much waiting for the loop, none of the sockets is read. */
  private static final long UNHANDLED_BYTES = 2 << 20;

  /** With this much waiting for the I/O thread, none of the connections is writable. */
  private static final long UNWRITTEN_BYTES = 8 << 20;

  /** With this many frames relayed in one turn of the I/O thread, the sockets wait for the next. */
  private static final int RELAYED_PER_TURN = 1_000;

  private static final long RESUME_NANOS = Clock.MILLISECOND;
  private static final int FIRST_RESUMED = 32;

  // Owned by the I/O thread.
  final SlowClients slowClients;
  private final MemoryAccount ioMemory;
  private final ScheduledExecutorService thread;
  private final ArrayDeque<ReadGate> paused = new ArrayDeque<>();
  private final AtomicLong takenBytes = new AtomicLong();
  private long readBytes;
  private long knownHandledBytes;
  private int relayedInTurn;
  private int resumeCount;
  private boolean resumeScheduled;

  // Owned by the loop.
  private final MemoryAccount loopMemory;
  private final AtomicLong handledBytes = new AtomicLong();
  private long postedBytes;
  private @Nullable PrincipalSockets forIoThread;

  PrincipalSockets(MemoryAccount loopMemory, ScheduledExecutorService thread) {
    this.loopMemory = loopMemory;
    this.ioMemory = loopMemory.newView();
    this.thread = thread;
    this.slowClients = new SlowClients(ioMemory, thread);
  }

  /**
   * On the loop. A second instance, for the replies that the I/O thread makes itself, as a relay
   * does.
   */
  PrincipalSockets forIoThread() {
    if (forIoThread == null) {
      forIoThread = new PrincipalSockets(ioMemory, thread);
    }
    return forIoThread;
  }

  /** On the I/O thread. Rereads the loop's counter only when the cached value is at the limit. */
  boolean mayRead() {
    if (readBytes - knownHandledBytes >= UNHANDLED_BYTES) {
      knownHandledBytes = handledBytes.get();
    }
    return readBytes - knownHandledBytes < UNHANDLED_BYTES
        && relayedInTurn < RELAYED_PER_TURN
        && ioMemory.hasRoom();
  }

  /** On the I/O thread, which has no fair queue: counts a frame that this thread handles itself. */
  void onIntercepted(NettyLoop ioLoop) {
    if (relayedInTurn++ == 0) {
      ioLoop.atEndOfTurn(() -> relayedInTurn = 0);
    }
  }

  /** On the I/O thread: a frame is on its way to the loop. */
  void onRead(int bytes) {
    readBytes += bytes;
    ioMemory.charge(bytes);
  }

  /** On the loop. */
  void onHandled(int bytes) {
    handledBytes.setRelease(handledBytes.getPlain() + bytes);
    loopMemory.release(bytes);
  }

  /** On the loop. */
  boolean mayWrite() {
    return postedBytes - takenBytes.get() < UNWRITTEN_BYTES && loopMemory.hasRoom();
  }

  /** On the loop: a reply is on its way to the I/O thread. Negative if it is dropped instead. */
  void onPosted(int bytes) {
    postedBytes += bytes;
    loopMemory.charge(bytes);
  }

  /** On the I/O thread: replies were dequeued, and {@code writtenBytes} of them were written. */
  void onTaken(int bytes, int writtenBytes) {
    takenBytes.setRelease(takenBytes.getPlain() + bytes);
    ioMemory.release(writtenBytes);
  }

  /** On whichever thread owns the socket by then: the rest of the replies were written. */
  void onWrittenLater(int bytes) {
    ioMemory.releaseFromAnyThread(bytes);
  }

  /** On the I/O thread. */
  void onPaused(ReadGate gate) {
    paused.add(gate);
    resumeCount = FIRST_RESUMED;
    scheduleResume();
  }

  private void scheduleResume() {
    if (!resumeScheduled && !paused.isEmpty() && !thread.isShutdown()) {
      resumeScheduled = true;
      thread.schedule(this::resume, RESUME_NANOS, TimeUnit.NANOSECONDS);
    }
  }

  /** Slow start: thousands of sockets that were resumed together would only be paused again. */
  private void resume() {
    resumeScheduled = false;
    if (mayRead()) {
      for (int left = resumeCount; left > 0 && !paused.isEmpty(); left--) {
        paused.remove().resume();
      }
      resumeCount *= 2;
    }
    scheduleResume();
  }
}
