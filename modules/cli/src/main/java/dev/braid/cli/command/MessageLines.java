package dev.braid.cli.command;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.braid.protocol.model.Delivery;
import dev.braid.protocol.model.Message;
import dev.braid.view.Printable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Instant;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.util.Locale;
import java.util.Optional;
import java.util.StringJoiner;

/** Whole messages on standard output, one a line. */
final class MessageLines {
  private static final DateTimeFormatter TIME =
      new DateTimeFormatterBuilder().appendInstant(3).toFormatter(Locale.ROOT);

  private final StandardOutput out;
  private final boolean json;
  private long count;

  MessageLines(StandardOutput out, boolean json) {
    this.out = out;
    this.json = json;
  }

  void write(Delivery delivery) {
    write(delivery, Optional.empty());
  }

  /** With what a group has done with it. */
  void write(Delivery delivery, Optional<String> state) {
    try {
      out.writeLine(
          json ? JsonMessages.write(delivery, state) : text(delivery, state).getBytes(UTF_8));
      count++;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static String text(Delivery delivery, Optional<String> state) {
    Message message = delivery.message();
    var line = new StringJoiner("\t");
    state.ifPresent(line::add);
    line.add(TIME.format(Instant.ofEpochMilli(delivery.timeMillis())))
        .add(delivery.id().toString());
    line.add(printable(message.key())).add(printable(message.subKey()));
    line.add(Printable.of(message.value()));
    message
        .headers()
        .forEach((name, value) -> line.add(printable(name) + "=" + Printable.of(value)));
    return line.toString();
  }

  private static String printable(String text) {
    return Printable.of(text.getBytes(UTF_8));
  }

  long count() {
    return count;
  }
}
