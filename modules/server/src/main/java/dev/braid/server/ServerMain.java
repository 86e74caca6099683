package dev.braid.server;

import dev.braid.server.logging.Logging;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileSystemException;
import java.util.List;
import java.util.concurrent.locks.LockSupport;

/** A node as a process. It ends with 0 after SIGTERM, 2 if it cannot start and 70 if it breaks. */
public final class ServerMain {
  private ServerMain() {}

  public static void main(String[] flags) {
    run(List.of(flags), Decorators.NONE);
  }

  /** Runs a node until the process ends. */
  public static void run(List<String> flags, Decorators decorators) {
    Logging.neverBlock();
    NameCache.shorten();
    Thread.setDefaultUncaughtExceptionHandler((_, failure) -> Server.halt(failure));
    try {
      Server server = Server.start(ServerSettings.read(flags, System.getenv()), decorators);
      Runtime.getRuntime().addShutdownHook(new Thread(() -> stop(server), "braid-stop"));
    } catch (IllegalArgumentException | IOException | UncheckedIOException e) {
      boolean isOnlyAPath = e instanceof FileSystemException;
      Server.refuseToStart(isOnlyAPath ? e.toString() : e.getMessage());
    }
    while (true) {
      LockSupport.park();
    }
  }

  private static void stop(Server server) {
    try {
      server.close();
    } catch (IOException e) {
      Server.halt(e);
    }
    Server.exit(0, () -> {}); // The JVM would report the signal, but this stop was asked for.
  }
}
