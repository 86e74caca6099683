package dev.braid.console.http;

import dev.braid.net.ConnectionSlots;
import io.netty.channel.Channel;
import java.time.Duration;
import java.util.concurrent.ScheduledExecutorService;

/**
 * Who holds the port's connections. Each starts as a stranger, with a few seconds for one request.
 * If that is welcome, it becomes a guest, where no stranger can displace it.
 *
 * <p>A newcomer always displaces the oldest, with no chance given. Honest callers are few and
 * quick, so this way even a crowd at their own address has to outrun them.
 */
final class Seating {
  private static final int STRANGERS = 512;
  private static final int GUESTS = 128;
  private static final Duration STRANGER_STAY = Duration.ofSeconds(5);

  /** From its latest request. Longer than the usual time between scrapes. */
  private static final Duration GUEST_STAY = Duration.ofSeconds(90);

  private final ConnectionSlots strangers;
  private final ConnectionSlots guests;

  Seating(ScheduledExecutorService sweeper) {
    strangers = new ConnectionSlots(STRANGERS, Duration.ZERO, STRANGER_STAY, sweeper);
    guests = new ConnectionSlots(GUESTS, Duration.ZERO, GUEST_STAY, sweeper);
  }

  boolean seatStranger(Channel socket) {
    return strangers.seat(socket);
  }

  /** False if it has no slot any more. */
  boolean seatGuest(Channel socket) {
    return leave(socket) && guests.seat(socket);
  }

  /** False if it had no place. */
  boolean leave(Channel socket) {
    return strangers.leave(socket) || guests.leave(socket);
  }
}
