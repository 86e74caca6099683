package dev.braid.console.http;

import dev.braid.net.ConnectionSlots;
import io.netty.channel.Channel;
import java.time.Duration;
import java.util.concurrent.ScheduledExecutorService;

/**
 * Limits the port's connections, in two pools. A new connection is anonymous, and has a few seconds
 * for one request. If that is authorized, it moves to the second pool, from which no anonymous
 * connection can evict it.
 *
 * <p>A new connection evicts the oldest at once. Honest callers are few and quick, so a flood from
 * their own address evicts them only if it turns the pool over within one request.
 */
final class HttpConnectionLimits {
  private static final int ANONYMOUS_SLOTS = 512;
  private static final int AUTHORIZED_SLOTS = 128;
  private static final Duration ANONYMOUS_IDLE = Duration.ofSeconds(5);

  /** From its latest request. Longer than the usual time between scrapes. */
  private static final Duration AUTHORIZED_IDLE = Duration.ofSeconds(90);

  private final ConnectionSlots anonymous;
  private final ConnectionSlots authorized;

  HttpConnectionLimits(ScheduledExecutorService sweeper) {
    anonymous = new ConnectionSlots(ANONYMOUS_SLOTS, Duration.ZERO, ANONYMOUS_IDLE, sweeper);
    authorized = new ConnectionSlots(AUTHORIZED_SLOTS, Duration.ZERO, AUTHORIZED_IDLE, sweeper);
  }

  boolean admit(Channel socket) {
    return anonymous.tryAcquire(socket);
  }

  /** False if it has no slot any more. */
  boolean promote(Channel socket) {
    return leave(socket) && authorized.tryAcquire(socket);
  }

  /** False if it had no place. */
  boolean leave(Channel socket) {
    return anonymous.release(socket) || authorized.release(socket);
  }
}
