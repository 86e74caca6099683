package dev.braid.net;

import java.net.SocketAddress;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** What a connection and its {@link Dialer} share. It stays empty if the socket was accepted. */
final class Dial {
  /** Null until it has connected. */
  SocketAddress from;

  Optional<String> failure = Optional.empty();

  /** Null unless a handshake of TLS is still to end. */
  private CompletableFuture<Boolean> handshake;

  CompletableFuture<Boolean> beginHandshake() {
    handshake = new CompletableFuture<>();
    return handshake;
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
