package dev.braid.examples.spring;

import dev.braid.client.Braid;
import dev.braid.client.Worker;
import dev.braid.client.WorkerOptions;
import org.springframework.beans.factory.annotation.Value;
import org.springframework.boot.SpringApplication;
import org.springframework.boot.autoconfigure.SpringBootApplication;
import org.springframework.context.annotation.Bean;

/** Spring closes the worker first, so its last calls still have their database and connections. */
@SpringBootApplication
public class LedgerApplication {
  public static void main(String[] arguments) {
    var context = SpringApplication.run(LedgerApplication.class, arguments);
    context.getBean(Worker.class).stopped().whenComplete(LedgerApplication::exitIfFailed);
  }

  /** A worker fails only if no retry can help, as when its topic is deleted. */
  private static void exitIfFailed(Object unused, Throwable failure) {
    if (failure != null) {
      System.err.println("the ledger has stopped: " + failure);
      new Thread(() -> System.exit(1)).start(); // The shutdown waits for the worker's own thread.
    }
  }

  @Bean
  Braid braid(@Value("${braid.seeds}") String seeds) {
    return Braid.connect(seeds);
  }

  @Bean
  Worker worker(Braid braid, Entries entries) {
    return braid.batchWorker("payments", "ledger", WorkerOptions.DEFAULT, entries::book);
  }
}
