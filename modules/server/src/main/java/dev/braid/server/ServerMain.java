package dev.braid.server;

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
    Thread.setDefaultUncaughtExceptionHandler((_, failure) -> Server.halt(failure));
    try {
      Server server = Server.start(ServerSettings.read(flags, System.getenv()), decorators);
      Runtime.getRuntime().addShutdownHook(new Thread(() -> stop(server), "braid-stop"));
    } catch (IllegalArgumentException | IOException | UncheckedIOException e) {
      boolean isOnlyAPath = e instanceof FileSystemException;
      System.err.println("braid: " + (isOnlyAPath ? e.toString() : e.getMessage()));
      System.exit(Server.CANNOT_START_STATUS);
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
    Runtime.getRuntime().halt(0); // The JVM would report the signal, but this stop was asked for.
  }
}
