package dev.braid.net;

import java.net.SocketAddress;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** What a connection and its {@link Dialer} share. It stays empty if the socket was accepted. */
final class Dial {
  /** Null until it has connected. */
  SocketAddress from;

  Optional<String> failure = Optional.empty();

  /** Whether a handshake is queued, under way or done. The dialling thread writes it too. */
  volatile boolean isCostly;

  /** How long TCP took to connect for a handshake. Negative until it has. */
  volatile long connectNanos = -1;

  /** Run at the first frame, or at a close before that. Null afterwards. */
  Runnable onSettled;

  /** Null unless it awaits its turn to be dialled, or the end of a handshake of TLS. */
  private CompletableFuture<Boolean> handshake;

  CompletableFuture<Boolean> beginHandshake() {
    handshake = new CompletableFuture<>();
    return handshake;
  }

  void settle() {
    if (onSettled != null) {
      onSettled.run();
      onSettled = null;
    }
  }

  /** False if none was under way. */
  boolean endHandshake(boolean shaken) {
    if (handshake == null) {
      return false;
    }
    handshake.complete(shaken);
    handshake = null;
    return true;
  }
}
