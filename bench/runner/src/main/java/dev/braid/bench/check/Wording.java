package dev.braid.bench.check;

import dev.braid.bench.history.Send;
import dev.braid.bench.history.Sighting;
import dev.braid.bench.history.Time;
import dev.braid.bench.history.Timeline;
import java.util.Locale;

/** Describes messages for the reader of a violation. */
record Wording(Timeline timeline) {
  String of(Send send) {
    return "message %d of %s/%s (producer %d, sent %s, %s %s)"
        .formatted(
            send.serial(),
            timeline.keys().get(send.key()),
            Send.subKey(send.order()),
            send.producer(),
            Time.show(send.sent()),
            send.outcome().name().toLowerCase(Locale.ROOT).replace('_', ' '),
            Time.show(send.settled()));
  }

  String of(Sighting sighting) {
    return "message %d of %s from lane %d offset %d (%s, worker %d, at %s)"
        .formatted(
            sighting.serial(),
            Send.subKey(sighting.order()),
            sighting.lane(),
            sighting.offset(),
            group(sighting.group()),
            sighting.worker(),
            Time.show(sighting.at()));
  }

  String group(int group) {
    return group == timeline.rereadGroup()
        ? "the final reread"
        : "group " + timeline.workload().groups().get(group).name();
  }
}
