package dev.braid.audit.drive;

import dev.braid.api.Message;
import dev.braid.api.MessageId;
import dev.braid.api.SendException;
import dev.braid.audit.history.Event.Answer;
import dev.braid.audit.history.Event.Attempt;
import dev.braid.audit.history.Event.Sent;
import dev.braid.audit.history.History;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * A numbered stream of messages that are sent until they are saved. It records each attempt, and
 * each message's outcome. Half belong to the hot merchants, so that they go through the seals.
 */
final class Attempts {
  static final long EVERY = 10 * History.MILLISECOND;

  private static final int OPEN_ORDERS = 6;
  private static final int EVENTS_PER_ORDER = 50;
  private static final MessageId NO_ID = new MessageId(0, 0);

  private final String name;
  private final long firstSerial;
  private final boolean named;
  private final History history;
  private final Map<Long, Sent> outcomes = new ConcurrentHashMap<>();

  Attempts(String name, long firstSerial, boolean named, History history) {
    this.name = name;
    this.firstSerial = firstSerial;
    this.named = named;
    this.history = history;
  }

  /** Notes when the message was first sent. A number always gives the same message. */
  Message begin(long number) {
    long order = number / (OPEN_ORDERS * EVENTS_PER_ORDER) * OPEN_ORDERS + number % OPEN_ORDERS;
    boolean hot = order % OPEN_ORDERS < Shop.HOT_MERCHANTS;
    String key = hot ? "hot-" + order % OPEN_ORDERS : "quiet-" + order;
    String subKey = name + "-" + order;
    long now = History.now();
    outcomes.putIfAbsent(
        number,
        new Sent(firstSerial + number, NO_ID, key, subKey, hot, now, now, now, Answer.NONE));
    return Payload.message(firstSerial + number, key, subKey);
  }

  void onSaved(long number, long called, MessageId id, boolean duplicate) {
    long now = History.now();
    history.add(new Attempt(firstSerial + number, id, named, called, now, Answer.SAVED, duplicate));
    outcomes.compute(
        number, (_, sent) -> sent.answer() == Answer.SAVED ? sent : sent.saved(id, now));
  }

  /** The driver keeps a named producer's rules, so a conflict is no valid answer. */
  void onFailed(long number, long called, Throwable error) {
    MessageId id = NO_ID;
    Answer answer = Answer.NONE;
    if (error instanceof SendException e && e.outcome() != SendException.Outcome.CONFLICT) {
      id = e.id();
      answer = Answer.valueOf(e.outcome().name());
    }
    history.add(new Attempt(firstSerial + number, id, named, called, History.now(), answer, false));
  }

  boolean areAllSaved(long due) {
    return outcomes.size() >= due
        && outcomes.values().stream().allMatch(it -> it.answer() == Answer.SAVED);
  }

  void close() {
    outcomes.values().forEach(history::add);
  }
}
