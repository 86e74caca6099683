package dev.braid.bench.driver.grpc;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.BufferedWriter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;

/**
 * A client in another process, which takes commands and reports events as lines of JSON. An event's
 * {@code ref} is that of the command that caused it. The process ends when its input does.
 */
final class Bridge {
  private static final ObjectMapper JSON = new ObjectMapper();

  private final Process process;
  private final BufferedWriter input;
  private final Executor writer = Executors.newSingleThreadExecutor();
  private final AtomicLong lastRef = new AtomicLong();
  private final Map<Long, Predicate<JsonNode>> listeners = new ConcurrentHashMap<>();
  private final CompletableFuture<Void> started = new CompletableFuture<>();

  Bridge(ProcessBuilder command) {
    try {
      process = command.redirectError(ProcessBuilder.Redirect.INHERIT).start();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    input = process.outputWriter();
    Thread.ofPlatform().daemon().start(() -> readEvents(command));
    started.join();
  }

  /** Returns a new ref. Its listener says whether to expect more events. */
  long listen(Predicate<JsonNode> listener) {
    long ref = newRef();
    listeners.put(ref, listener);
    return ref;
  }

  long newRef() {
    return lastRef.incrementAndGet();
  }

  /** Never blocks. */
  void command(Map<String, ?> fields) {
    writer.execute(
        () -> {
          try {
            input.write(JSON.writeValueAsString(fields) + "\n");
            input.flush();
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        });
  }

  private void readEvents(ProcessBuilder command) {
    try (var lines = process.inputReader()) {
      for (String line; (line = lines.readLine()) != null; ) {
        JsonNode event = JSON.readTree(line);
        long ref = event.path("ref").asLong();
        if (!started.complete(null) && !listeners.get(ref).test(event)) {
          listeners.remove(ref);
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    throw new IllegalStateException(command.command() + " has ended");
  }
}
