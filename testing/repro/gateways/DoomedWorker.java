import dev.braid.client.Braid;
import dev.braid.client.Worker;
import dev.braid.client.WorkerOptions;
import dev.braid.protocol.model.Delivery;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.concurrent.Semaphore;

/** The guide's first worker, which the order "bad" may kill or hang. */
public class DoomedWorker {
  public static void main(String[] args) {
    WorkerOptions options = WorkerOptions.DEFAULT.withHandlerTimeout(Duration.ofSeconds(2));
    try (Braid braid = Braid.connect(args[0])) {
      Worker worker = braid.worker("payments", "java", options, it -> book(it, args[1]));
      Runtime.getRuntime().addShutdownHook(new Thread(worker::close));
      worker.stopped().join();
    }
  }

  static void book(Delivery delivery, String how) {
    boolean isBad = delivery.message().subKey().equals("bad");
    if (isBad && how.equals("kill")) {
      Runtime.getRuntime().halt(137);
    } else if (isBad && how.equals("hang")) {
      new Semaphore(0).acquireUninterruptibly();
    }
    System.out.println("GOT " + new String(delivery.message().value(), StandardCharsets.UTF_8));
  }
}
