package dev.braid.cli.command;

import dev.braid.client.Braid;
import dev.braid.client.Producer;
import dev.braid.client.ProducerOptions;
import dev.braid.client.SendException;
import dev.braid.protocol.model.Message;
import dev.braid.view.Units;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "produce",
    description = {
      "Sends each line of standard input as a message, and returns once all are saved.",
      "With --json, a line is like this, and only its value is required:",
      "  {\"key\": \"merchant-1\", \"sub_key\": \"order-7\", \"headers\": {\"a\": \"b\"},"
          + " \"value\": \"paid\"}",
      "With --json, blank lines are skipped.",
      "It stops reading at the first failure, and says which lines were saved, which failed, and"
          + " how many it read.",
      "A line that ends as \"unknown\" may be stored: read the topic before you produce it again."
    })
final class ProduceCommand implements Callable<Integer> {
  private static final int UNANSWERED = 20_000;

  @Parameters(paramLabel = "TOPIC")
  String topic;

  @Option(names = "--key", paramLabel = "KEY", description = "For lines that name none.")
  String key = "";

  @Option(names = "--sub-key", paramLabel = "KEY", description = "For lines that name none.")
  String subKey = "";

  @Option(
      names = "--deadline",
      paramLabel = "TIME",
      defaultValue = "60s",
      description = "How long a message is retried. Default: 60s")
  Duration deadline;

  @Mixin ClusterOptions cluster;

  record Failure(long line, String error) {}

  /** Lines in a row, of which each was saved or is blank. */
  record Span(long first, long last) {
    String text() {
      return first == last ? Long.toString(first) : first + " to " + last;
    }
  }

  record Summary(long saved, List<Failure> failures, List<Span> savedLines, long linesRead) {
    String text() {
      String count = "Saved " + Units.count(saved, "message");
      String lines = savedLines.stream().map(Span::text).collect(Collectors.joining(", "));
      return failures.isEmpty()
          ? count + "."
          : count
              + (saved == 0 ? "" : saved == 1 ? ": line " : ": lines ")
              + lines
              + ". Nothing after line "
              + linesRead
              + " was sent.";
    }
  }

  private final Semaphore room = new Semaphore(UNANSWERED);
  private final AtomicLong saved = new AtomicLong();
  private final List<Failure> failures = new ArrayList<>();
  private volatile boolean failed;
  private long linesRead;

  @Override
  public Integer call() throws IOException {
    try (Braid braid = cluster.connect();
        Producer producer = braid.producer(topic, ProducerOptions.DEFAULT.withDeadline(deadline))) {
      producer.ready().join();
      sendAll(new InputLines(System.in), producer);
      room.acquireUninterruptibly(UNANSWERED);
    }
    failures.sort(Comparator.comparingLong(Failure::line));
    if (!cluster.json) {
      failures.forEach(f -> System.err.println("braid: line " + f.line() + ": " + f.error()));
    }
    Summary summary = new Summary(saved.get(), failures, savedLines(), linesRead);
    cluster.print(summary, summary.text());
    return failed ? 1 : 0;
  }

  /** Those between the failures. */
  private List<Span> savedLines() {
    List<Span> spans = new ArrayList<>();
    long first = 1;
    for (Failure failure : failures) {
      spans.add(new Span(first, failure.line() - 1));
      first = failure.line() + 1;
    }
    spans.add(new Span(first, linesRead));
    spans.removeIf(span -> span.first > span.last || saved.get() == 0);
    return spans;
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The callback takes both outcomes.
  private void sendAll(InputLines lines, Producer producer) throws IOException {
    for (; !failed; linesRead++) {
      long number = linesRead + 1;
      room.acquireUninterruptibly();
      try {
        byte[] line = lines.next();
        if (line == null) {
          room.release();
          return;
        } else if (cluster.json && JsonMessages.isBlank(line)) {
          room.release();
          continue;
        }
        Message message =
            cluster.json ? JsonMessages.read(line, key, subKey) : Message.of(key, subKey, line);
        if (failed) {
          throw new IllegalArgumentException("an earlier line failed");
        }
        producer
            .send(message)
            .whenComplete((_, e) -> settle(number, e == null ? null : e.getMessage()));
      } catch (IllegalArgumentException e) {
        settle(number, "not written: " + e.getMessage());
      } catch (SendException e) {
        settle(number, e.getMessage());
      }
    }
  }

  private synchronized void settle(long line, String error) {
    if (error == null) {
      saved.incrementAndGet();
    } else {
      failures.add(new Failure(line, error));
      failed = true;
    }
    room.release();
  }
}
