package dev.braid.broker.group;

import dev.braid.protocol.model.Range;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * What one delivery's workers had been sent, and had not handled, when they fell silent. A message
 * that kills its worker's process leaves no other trace. See journal/deadly-messages.md.
 *
 * <p>One loss proves nothing. After two over the same messages, those are sent in {@link Steps}. A
 * message is to blame for a loss only if it was a step by itself.
 */
final class LostWorkers {
  /** A worker dies with all its slices, so a sound message may be alone at a loss or two. */
  static final int TO_BE_STUCK = 3;

  private record Loss(Abandoned messages, boolean isRepeated) {}

  private final List<Loss> losses = new ArrayList<>();

  /** Of single messages. */
  private final Map<Abandoned, Integer> blame = new LinkedHashMap<>();

  /** The slice's worker was lost, with messages below this offset. */
  void add(Place slice, long below) {
    boolean isRepeated = false;
    long widest = below;
    for (Loss earlier : List.copyOf(losses)) {
      boolean isAhead = earlier.messages.isAheadOf(slice);
      isRepeated |= isAhead;
      if (isAhead && earlier.messages.range().equals(slice.range())) {
        widest = Math.max(widest, earlier.messages.below());
        losses.remove(earlier);
      }
    }
    losses.add(new Loss(Abandoned.at(slice, widest), isRepeated));
  }

  /** Whether the slice must go in steps. */
  boolean isSuspect(Place slice) {
    return !losses.isEmpty()
        && losses.stream().anyMatch(it -> it.isRepeated && it.messages.isAheadOf(slice));
  }

  /** At how many losses the slice's next message, which has this position, has been alone. */
  int blameOf(Place slice, long position) {
    return blame.getOrDefault(nextOf(slice, position), 0);
  }

  void setBlame(Place slice, long position, int count) {
    blame.put(nextOf(slice, position), count);
  }

  private static Abandoned nextOf(Place slice, long position) {
    return new Abandoned(Range.only(position), slice.replayed(), slice.offset() + 1);
  }

  /** An earlier leader had found the slice's next message to be stuck. */
  void inherit(Place slice, long position) {
    losses.add(new Loss(nextOf(slice, position), true));
    setBlame(slice, position, TO_BE_STUCK);
  }

  boolean areAny() {
    return !losses.isEmpty();
  }

  void forgetWhatIsPassedBy(List<Place> slices) {
    losses.removeIf(it -> it.messages.isPassedBy(slices));
    blame.keySet().removeIf(it -> it.isPassedBy(slices));
  }
}
