package dev.braid.archive.names;

import dev.braid.client.Admin;
import dev.braid.client.BraidException;
import dev.braid.protocol.model.ClusterView;
import dev.braid.protocol.model.Ids;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.LaneState;
import dev.braid.protocol.model.LogInfo;
import dev.braid.protocol.model.PassedNames;
import dev.braid.protocol.wire.Operation.ExportNames;
import dev.braid.protocol.wire.Problem;
import dev.braid.protocol.wire.Result;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads what a topic's logs know of its names, and hands that to a copy once the copiers have
 * passed all that the topic then had. Any sooner, a replay could not fill in what was yet to be
 * copied.
 */
public final class NameCarrier implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(NameCarrier.class);
  private static final int CONCURRENT_LOGS = 16;

  /** It asks so often whether the topic has a new principal, or two that share a name. */
  private static final Duration IDLE = Duration.ofSeconds(2);

  private static final Duration CATCHING_UP = Duration.ofMillis(500);
  private static final Duration AFTER_A_FAILURE = Duration.ofSeconds(5);

  private final Admin admin;
  private final int topic;
  private final int group;
  private final Duration period;
  private final Supplier<Consumer<PassedNames>> sinks;
  private final Thread thread;
  private volatile boolean isClosed;

  /**
   * Runs until it is closed.
   *
   * @param group that of the copiers
   * @param period after which it carries them again, even if there is no new principal
   * @param sinks asked for one before each reading
   */
  public NameCarrier(
      Admin admin, int topic, int group, Duration period, Supplier<Consumer<PassedNames>> sinks) {
    this.admin = admin;
    this.topic = topic;
    this.group = group;
    this.period = period;
    this.sinks = sinks;
    this.thread = Thread.startVirtualThread(this::run);
  }

  /** Empty before format 6. See {@link ExportNames} for where it may begin. */
  public static Optional<PassedNames> read(Admin admin, int topic, long from) {
    ClusterView view = admin.cluster();
    Stream<Integer> logs =
        view.lanes().stream().filter(it -> it.topic() == topic).map(LaneInfo::log).distinct();
    NameTally tally = new NameTally();
    try {
      inEach(logs, log -> pagesOf(it -> admin.exportNames(view, log, topic, it), from))
          .forEach(tally::add);
      return Optional.of(tally.names());
    } catch (BraidException e) {
      if (e.code() != Problem.Code.UNSUPPORTED_VERSION) {
        throw e;
      }
      return Optional.empty();
    }
  }

  private static List<PassedNames> pagesOf(LongFunction<Result.Names> pageAt, long from) {
    return Stream.iterate(
            pageAt.apply(from),
            Objects::nonNull,
            it -> it.next() == 0 ? null : pageAt.apply(it.next()))
        .map(Result.Names::names)
        .toList();
  }

  private static <T> Stream<T> inEach(Stream<Integer> logs, Function<Integer, List<T>> call) {
    return logs.gather(Gatherers.mapConcurrent(CONCURRENT_LOGS, call)).flatMap(List::stream);
  }

  private void run() {
    try {
      while (!isClosed) {
        try {
          carry();
        } catch (RuntimeException e) {
          if (!isClosed) {
            LOG.warn("named producers' numbers are not being copied: {}", e.getMessage());
          }
          Thread.sleep(AFTER_A_FAILURE);
        }
      }
    } catch (InterruptedException _) {
      // It is closed.
    }
  }

  /** Returns when it is time to do so again. */
  private void carry() throws InterruptedException {
    long began = System.nanoTime();
    Consumer<PassedNames> sink = sinks.get();
    Optional<PassedNames> names = read(admin, topic, 0);
    if (names.isPresent()) {
      awaitCopiers();
      sink.accept(names.get());
    }
    do {
      Thread.sleep(IDLE);
    } while (period.minusNanos(System.nanoTime() - began).isPositive()
        && read(admin, topic, ExportNames.END)
            .map(NameCarrier::whoIsIn)
            .equals(names.map(NameCarrier::whoIsIn)));
  }

  private static List<List<String>> whoIsIn(PassedNames names) {
    return List.of(names.principals(), names.sharers());
  }

  private void awaitCopiers() throws InterruptedException {
    Map<Long, Long> ends = new HashMap<>();
    lanes().forEach(it -> ends.put(it.lane(), it.end()));
    while (!lanes().allMatch(it -> hasPassed(it, ends.getOrDefault(it.lane(), 0L)))) {
      Thread.sleep(CATCHING_UP);
    }
  }

  private boolean hasPassed(LaneState lane, long end) {
    return end <= lane.start()
        || lane.cursorOf(group)
            .filter(it -> it.slices().stream().allMatch(slice -> slice.offset() >= end))
            .isPresent();
  }

  /** Every log is asked, since a view may lack a lane that has just opened. */
  private Stream<LaneState> lanes() {
    ClusterView view = admin.cluster();
    Stream<Integer> logs =
        view.logs().stream()
            .filter(it -> it.id() != Ids.CONTROLLER_LOG && it.term() > 0)
            .map(LogInfo::id);
    return inEach(logs, log -> admin.inspectLanes(view, log, topic).lanes()).toList().stream();
  }

  @Override
  public void close() {
    isClosed = true;
    thread.interrupt();
  }
}
