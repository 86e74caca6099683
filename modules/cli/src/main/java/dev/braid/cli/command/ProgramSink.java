package dev.braid.cli.command;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.braid.client.core.worker.HandlerEndedException;
import dev.braid.protocol.model.Delivery;
import dev.braid.protocol.model.PoisonMessageException;
import dev.braid.protocol.model.SubKey;
import dev.braid.view.Units;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;

/**
 * The program of {@code consume --exec}. It reads messages as lines of JSON, and answers for each
 * with a line that begins with its ID, in any order. Each message is a call of its own, so the
 * worker sends none while an earlier one of its sub-key is unanswered.
 */
final class ProgramSink implements Sink {
  /** For a program that has closed a stream to end, so that its status can be told. */
  private static final Duration EXIT_WAIT = Duration.ofSeconds(2);

  /** Those of SIGHUP, SIGINT and SIGTERM, which often go to a whole process group. */
  private static final List<Integer> STOP_STATUSES = List.of(129, 130, 143);

  private final AnswerWindow window = new AnswerWindow();
  private final AtomicReference<String> failure = new AtomicReference<>();
  private final Duration timeout;
  private final Process program;
  private final Thread reader;
  private volatile boolean closing;
  private volatile boolean aborted;

  ProgramSink(String command, Duration timeout) throws IOException {
    this.timeout = timeout;
    this.program =
        new ProcessBuilder("/bin/sh", "-c", command)
            .redirectError(ProcessBuilder.Redirect.INHERIT)
            .start();
    this.reader = Thread.ofPlatform().name("braid-answers").daemon().start(this::readAnswers);
  }

  @Override
  public int concurrency() {
    return MOST_UNCOMMITTED;
  }

  @Override
  public CompletableFuture<Void> take(List<Delivery> messages) throws InterruptedException {
    Delivery delivery = messages.getFirst();
    CompletableFuture<Void> fresh = new CompletableFuture<>();
    CompletableFuture<Void> answer =
        window.add(delivery.id().toString(), SubKey.of(delivery.message()), fresh);
    if (answer.equals(fresh)) {
      send(delivery);
    }
    window.awaitRoom(); // Now, so that the next message's lease is checked just before it is sent.
    return answer;
  }

  private void send(Delivery delivery) throws InterruptedException {
    try {
      OutputStream input = program.getOutputStream();
      input.write(Lines.ended(JsonMessages.write(delivery)));
      input.flush();
    } catch (IOException e) {
      reader.join(EXIT_WAIT); // Its last answers still count.
      fail("closed its standard input");
    }
  }

  private void readAnswers() {
    try {
      Lines answers = new Lines(program.getInputStream());
      for (byte[] line; (line = answers.nextWhole()) != null; ) {
        onAnswer(new String(line, UTF_8).strip());
      }
      if (!closing) {
        fail(program.waitFor(EXIT_WAIT) ? ended() : "closed its standard output");
      }
    } catch (IOException | InterruptedException | IllegalArgumentException e) {
      fail("wrote a line that cannot be read: " + e.getMessage());
    }
  }

  private void onAnswer(String line) {
    String[] words = line.split(" ", 3);
    RuntimeException refusal = words.length == 1 ? null : refusalIn(words);
    boolean isAnswer = words.length == 1 || refusal != null;
    CompletableFuture<Void> answer = isAnswer ? window.remove(words[0]) : null;
    if (answer == null) {
      fail(
          ("wrote '%.200s', which is not 'ID', 'ID retry WHY' or 'ID poison WHY' for an unanswered"
                  + " message; other output belongs on standard error")
              .formatted(line));
    } else if (refusal == null) {
      answer.complete(null);
    } else {
      answer.completeExceptionally(refusal);
    }
  }

  /** Null if the word after the ID means nothing. */
  private static RuntimeException refusalIn(String[] words) {
    String why = words.length == 3 ? words[2] : "the program gave no reason";
    return switch (words[1]) {
      case "retry" -> new IllegalStateException(why);
      case "poison" -> new PoisonMessageException(why);
      default -> null;
    };
  }

  @Override
  public Optional<String> failure() {
    window
        .overdue(timeout, System.nanoTime())
        .ifPresent(
            id ->
                fail(
                    ("did not answer for %s in %s; it must print each ID and flush its output, or"
                            + " have a longer --handler-timeout")
                        .formatted(id, Units.duration(timeout.toMillis()))));
    return Optional.ofNullable(failure.get());
  }

  @Override
  public void abort() {
    aborted = true;
    fail("was stopped");
    kill(); // Another thread may have failed it, and not yet come to that.
  }

  /** Kills it first, or it could handle what is in its input while another worker does too. */
  private void fail(String what) {
    String text = "the program " + what + ". Unanswered messages will be delivered again";
    if (failure.compareAndSet(null, text)) {
      // The oldest alone, which is most likely the one in hand.
      boolean isAtFault = !aborted && !wasToldToStop();
      kill();
      for (CompletableFuture<Void> answer : window.close()) {
        answer.completeExceptionally(new HandlerEndedException("the program " + what, isAtFault));
        isAtFault = false;
      }
    }
  }

  private boolean wasToldToStop() {
    return !program.isAlive() && STOP_STATUSES.contains(program.exitValue());
  }

  private void kill() {
    List<ProcessHandle> descendants = program.descendants().toList();
    program.toHandle().destroyForcibly();
    descendants.forEach(ProcessHandle::destroyForcibly);
  }

  private String ended() {
    return "ended with status " + program.exitValue();
  }

  /** Ends its input, and waits for it to end well. */
  @Override
  public void close() {
    closing = true;
    if (failure.get() != null) {
      return;
    }
    try {
      program.getOutputStream().close();
      if (!program.waitFor(timeout)) {
        kill();
        throw new IllegalStateException("the program did not end when its input did");
      } else if (program.exitValue() != 0) {
        throw new IllegalStateException(failure().orElse("the program " + ended()));
      }
    } catch (IOException | InterruptedException e) {
      kill();
      throw new IllegalStateException("cannot end the program: " + e, e);
    }
  }
}
