import dev.braid.client.Braid;
import dev.braid.client.WorkerOptions;
import dev.braid.protocol.model.Delivery;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.atomic.AtomicBoolean;

/** A worker with several calls at once, whose first takes 20 s. Its argument is the seeds. */
public class LoneWorker {
  private static final AtomicBoolean WAS_SLOW = new AtomicBoolean();

  public static void main(String[] args) {
    try (Braid braid = Braid.connect(args[0])) {
      WorkerOptions options = WorkerOptions.DEFAULT.withConcurrency(8);
      braid.worker("payments", "ledger", options, LoneWorker::book).stopped().join();
    }
  }

  private static void book(Delivery delivery) throws InterruptedException {
    String event = new String(delivery.message().value(), StandardCharsets.UTF_8);
    System.out.println("CALL " + System.currentTimeMillis() + " begins " + event);
    Thread.sleep(WAS_SLOW.getAndSet(true) ? 0 : 20_000);
    System.out.println("CALL " + System.currentTimeMillis() + " books " + event);
  }
}
