import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;

/**
 * An outbox table, and two copies of its named producer, one of them behind relays. A row is
 * answered when either first has it confirmed. A conflict ends the run. A third copy skips and
 * reuses numbers, and logs what it is told.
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
    Thread.startVirtualThread(
        () -> {
          for (; ; Driver.sleep(500)) {
            try {
              misnumber(api.new NamedSender(topic, name, 32));
            } catch (RuntimeException e) {
              System.err.println(name + " could not start: " + e);
            }
          }
        });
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

  /** Sends another message of a confirmed row's order, under its number or the gap before that. */
  private void misnumber(Api.NamedSender sender) {
    List<Long> numbers = List.copyOf(rows.keySet());
    var dice = ThreadLocalRandom.current();
    int at = numbers.size() < 2 ? 0 : dice.nextInt(1, numbers.size());
    Row row = at == 0 ? null : rows.get(numbers.get(at));
    if (row != null && row.answered.get()) {
      Api.Content it = row.content;
      long number = Math.max(numbers.get(at - 1) + 1, numbers.get(at) - dice.nextInt(2));
      var answer = new CompletableFuture<Api.Answer>();
      sender.send(
          number, new Api.Content(it.key(), it.subKey(), Map.of(), new byte[8]), answer::complete);
      System.err.println("misnumbered " + number + ": " + answer.join().outcome());
    }
    sender.crash();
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
