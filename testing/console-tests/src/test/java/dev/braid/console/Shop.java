package dev.braid.console;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.braid.client.Braid;
import dev.braid.client.Producer;
import dev.braid.protocol.model.Message;
import java.util.Random;
import java.util.concurrent.locks.LockSupport;

/** Steady trade among many merchants, one of whom can hold a sale. */
final class Shop implements AutoCloseable {
  static final String SELLER = "brightmarrow";

  private static final int TICKS_PER_SECOND = 200;
  private static final int USUAL_PER_TICK = 6;
  private static final double SALE_PER_TICK = 45;
  private static final double RAMP_PER_TICK = 0.07;

  private final Producer producer;
  private final int merchants;
  private final Random random = new Random(1);
  private final Thread thread;
  private volatile boolean onSale;
  private volatile boolean closed;

  Shop(Braid braid, String topic, int merchants) {
    this.producer = braid.producer(topic);
    this.merchants = merchants;
    this.thread = Thread.ofPlatform().daemon().start(this::trade);
  }

  void sale(boolean on) {
    onSale = on;
  }

  /** Returns once it is saved. */
  void record(String order, String event) {
    producer.send(Message.of(SELLER, order, event.getBytes(UTF_8))).join();
  }

  private void trade() {
    double sales = 0;
    while (!closed) {
      LockSupport.parkNanos(1_000_000_000 / TICKS_PER_SECOND);
      sales = Math.clamp(sales + (onSale ? RAMP_PER_TICK : -RAMP_PER_TICK), 0, SALE_PER_TICK);
      for (int i = 0; i < USUAL_PER_TICK + (int) sales; i++) {
        int merchant = (int) (merchants * Math.pow(random.nextDouble(), 2));
        String key = i < USUAL_PER_TICK ? "merchant-" + merchant : SELLER;
        var _ = producer.send(Message.of(key, "cart-" + random.nextInt(), new byte[64]));
      }
    }
  }

  @Override
  public void close() throws InterruptedException {
    closed = true;
    thread.join();
    producer.close();
  }
}
