package dev.braid.gateway.kafka;

import dev.braid.api.Address;
import dev.braid.gateway.Gateway;
import dev.braid.gateway.GatewayPort;
import java.io.Closeable;
import java.io.IOException;

/** Found by {@link java.util.ServiceLoader}. */
public final class KafkaPort implements GatewayPort {
  @Override
  public String setting() {
    return "kafka";
  }

  @Override
  public String title() {
    return "The port for Kafka producers";
  }

  @Override
  public int portOffset() {
    return 3_000;
  }

  @Override
  public Closeable open(Gateway gateway, Address listen) throws IOException {
    return KafkaServer.start(gateway, listen);
  }
}
