package dev.braid.bench.check;

import dev.braid.bench.history.Send;
import dev.braid.bench.history.Sighting;

/** All that is known of one message: its send, and the first time that each group saw it. */
final class Trace {
  final Send send;
  private final Sighting[] first;
  private Sighting original;

  Trace(Send send, int groups) {
    this.send = send;
    this.first = new Sighting[groups];
  }

  /** Takes sightings in order of time. False if the group had seen it before. */
  boolean saw(Sighting sighting) {
    if (original == null) {
      original = sighting;
    }
    if (first[sighting.group()] != null) {
      return false;
    }
    first[sighting.group()] = sighting;
    return true;
  }

  /** Null if the group never saw it. */
  Sighting firstIn(int group) {
    return first[group];
  }

  /** The first sighting by anyone, or null. */
  Sighting original() {
    return original;
  }

  /** Whether the cluster has shown, to anyone, that it held this message. */
  boolean wasStored() {
    return send.isAcked() || original != null;
  }
}
