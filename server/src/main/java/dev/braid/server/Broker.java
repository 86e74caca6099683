package dev.braid.server;

import dev.braid.broker.BrokerSettings;
import dev.braid.log.disk.Disk;
import dev.braid.protocol.port.Connection;
import dev.braid.protocol.port.Host;

/** Stands in until dev.braid.broker.Broker lands, and is then deleted. */
final class Broker implements Connection.Listener {
  Broker(Host host, Disk disk, BrokerSettings settings) {}

  void start() {
    throw new UnsupportedOperationException("the broker is not written yet");
  }

  void stop(Runnable done) {}

  boolean isReady() {
    return false;
  }

  @Override
  public void onFrame(Connection connection, byte[] frame) {}

  @Override
  public void onClosed(Connection connection) {}
}
