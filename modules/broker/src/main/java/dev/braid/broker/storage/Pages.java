package dev.braid.broker.storage;

import dev.braid.protocol.model.Page;
import java.util.List;

/**
 * Answers a {@link PageRequest}: for each of its ranges, one or more pages that end at {@code to}.
 */
public record Pages(long to, int messages, List<List<Page>> byRange) {
  public Page first() {
    return byRange.getFirst().getFirst();
  }
}
