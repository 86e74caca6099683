package dev.braid.sim.cases;

import static dev.braid.protocol.port.Clock.SECOND;

import dev.braid.client.core.worker.HandlerLimits;
import dev.braid.sim.cluster.SimWorker;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Keeps so many of a crew's workers running, as systemd would. */
final class Supervisor {
  private final Shop shop;
  private final Crew crew;
  private final int size;
  private final HandlerLimits limits;
  private final Consumer<SimWorker> setUp;
  private final List<SimWorker> running = new ArrayList<>();
  private int restarts;

  Supervisor(Shop shop, Crew crew, int size, HandlerLimits limits, Consumer<SimWorker> setUp) {
    this.shop = shop;
    this.crew = crew;
    this.size = size;
    this.limits = limits;
    this.setUp = setUp;
    restart();
  }

  int restarts() {
    return restarts;
  }

  private void restart() {
    int before = running.size();
    running.removeIf(SimWorker::isStopped);
    restarts += before - running.size();
    while (running.size() < size) {
      running.add(crew.start(limits));
      setUp.accept(running.getLast());
    }
    shop.world.after(SECOND, this::restart);
  }
}
