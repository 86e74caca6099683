package dev.braid.broker.intake;

import dev.braid.broker.lane.Append;
import dev.braid.broker.lane.Lane;
import dev.braid.broker.lead.LeaderContext;
import java.util.LinkedHashMap;

/**
 * Keeps a send that is in doubt within the producer window, for as long as it goes on arriving. Its
 * producer cannot give it a new stamp, and a quota or a full disk may refuse it for hours.
 *
 * <p>A stamp need only be no later than the row that a save has left. If the applied state still
 * knows that a send is unsaved, any save will be at that state's time or later. So that time can
 * stand for its stamp, even if this leader has been deposed meanwhile.
 */
final class RenewedStamps {
  private static final int MOST_SENDERS = 1 << 14;

  /** A stamp is renewed once it has used this part of the window. */
  private static final int AGED_ONE_IN = 4;

  private record Sender(long row, long lane) {}

  /** No append with this number and stamp, or later ones, had been saved as of that time. */
  private record Unsaved(long sequence, long stampMillis, long asOfMillis) {}

  private final LeaderContext context;

  /** The least recently renewed first. */
  private final LinkedHashMap<Sender, Unsaved> unsaved = new LinkedHashMap<>();

  RenewedStamps(LeaderContext context) {
    this.context = context;
  }

  /** Of an append that its lane does not take for saved. */
  void renew(Lane lane, Append append) {
    // After a rollback a log forgets all producers at once, perhaps in this very millisecond.
    long now = context.lanes().clock().timeMillis() - 1;
    if (append.resent
        && append.sequence == append.floor
        && now - append.stampMillis > context.tuning().producerWindowMillis() / AGED_ONE_IN
        && of(lane, append) >= context.lanes().forgottenBeforeMillis()) {
      unsaved.putLast(
          senderOf(lane, append), new Unsaved(append.sequence, append.stampMillis, now));
      if (unsaved.size() > MOST_SENDERS) {
        unsaved.pollFirstEntry();
      }
    }
  }

  /** The stamp by which the log is to judge it. */
  long of(Lane lane, Append append) {
    Unsaved known = unsaved.isEmpty() ? null : unsaved.get(senderOf(lane, append));
    return known == null
            || append.sequence < known.sequence
            || append.stampMillis < known.stampMillis
        ? append.stampMillis
        : Math.max(append.stampMillis, known.asOfMillis);
  }

  private static Sender senderOf(Lane lane, Append append) {
    return new Sender(lane.rowOf(append), lane.id());
  }

  void tick() {
    while (!unsaved.isEmpty()
        && unsaved.firstEntry().getValue().asOfMillis < context.lanes().forgottenBeforeMillis()) {
      unsaved.pollFirstEntry();
    }
  }
}
