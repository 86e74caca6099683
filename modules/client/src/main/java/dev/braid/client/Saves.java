package dev.braid.client;

import dev.braid.client.core.producer.QueuedKeys;
import dev.braid.protocol.port.Loop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * The sends that are saved, on their way to their callbacks. A surge's go last, a few at a time.
 * Each key's keep their order. Used only on the loop.
 */
final class Saves {
  /** So many callbacks may run ahead of another key's send or answer. */
  private static final int SURGE_BATCH = 64;

  private final Loop loop;
  private final Consumer<List<PendingSend>> complete;
  private final Batcher<PendingSend> usual;
  private final QueuedKeys surgingKeys = new QueuedKeys();
  private final Runnable surgesTurn = this::onSurgesTurn;

  /** Null unless {@link #surgesTurn} is to come. */
  private ArrayDeque<PendingSend> surges;

  Saves(Loop loop, Consumer<List<PendingSend>> complete) {
    this.loop = loop;
    this.complete = complete;
    this.usual = new Batcher<>(loop, complete);
  }

  void add(PendingSend send) {
    if (!send.isSurge() && (surges == null || !surgingKeys.includeKeyOf(send))) {
      usual.add(send);
      return;
    } else if (surges == null) {
      surges = new ArrayDeque<>(2);
      loop.executeLast(surgesTurn);
    }
    surges.add(send);
    surgingKeys.onAdded(send);
  }

  void completeAll() {
    completeUpTo(Integer.MAX_VALUE);
  }

  private void onSurgesTurn() {
    completeUpTo(SURGE_BATCH);
    if (surges.isEmpty()) {
      surges = null;
    } else {
      loop.executeLast(surgesTurn);
    }
  }

  private void completeUpTo(int mostSurges) {
    usual.run(); // It may have a key's sends from before its surge.
    if (surges != null && !surges.isEmpty()) {
      List<PendingSend> batch = new ArrayList<>(Math.min(mostSurges, surges.size()));
      while (batch.size() < mostSurges && !surges.isEmpty()) {
        batch.add(surges.remove());
        surgingKeys.onRemoved();
      }
      complete.accept(batch);
    }
  }
}
