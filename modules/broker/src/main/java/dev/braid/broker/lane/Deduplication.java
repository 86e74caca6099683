package dev.braid.broker.lane;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntPredicate;

/** One log's deduplication state: each topic's {@link Sequences}, and how far back they reach. */
public final class Deduplication {
  record OfTopic(int topic, byte[] encoded) {}

  record Image(ProducerWindow.Image window, List<OfTopic> topics) {
    static final Image EMPTY = new Image(ProducerWindow.Image.EMPTY, List.of());
  }

  private final Map<Integer, Sequences> byTopic = new TreeMap<>();
  private final ProducerWindow window;

  Deduplication(Image image) {
    window = new ProducerWindow(image.window);
    image.topics.forEach(it -> of(it.topic).restore(it.encoded));
  }

  Image image() {
    return new Image(
        window.image(),
        byTopic.entrySet().stream()
            .map(it -> new OfTopic(it.getKey(), it.getValue().encode()))
            .toList());
  }

  Sequences of(int topic) {
    return byTopic.computeIfAbsent(topic, _ -> new Sequences());
  }

  void dropTopics(IntPredicate isDeleted) {
    byTopic.keySet().removeIf(isDeleted::test);
  }

  public boolean isDueToSlide(LogClock now, long windowMillis) {
    return window.isDueToSlide(now, windowMillis);
  }

  void slide(LogClock now, long windowMillis) {
    window.slide(now, windowMillis);
    byTopic.values().forEach(it -> it.forgetBefore(window.startMillis()));
  }

  void apply(Command.ForgetRows forget) {
    Sequences sequences = byTopic.get(forget.topic());
    if (sequences != null) {
      sequences.forgetRowsBefore(forget.millis());
    }
  }

  /** The start of the log's window. A producer that has written since then is known. */
  public long windowStartMillis() {
    return window.startMillis();
  }

  /** The log cannot say whether it saved an append to this topic with an earlier timestamp. */
  public long forgottenBeforeMillis(int topic) {
    Sequences sequences = byTopic.get(topic);
    return Math.max(window.startMillis(), sequences == null ? 0 : sequences.rowsStartMillis());
  }
}
