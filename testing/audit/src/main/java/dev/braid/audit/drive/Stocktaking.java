package dev.braid.audit.drive;

import dev.braid.audit.history.Event.Copy;
import dev.braid.audit.history.Event.Owners;
import dev.braid.audit.history.Event.Stored;
import dev.braid.audit.history.Event.Trouble;
import dev.braid.audit.history.History;
import dev.braid.client.Admin;
import dev.braid.client.BraidException;
import dev.braid.protocol.model.ClusterView;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.Page;
import dev.braid.protocol.model.Range;
import java.time.Duration;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/** After the last fault: asks the leaders which lanes are open, and reads every lane whole. */
final class Stocktaking {
  private static final Duration RECOVERY = Duration.ofSeconds(30);
  private static final int MAX_UNREADABLE_LANES = 3;

  private final Admin admin;
  private final Watcher watcher;
  private final History history;
  private final BitSet stored = new BitSet();
  private Optional<ClusterView> view = Optional.empty();
  private List<Range> open = List.of();

  Stocktaking(Admin admin, Watcher watcher, History history) {
    this.admin = admin;
    this.watcher = watcher;
    this.history = history;
  }

  /** Returns the serials of the messages that it found. */
  BitSet take(String topic) {
    // Merges go on, and the nodes do not answer at one instant, so one good look is asked for.
    Patience.until(RECOVERY, () -> look(topic));
    history.add(new Owners(History.now(), "the leaders", open));
    if (view.isEmpty()) {
      history.add(new Trouble("the controller does not answer, or has lost the topic"));
    }
    int unreadable = 0;
    for (LaneInfo lane : view.map(it -> lanesOf(it, topic)).orElse(List.of())) {
      try {
        read(lane.id());
      } catch (BraidException e) {
        history.add(new Trouble("lane " + lane.id() + " cannot be read: " + e.getMessage()));
        if (++unreadable == MAX_UNREADABLE_LANES) {
          break;
        }
      }
    }
    return stored;
  }

  private boolean look(String topic) {
    view = watcher.look();
    if (view.isEmpty()) {
      return false;
    }
    List<LaneInfo> lanes = lanesOf(view.get(), topic);
    open =
        admin.inspect(view.get()).stream()
            .flatMap(report -> report.lanes().stream())
            .filter(led -> !led.sealed())
            .flatMap(led -> lanes.stream().filter(lane -> lane.id() == led.lane()))
            .map(LaneInfo::range)
            .sorted(Comparator.comparingLong(Range::start))
            .toList();
    return Range.ALL.isTiledBy(open);
  }

  private static List<LaneInfo> lanesOf(ClusterView view, String topic) {
    int id = view.topic(topic).orElseThrow().id();
    return view.lanes().stream().filter(lane -> lane.topic() == id).toList();
  }

  private void read(long lane) {
    for (Page page = admin.readLane(lane, Range.ALL, 0);
        page.to() > page.from();
        page = admin.readLane(lane, Range.ALL, page.to())) {
      for (Copy copy : page.deliveries().stream().map(Payload::copyOf).toList()) {
        history.add(new Stored(copy));
        if (copy.serial() >= 0) {
          stored.set((int) copy.serial());
        }
      }
    }
  }
}
