package dev.braid.bench.check;

import dev.braid.bench.history.Time;
import dev.braid.bench.workload.Workload;
import java.util.ArrayList;
import java.util.List;

/** A time in which a group took nothing: a pause, or all before a late start. */
public record Backlog(int index, int group, long from, long until) {
  public static List<Backlog> of(Workload workload) {
    List<Backlog> backlogs = new ArrayList<>();
    for (int index = 0; index < workload.groups().size(); index++) {
      Workload.Group group = workload.groups().get(index);
      if (group.startAtSeconds() != null) {
        backlogs.add(
            new Backlog(
                backlogs.size(), index, -Time.NEVER, Time.ofSeconds(group.startAtSeconds())));
      }
      for (Workload.Pause pause : group.pauses()) {
        backlogs.add(
            new Backlog(
                backlogs.size(),
                index,
                Time.ofSeconds(pause.atSeconds()),
                Time.ofSeconds(pause.endSeconds())));
      }
    }
    return backlogs;
  }
}
