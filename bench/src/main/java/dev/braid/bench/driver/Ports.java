package dev.braid.bench.driver;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.ServerSocket;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;

/** Hands out free ports from below the range that the kernel gives to outgoing connections. */
public final class Ports {
  private static final int FIRST = 10_000;
  private static final int COUNT = 22_000;
  private static final AtomicInteger NEXT = new AtomicInteger(new Random().nextInt(COUNT));

  private Ports() {}

  public static int free() {
    IOException refusal = null;
    for (int tries = 0; tries < COUNT; tries++) {
      try (ServerSocket socket = new ServerSocket(FIRST + NEXT.getAndIncrement() % COUNT)) {
        return socket.getLocalPort();
      } catch (IOException e) {
        refusal = e;
      }
    }
    throw new UncheckedIOException("no port is free", refusal);
  }
}
