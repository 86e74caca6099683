package dev.braid.net;

import dev.braid.protocol.port.Connection;

/** The task that hands a frame to its connection's listener. */
record FrameArrival(Connection.Listener listener, Connection connection, byte[] frame)
    implements Runnable {
  @Override
  public void run() {
    listener.onFrame(connection, frame);
  }
}
