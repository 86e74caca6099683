package dev.braid.examples.spring;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.braid.protocol.model.Delivery;
import dev.braid.protocol.model.Message;
import dev.braid.protocol.model.PoisonMessageException;
import java.util.List;
import org.springframework.jdbc.core.simple.JdbcClient;
import org.springframework.stereotype.Repository;
import org.springframework.transaction.annotation.Transactional;

/** Books each payment once. A value begins with its amount in cents, as in {@code 1250 paid}. */
@Repository
public class Entries {
  private static final String BOOK =
      """
      INSERT INTO entries (message_id, merchant, order_id, cents)
      SELECT :id, :merchant, :order, :cents
      WHERE NOT EXISTS (SELECT 1 FROM entries WHERE message_id = :id)
      """;

  private final JdbcClient database;

  Entries(JdbcClient database) {
    this.database = database;
  }

  /** A message that comes again has the same ID, and is passed over. */
  @Transactional
  public void book(List<Delivery> batch) {
    for (Delivery delivery : batch) {
      Message message = delivery.message();
      database
          .sql(BOOK)
          .param("id", delivery.id().toString())
          .param("merchant", message.key())
          .param("order", message.subKey())
          .param("cents", centsIn(message))
          .update();
    }
  }

  public long balanceOf(String merchant) {
    return database
        .sql("SELECT coalesce(sum(cents), 0) FROM entries WHERE merchant = ?")
        .param(merchant)
        .query(Long.class)
        .single();
  }

  private static long centsIn(Message message) {
    try {
      return Long.parseLong(new String(message.value(), UTF_8).split(" ", 2)[0]);
    } catch (NumberFormatException e) {
      throw new PoisonMessageException(e);
    }
  }
}
