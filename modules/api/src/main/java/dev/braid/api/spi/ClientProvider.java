package dev.braid.api.spi;

import dev.braid.api.Braid;

/** Implements {@link Braid}. */
public interface ClientProvider {
  /** Starts a client. */
  Braid connect(ClientSettings settings);
}
