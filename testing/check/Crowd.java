import java.util.concurrent.*;

/** The threads of one producer whose calls wait for room, so that the load's thread does not. */
final class Crowd {
  private static final int THREADS = 12;
  private static final int PAUSE_MILLIS = 5;

  private final Semaphore idle = new Semaphore(THREADS);
  private final ConcurrentSkipListMap<Long, Runnable> failed = new ConcurrentSkipListMap<>();
  private final ScheduledExecutorService resender = Executors.newSingleThreadScheduledExecutor();

  /** Sends under the producer's monitor, unless every thread is busy or many sends have failed. */
  void run(Api.Sender sender, Runnable send) {
    if (failed.size() < THREADS && idle.tryAcquire()) {
      Thread.startVirtualThread(
          () -> {
            Driver.orDie(() -> sender.inMonitor(send));
            idle.release();
          });
    }
  }

  /** The failed message with the lowest number goes first. */
  void resendInTurn(long number, Runnable resend) {
    failed.put(number, resend);
    Runnable first = () -> failed.pollFirstEntry().getValue().run();
    resender.schedule(first, PAUSE_MILLIS, TimeUnit.MILLISECONDS);
  }
}
