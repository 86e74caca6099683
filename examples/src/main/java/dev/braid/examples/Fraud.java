package dev.braid.examples;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.braid.client.Braid;
import dev.braid.client.Outputs;
import dev.braid.client.Worker;
import dev.braid.client.WorkerOptions;
import dev.braid.protocol.model.Delivery;
import dev.braid.protocol.model.Message;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Gives each payment one verdict, and a suspicious one an alert too, however often it is killed. A
 * payment that is delivered again may get another score, but only one call's outputs are stored.
 */
public final class Fraud {
  public static final int SUSPICIOUS = 90;

  private Fraud() {}

  public static void main(String[] arguments) {
    if (arguments.length != 2) {
      System.err.println("usage: Fraud SEEDS CALLS_AT_ONCE");
      System.exit(2);
    }
    WorkerOptions options = WorkerOptions.DEFAULT.withConcurrency(Integer.parseInt(arguments[1]));
    try (Braid braid = Cluster.connect(arguments[0])) {
      Worker worker =
          braid.forwardingWorker(
              "payments", "fraud", List.of("verdicts", "alerts"), options, Fraud::judge);
      Runtime.getRuntime().addShutdownHook(new Thread(worker::close));
      worker.stopped().join();
    }
  }

  private static void judge(Delivery delivery, Outputs outputs) throws InterruptedException {
    Message payment = delivery.message();
    int score = askForScore();
    byte[] value = (score + " " + new String(payment.value(), UTF_8)).getBytes(UTF_8);
    Message verdict = Message.of(payment.key(), payment.subKey(), value);
    outputs.forward("verdicts", verdict);
    if (score >= SUSPICIOUS) {
      outputs.forward("alerts", verdict);
    }
  }

  /** In place of a remote model, whose answers take a while and are not repeatable. */
  private static int askForScore() throws InterruptedException {
    Thread.sleep(ThreadLocalRandom.current().nextInt(4));
    return ThreadLocalRandom.current().nextInt(100);
  }
}
