package dev.braid.client.core.worker;

import dev.braid.protocol.port.Clock;
import dev.braid.protocol.wire.Request.Progress.Traced;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;

/** The messages of a slice whose times of handling its leader has asked for. */
final class TracedMessages {
  /** More than a leader follows at once. */
  private static final int MOST = 16;

  private final Queue<Long> offsets = new ArrayDeque<>(0);
  private final List<Traced> answers = new ArrayList<>(0);

  void ask(long offset) {
    if (offset >= 0 && offsets.size() + answers.size() < MOST) {
      offsets.add(offset);
    }
  }

  void onHandledBelow(long offset, Clock clock) {
    while (!offsets.isEmpty() && offsets.element() < offset) {
      answers.add(new Traced(offsets.remove(), clock.wallMillis()));
    }
  }

  List<Traced> takeAnswers() {
    List<Traced> taken = List.copyOf(answers);
    answers.clear();
    return taken;
  }
}
