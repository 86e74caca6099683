package trial;

import java.util.SplittableRandom;
import java.util.concurrent.locks.LockSupport;

/** Open-loop Poisson load: wakes about once a millisecond and emits what is due. */
final class Generator extends Thread {
  static final int LANES = 7;
  static final int MESSAGE_BYTES = 256;

  interface Sink {
    void offer(int lane, long intendedNanos, byte[] source, int offset);

    default void endOfTick() {}
  }

  private final double meanGapNanos;
  private final Sink sink;
  volatile boolean running = true;

  Generator(int rate, Sink sink) {
    super("generator");
    setDaemon(true);
    this.meanGapNanos = 1e9 / rate;
    this.sink = sink;
  }

  @Override
  public void run() {
    var random = new SplittableRandom();
    var noise = new byte[4 << 20];
    random.nextBytes(noise);
    long next = System.nanoTime();
    while (running) {
      for (long now = System.nanoTime();
          next <= now;
          next += Math.round(random.nextExponential() * meanGapNanos)) {
        sink.offer(
            random.nextInt(LANES), next, noise, random.nextInt(noise.length - MESSAGE_BYTES));
      }
      sink.endOfTick();
      LockSupport.parkNanos(1_000_000);
    }
  }
}
