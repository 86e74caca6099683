package dev.braid.bench.load;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;

/**
 * The text of payment events, in JSON. Each has an ID of its own, and an order's events share the
 * rest. A long one lists items, so it compresses about as well as a short one.
 */
final class PaymentEvents {
  private static final List<String> STEPS = List.of("created", "authorized", "captured", "settled");
  private static final List<String> CARDS = List.of("visa", "visa", "mastercard", "amex");
  private static final List<String> COUNTRIES =
      List.of("US", "US", "US", "DE", "FR", "GB", "CA", "JP");
  private static final List<String> CURRENCIES =
      List.of("USD", "USD", "USD", "EUR", "EUR", "GBP", "CAD", "JPY");
  private static final HexFormat HEX = HexFormat.of();

  private final SplittableRandom random;
  private final StringBuilder text = new StringBuilder();

  PaymentEvents(SplittableRandom random) {
    this.random = random;
  }

  /** The event is cut where the buffer ends, so that its size is the workload's. */
  void fill(ByteBuffer payload, long order) {
    SplittableRandom ofOrder = new SplittableRandom(order);
    int country = ofOrder.nextInt(COUNTRIES.size());
    text.setLength(0);
    field("{\"event_id\":\"").append(new UUID(random.nextLong(), random.nextLong()));
    field("\",\"type\":\"payment.").append(STEPS.get(random.nextInt(STEPS.size())));
    field("\",\"order_id\":\"ord_").append(HEX.toHexDigits(ofOrder.nextLong()));
    field("\",\"customer_id\":\"cus_").append(HEX.toHexDigits(ofOrder.nextLong(), 12));
    field("\",\"amount\":").append(ofOrder.nextInt(99, 33_000));
    field(",\"currency\":\"").append(CURRENCIES.get(country));
    field("\",\"card\":{\"brand\":\"").append(CARDS.get(ofOrder.nextInt(CARDS.size())));
    field("\",\"last4\":\"").append(ofOrder.nextInt(1_000, 10_000));
    field("\",\"country\":\"").append(COUNTRIES.get(country));
    field("\"},\"items\":[");
    while (text.length() < payload.remaining()) {
      field("{\"sku\":\"sku_").append(HEX.toHexDigits(ofOrder.nextLong(), 10));
      field("\",\"quantity\":").append(ofOrder.nextInt(1, 4));
      field(",\"unit_amount\":").append(ofOrder.nextInt(99, 12_000)).append("},");
    }
    payload.put(text.substring(0, payload.remaining()).getBytes(StandardCharsets.ISO_8859_1));
  }

  private StringBuilder field(String start) {
    return text.append(start);
  }
}
