package dev.braid.client;

import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** The default executor for concurrent blocking calls. The worker limits how many it is given. */
final class HandlerThreads {
  private HandlerThreads() {}

  /** Virtual threads if the JVM has them, found by reflection since the client is Java 17. */
  static ExecutorService create(String name) {
    try {
      return (ExecutorService)
          Executors.class.getMethod("newVirtualThreadPerTaskExecutor").invoke(null);
    } catch (ReflectiveOperationException beforeJava21) {
      return Executors.newCachedThreadPool(task -> new Thread(task, name + "-call"));
    }
  }
}
