package dev.braid.bench.driver.grpc;

import dev.braid.bench.driver.Clients;

/** A worker that runs until its process ends. {@link GrpcTarget#fit} refuses what needs more. */
interface SteadyReader extends Clients.Reader {
  @Override
  default void setPaused(boolean paused) {
    throw new UnsupportedOperationException();
  }

  @Override
  default void freeze(Runnable wait) {
    throw new UnsupportedOperationException();
  }

  @Override
  default void abort() {
    throw new UnsupportedOperationException();
  }
}
