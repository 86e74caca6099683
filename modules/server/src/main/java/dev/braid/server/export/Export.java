package dev.braid.server.export;

import static java.util.Objects.requireNonNull;

import dev.braid.api.Delivery;
import dev.braid.broker.lane.StoredLanes;
import dev.braid.protocol.model.Ids;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.server.disk.FileDisk;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Reads one topic from every log that a node has a replica of, parents before their children. */
public final class Export {
  private static final Pattern REPLICA = Pattern.compile("log-(\\d{1,4})-\\d{1,18}");

  /**
   * What an export found.
   *
   * @param uncertain how many of the messages this disk does not know to have been committed
   * @param logs those that were read. Lanes in other logs are not in the export
   * @param damage what could not be read
   */
  public record Summary(long messages, long uncertain, List<Integer> logs, List<String> damage) {}

  private final Map<Integer, StoredLanes> logs = new TreeMap<>();
  private final List<String> damage = new ArrayList<>();
  private long messages;
  private long uncertain;

  private Export() {}

  public static Summary of(Path data, String topic, Consumer<Delivery> each) throws IOException {
    Path lockFile = data.resolve(".lock");
    if (!Files.exists(lockFile)) {
      throw new IllegalArgumentException(data + " is not a node's data directory");
    }
    try (FileChannel lock = FileChannel.open(lockFile)) {
      if (lock.tryLock(0, Long.MAX_VALUE, true) == null) {
        throw new IllegalStateException("a node is using " + data + ": stop it first");
      }
      Export export = new Export();
      FileDisk.foldersIn(data).forEach(name -> export.open(data, name));
      return export.read(topic, each);
    }
  }

  private void open(Path data, String name) {
    Matcher replica = REPLICA.matcher(name);
    int log = replica.matches() ? Integer.parseInt(replica.group(1)) : Ids.CONTROLLER_LOG;
    if (log == Ids.CONTROLLER_LOG) {
      return;
    }
    try {
      logs.put(log, new StoredLanes(log, Ids.NO_NODE, new ReadOnlyFiles(data.resolve(name))));
      if (logs.get(log).isDamaged()) {
        damage.add("log " + log + " is damaged or torn, so its latest messages may be missing");
      }
    } catch (IllegalStateException unreadable) {
      damage.add(unreadable.getMessage());
    }
  }

  private Summary read(String topic, Consumer<Delivery> each) {
    List<LaneInfo> lanes =
        logs.values().stream()
            .flatMap(log -> log.lanesOf(topic).stream())
            .sorted(Comparator.comparingInt(LaneInfo::topic).thenComparingInt(LaneInfo::epoch))
            .toList();
    if (lanes.isEmpty() && damage.isEmpty()) {
      throw new IllegalArgumentException("this node holds no lane of topic " + topic);
    }
    for (LaneInfo lane : lanes) {
      StoredLanes log = requireNonNull(logs.get(lane.log()));
      long committedEnd = log.committedEnd(lane.id());
      Consumer<Delivery> count =
          delivery -> {
            messages++;
            uncertain += delivery.offset() < committedEnd ? 0 : 1;
          };
      if (!log.read(lane.id(), each.andThen(count))) {
        damage.add("lane " + lane.id() + " was read only up to a damaged file");
      }
    }
    return new Summary(messages, uncertain, List.copyOf(logs.keySet()), List.copyOf(damage));
  }
}
