package dev.braid.audit.history;

import com.fasterxml.jackson.annotation.JsonAutoDetect.Visibility;
import com.fasterxml.jackson.annotation.PropertyAccessor;
import com.fasterxml.jackson.databind.MappingIterator;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.SequenceWriter;
import com.fasterxml.jackson.databind.SerializationFeature;
import dev.braid.audit.history.Event.Fault;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;

/** A run's events. They stay in memory until it ends, so that no disk slows the clients. */
public final class History {
  public static final long MILLISECOND = 1_000;
  public static final long SECOND = 1_000_000;

  private static final long ORIGIN =
      System.currentTimeMillis() * MILLISECOND - System.nanoTime() / 1_000;
  private static final AtomicLong LATEST = new AtomicLong();
  private static final ObjectMapper JSON =
      new ObjectMapper().setVisibility(PropertyAccessor.IS_GETTER, Visibility.NONE);

  static {
    JSON.registerSubtypes(Event.class.getPermittedSubclasses());
  }

  private final Queue<Event> events = new ConcurrentLinkedQueue<>();

  /** Never the same twice, so that two calls in one microsecond still have an order. */
  public static long now() {
    return LATEST.updateAndGet(last -> Math.max(last + 1, ORIGIN + System.nanoTime() / 1_000));
  }

  public void add(Event event) {
    events.add(event);
  }

  public <T extends Event> List<T> all(Class<T> type) {
    return events.stream().filter(type::isInstance).map(type::cast).toList();
  }

  /** Adds lines such as {@code 1700000000000 8 kill 2 3}: milliseconds, seconds, name, nodes. */
  public void addFaults(Path file) throws IOException {
    for (String line : Files.readAllLines(file)) {
      List<String> words = Arrays.asList(line.strip().split(" +", -1));
      long from = Long.parseLong(words.get(0)) * MILLISECOND;
      long until = from + Long.parseLong(words.get(1)) * SECOND;
      add(
          new Fault(
              from, until, words.get(2), words.stream().skip(3).map(Integer::valueOf).toList()));
    }
  }

  /** One JSON object a line. */
  public void write(Path file) throws IOException {
    try (SequenceWriter out =
        JSON.writerFor(Event.class)
            .withRootValueSeparator("\n")
            .without(SerializationFeature.FLUSH_AFTER_WRITE_VALUE)
            .writeValues(file.toFile())) {
      out.writeAll(events);
    }
  }

  public static History read(Path file) throws IOException {
    History history = new History();
    try (MappingIterator<Event> in = JSON.readerFor(Event.class).readValues(file.toFile())) {
      in.forEachRemaining(history::add);
    }
    return history;
  }
}
