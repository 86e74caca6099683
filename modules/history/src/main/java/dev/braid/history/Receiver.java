package dev.braid.history;

import dev.braid.protocol.model.Delivery;

/** Takes what a reader finds, on the reader's thread. */
public interface Receiver {
  void onMessage(Delivery delivery);

  /** Messages have expired since the read began, so what it gives has a gap. */
  void onMissing(String which);

  /**
   * Asked between steps, when the bookmark is up to date. False ends the read.
   *
   * @param share how much of this reader's work is done, from 0 to 1
   */
  boolean wantsMore(double share);
}
