package dev.braid.examples;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.braid.client.Braid;
import dev.braid.client.Producer;
import dev.braid.client.SendException;
import dev.braid.protocol.model.Message;
import dev.braid.protocol.model.MessageId;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Sends three events for each order. The key is the merchant and the sub-key is the order, so one
 * order's events stay in order while a busy merchant's orders spread over many lanes.
 */
public final class Payments {
  private static final int MERCHANTS = 20;
  private static final int RESENDS = 2;

  /** Each event is the cents that it adds to the merchant's balance, and a word. */
  private static final List<String> STEPS = List.of("0 authorized", "1250 captured", "-36 settled");

  private Payments() {}

  public static void main(String[] arguments) {
    if (arguments.length != 2) {
      System.err.println("usage: Payments SEEDS ORDERS");
      System.exit(2);
    }
    int orders = Integer.parseInt(arguments[1]);
    try (Braid braid = Cluster.connect(arguments[0]);
        Producer producer = braid.producer("payments")) {
      List<CompletableFuture<?>> sends = new ArrayList<>();
      for (int order = 0; order < orders; order++) {
        String merchant = "merchant-" + order % MERCHANTS;
        for (String step : STEPS) {
          // There is no need to wait between steps: the producer keeps their order.
          Message event = Message.of(merchant, "order-" + order, step.getBytes(UTF_8));
          sends.add(withResends(producer, producer.send(event), RESENDS));
        }
      }
      // A failure is a SendException, whose outcome says "not written" or "unknown".
      sends.forEach(CompletableFuture::join);
      System.out.println("Saved " + sends.size() + " events.");
    }
  }

  /**
   * The producer retries for a minute by itself. After that, only {@link Producer#resend} is safe:
   * sending it anew would be another payment.
   */
  private static CompletableFuture<MessageId> withResends(
      Producer producer, CompletableFuture<MessageId> sent, int resends) {
    return sent.exceptionallyCompose(
        failure ->
            resends > 0 && failure instanceof SendException it && it.isRetriable()
                ? withResends(producer, producer.resend(it), resends - 1)
                : CompletableFuture.failedFuture(failure));
  }
}
