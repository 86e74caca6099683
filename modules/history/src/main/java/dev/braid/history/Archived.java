package dev.braid.history;

import dev.braid.protocol.model.Range;
import java.util.List;

/** An archive, from which a {@link LiveReader} gets what retention has dropped. */
public interface Archived {
  /** Gives all that it has beyond the bookmark. False if it was told to stop. */
  boolean catchUp();

  /** Whether what it has given is known to include this range of these retired parents. */
  boolean hasGiven(List<Long> parents, long child, Range range);
}
