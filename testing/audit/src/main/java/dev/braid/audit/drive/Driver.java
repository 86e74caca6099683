package dev.braid.audit.drive;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.braid.audit.drive.Ledger.Style;
import dev.braid.audit.history.Event.Group;
import dev.braid.audit.history.History;
import dev.braid.client.Braid;
import dev.braid.protocol.model.Address;
import dev.braid.protocol.model.TopicSettings;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;

/** Puts load on a cluster, and records what its clients see. Someone else causes the faults. */
public final class Driver {
  private static final int STARTING_LANES = 8;
  private static final long LOOK_EVERY_MILLIS = 250;
  private static final long CRASH_EVERY_MILLIS = 7_000;
  private static final Duration LOOK_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration DRAIN = Duration.ofSeconds(45);

  private Driver() {}

  public static History drive(
      List<Address> seeds, String topic, int seconds, BooleanSupplier goOn) {
    History history = new History();
    try (Braid braid = Braid.builder().seeds(seeds).threads(4).build();
        Braid hasty = Braid.builder().seeds(seeds).timeout(LOOK_TIMEOUT).build()) {
      braid.admin().createTopic(topic, STARTING_LANES, TopicSettings.DEFAULT);
      BiFunction<Group, Style, Ledger> start =
          (group, style) -> new Ledger(braid, topic, group, style, history);
      Ledger crashing = start.apply(new Group("crashing", true, false), Style.SERIAL);
      Ledger batches = start.apply(new Group("batches", true, false), Style.BATCHES);
      Ledger concurrent = start.apply(new Group("concurrent", true, false), Style.CONCURRENT);
      List<Ledger> ledgers =
          List.of(
              crashing,
              batches,
              concurrent,
              start.apply(new Group("strict", true, true), Style.SERIAL),
              start.apply(new Group("loose", false, true), Style.SERIAL));
      Watcher watcher = new Watcher(hasty.admin(), topic, history);
      Shop shop = new Shop(braid, topic, history);
      System.out.println("trading");
      try (ScheduledExecutorService chores = Executors.newScheduledThreadPool(4)) {
        every(chores, LOOK_EVERY_MILLIS, watcher::look);
        every(chores, CRASH_EVERY_MILLIS, crashing::crashOne);
        every(chores, CRASH_EVERY_MILLIS, batches::crashOne);
        every(chores, CRASH_EVERY_MILLIS, concurrent::closeOne);
        shop.trade(seconds, goOn);
        shop.close();
      }
      BitSet stored = new Stocktaking(braid.admin(), watcher, history).take(topic);
      Patience.until(DRAIN, () -> ledgers.stream().allMatch(it -> it.hasHandled(stored)));
    }
    return history;
  }

  private static void every(ScheduledExecutorService chores, long millis, Runnable chore) {
    var _ = chores.scheduleWithFixedDelay(chore, millis, millis, MILLISECONDS);
  }
}
