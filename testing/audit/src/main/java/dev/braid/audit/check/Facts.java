package dev.braid.audit.check;

import static java.util.stream.Collectors.groupingBy;

import dev.braid.audit.history.Event.Born;
import dev.braid.audit.history.Event.Copy;
import dev.braid.audit.history.Event.Group;
import dev.braid.audit.history.Event.Handled;
import dev.braid.audit.history.Event.Resumed;
import dev.braid.audit.history.Event.Sent;
import dev.braid.audit.history.Event.Stored;
import dev.braid.audit.history.History;
import dev.braid.protocol.model.LaneInfo;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * A history, indexed. Messages are found by serial, and {@code sent} is in the order of the calls.
 *
 * @param firsts each group's first successful delivery of each message, on which order is judged
 */
record Facts(
    History history,
    Map<Long, Sent> sent,
    Map<Long, Copy> stored,
    Map<Group, Map<Long, Handled>> firsts,
    Map<Long, LaneInfo> lanes,
    Map<String, List<Resumed>> resumes) {

  static Facts of(History history) {
    Facts facts =
        new Facts(
            history,
            new LinkedHashMap<>(),
            new HashMap<>(),
            new HashMap<>(),
            new HashMap<>(),
            history.all(Resumed.class).stream().collect(groupingBy(Resumed::subKey)));
    history.all(Sent.class).stream()
        .sorted(Comparator.comparingLong(Sent::serial))
        .forEach(it -> facts.sent.put(it.serial(), it));
    history.all(Stored.class).forEach(it -> facts.stored.put(it.copy().serial(), it.copy()));
    history.all(Born.class).forEach(it -> facts.lanes.put(it.lane().id(), it.lane()));
    List<Handled> handled = history.all(Handled.class);
    for (Group group : history.all(Group.class)) {
      Map<Long, Handled> firsts = new HashMap<>();
      handled.stream()
          .filter(it -> it.group().equals(group.name()) && !it.threw())
          .forEach(
              it -> firsts.merge(it.copy().serial(), it, (a, b) -> a.began() <= b.began() ? a : b));
      facts.firsts.put(group, firsts);
    }
    return facts;
  }

  static String orderOf(Sent sent) {
    return sent.key() + "/" + sent.subKey();
  }

  List<Handled> deliveriesTo(Group group) {
    return history.all(Handled.class).stream()
        .filter(it -> it.group().equals(group.name()))
        .toList();
  }

  boolean isResumedBetween(Sent failed, Sent later) {
    return resumes.getOrDefault(failed.subKey(), List.of()).stream()
        .filter(it -> it.producer() == failed.id().producer() && it.key().equals(failed.key()))
        .anyMatch(it -> failed.called() < it.at() && it.at() < later.returned());
  }

  List<Long> parentsOf(long lane) {
    return lanes.containsKey(lane) ? lanes.get(lane).parents() : List.of();
  }
}
