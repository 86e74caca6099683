import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;

/**
 * An outbox table, and two copies of its named producer, one of them behind relays. A row is
 * answered when either first has it confirmed. A conflict ends the run.
 */
final class NamedOutbox {
  /** Rows are deleted late, so that a replay repeats many that were confirmed. */
  private static final int KEPT_ROWS = 300;

  private record Row(Api.Content content, Consumer<Api.Answer> then, AtomicBoolean answered) {
    void onAnswer(Api.Answer answer) {
      if (answer.outcome().equals("not-written")) {
        Driver.orDie(
            () -> {
              throw new AssertionError("a faithful replay was refused: " + answer.reason());
            });
      } else if (answer.failure() == null && !answered.getAndSet(true)) {
        then.accept(answer);
      }
    }
  }

  private final ConcurrentSkipListMap<Long, Row> rows = new ConcurrentSkipListMap<>();

  NamedOutbox(Api api, String topic, String name) {
    for (int connections : List.of(32, 2)) {
      Thread.startVirtualThread(
          () -> {
            for (; ; Driver.sleep(50)) {
              try {
                publishAndCrash(api.new NamedSender(topic, name, connections));
              } catch (RuntimeException e) {
                System.err.println(name + " could not start: " + e);
              }
            }
          });
    }
  }

  void add(long number, Api.Content content, Consumer<Api.Answer> then) {
    rows.put(number, new Row(content, then, new AtomicBoolean()));
    while (rows.size() > KEPT_ROWS && rows.firstEntry().getValue().answered.get()) {
      rows.pollFirstEntry();
    }
  }

  private void publishAndCrash(Api.NamedSender sender) {
    long end = System.nanoTime() + ThreadLocalRandom.current().nextLong(8_000_000_000L);
    for (long last = -1; System.nanoTime() < end; Driver.sleep(2)) {
      for (var next = rows.higherEntry(last); next != null; next = rows.higherEntry(last)) {
        last = next.getKey();
        sender.send(last, next.getValue().content, next.getValue()::onAnswer);
      }
    }
    sender.crash();
  }
}
