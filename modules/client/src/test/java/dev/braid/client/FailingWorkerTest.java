package dev.braid.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.client.core.Contact;
import dev.braid.client.core.worker.HandlerLimits;
import dev.braid.client.core.worker.WorkerCore;
import dev.braid.net.ClientThreads;
import dev.braid.protocol.model.Address;
import dev.braid.protocol.model.GroupSettings;
import dev.braid.protocol.port.Clock;
import dev.braid.protocol.port.Host;
import dev.braid.protocol.port.Network;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** A worker works, or has stopped and says so, whatever a full heap does to its loop. */
class FailingWorkerTest {
  private final ClientThreads threads = ClientThreads.start("test", 1);
  private final Host host = threads.next();

  @AfterEach
  void close() {
    threads.close();
  }

  @Test
  void anErrorInOneOfItsTasksStopsIt() {
    Worker worker =
        start(
            (address, listener) -> {
              throw new OutOfMemoryError("planted");
            });

    assertThat(worker.stopped().handle((done, failure) -> failure.getCause()))
        .succeedsWithin(Duration.ofSeconds(30))
        .isInstanceOf(OutOfMemoryError.class);
  }

  @Test
  void theEndOfItsLoopStopsIt() {
    Worker worker = start(host.network());

    threads.close();

    assertThat(worker.stopped().handle((done, failure) -> failure != null))
        .succeedsWithin(Duration.ofSeconds(30))
        .isEqualTo(true);
  }

  private Worker start(Network network) {
    var limits = new HandlerLimits(1, 1, Clock.SECOND, 1 << 20);
    return new ThreadedWorker(
        new Host(host.loop(), network, host.random()),
        new Contact(Address.parseAll("127.0.0.1:1"), ""),
        new WorkerCore.Spec(1, "", "pay", "ledger", GroupSettings.DEFAULT, limits),
        Invoker.of(delivery -> {}),
        Optional.empty(),
        Duration.ofHours(1),
        ConcurrentHashMap.newKeySet());
  }
}
