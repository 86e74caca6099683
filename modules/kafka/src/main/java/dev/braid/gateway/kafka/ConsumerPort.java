package dev.braid.gateway.kafka;

import dev.braid.gateway.Gateway;
import dev.braid.gateway.GatewayPort;
import dev.braid.protocol.model.Address;
import java.io.Closeable;
import java.io.IOException;

/**
 * Found by {@link java.util.ServiceLoader}. It is apart from {@link KafkaPort}, since that shows
 * each topic as one partition, and a request for metadata does not say who is asking.
 */
public final class ConsumerPort implements GatewayPort {
  static final String SETTING = "kafka-consumers";

  @Override
  public String setting() {
    return SETTING;
  }

  @Override
  public String title() {
    return "The port for Kafka consumers";
  }

  @Override
  public int portOffset() {
    return 4_000;
  }

  @Override
  public Closeable open(Gateway gateway, Address listen, int outsidePort) throws IOException {
    return KafkaServer.start(Side.CONSUMERS, gateway, listen, outsidePort);
  }
}
