package dev.braid.bench.driver;

import dev.braid.bench.history.Send;
import dev.braid.bench.workload.Workload;
import java.util.List;

/** Makes a target's real producers and workers, through its public client. */
public interface Clients {
  Sender sender(Receipts receipts);

  /** A worker. Only one made {@code freezable} can be frozen. */
  Reader reader(Workload.Group group, String name, boolean freezable, Sink sink);

  /** A producer with its own identity, map and connections. */
  interface Sender {
    /** Blocks until it has its map. */
    void awaitReady();

    /** Never blocks or throws. The ticket is settled once, on any thread. */
    void send(String key, String subKey, byte[] payload, long ticket);

    /** Null if the target has no such counts. */
    Routing routing();

    void abort();

    void close();
  }

  /** What a producer has had to do to keep its map true. */
  record Routing(long mapFetches, long redirects) {
    public static Routing sum(Routing one, Routing other) {
      if (one == null || other == null) {
        return one == null ? other : one;
      }
      return new Routing(one.mapFetches + other.mapFetches, one.redirects + other.redirects);
    }
  }

  /** Hears how each of a sender's sends ended. */
  interface Receipts {
    void settle(long ticket, Send.Outcome outcome, int id);
  }

  /** One member of a group. */
  interface Reader {
    void awaitReady();

    void setPaused(boolean paused);

    /** Stops its network thread, as SIGSTOP would, for as long as {@code wait} blocks. */
    void freeze(Runnable wait);

    /** Stops with nothing committed. */
    void abort();
  }

  /** A worker's handler. */
  interface Sink {
    /** One call, which blocks for as long as the workload says. */
    void handle(List<Received> batch);

    /** As many calls as it takes, with at most {@code most} messages in each. */
    default void handleInBatches(List<Received> polled, int most) {
      for (int from = 0; from < polled.size(); from += most) {
        handle(polled.subList(from, Math.min(polled.size(), from + most)));
      }
    }
  }

  /** A delivered message. {@code id} is a {@link #fingerprint}. */
  record Received(String key, String subKey, byte[] payload, long lane, long offset, int id) {}

  /** Folds a message's ID into the 32 bits that a history keeps. */
  static int fingerprint(long high, long low) {
    return Long.hashCode((high * 0x9E3779B97F4A7C15L + low) * 0xC2B2AE3D27D4EB4FL);
  }
}
