package dev.braid.audit.check;

import dev.braid.audit.history.Event.Born;
import dev.braid.audit.history.Event.Copy;
import dev.braid.audit.history.Event.Owners;
import dev.braid.audit.history.Event.Sealed;
import dev.braid.audit.history.Event.Sent;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.Position;
import dev.braid.protocol.model.Range;
import dev.braid.protocol.model.Seal;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;

/** Promise 7, and the lineage by which promise 3 is judged. */
record Ownership(Facts facts, Verdict verdict) {
  void check() {
    for (Owners owners : facts.history().all(Owners.class)) {
      verdict.require(Rule.OWNED, Range.ALL.isTiledBy(owners.ranges()), () -> owners);
    }
    for (Copy copy : facts.stored().values()) {
      Sent sent = facts.sent().get(copy.serial());
      LaneInfo lane = facts.lanes().get(copy.lane());
      if (sent != null) {
        verdict.require(
            Rule.OWNED,
            lane != null && lane.range().contains(Position.of(sent.key(), sent.subKey())),
            () -> sent + " is in " + lane);
      }
    }
    Set<Long> born = new HashSet<>();
    for (Born it : facts.history().all(Born.class)) {
      verdict.require(Rule.LINEAGE, born.add(it.lane().id()), () -> "a reused ID: " + it);
    }
    Set<Long> ended = new HashSet<>();
    for (Sealed sealed : facts.history().all(Sealed.class)) {
      verdict.require(Rule.LINEAGE, isSound(sealed.seal()), () -> sealed);
      for (long parent : sealed.seal().parents()) {
        verdict.require(Rule.LINEAGE, ended.add(parent), () -> "sealed twice: " + sealed);
      }
    }
  }

  private boolean isSound(Seal seal) {
    List<LaneInfo> parents = seal.parents().stream().map(facts.lanes()::get).toList();
    if (parents.stream().anyMatch(Objects::isNull)) {
      return false;
    }
    Range whole =
        parents.stream()
            .map(LaneInfo::range)
            .reduce((a, b) -> new Range(Math.min(a.start(), b.start()), Math.max(a.end(), b.end())))
            .orElseThrow();
    int epoch = parents.stream().mapToInt(LaneInfo::epoch).max().orElseThrow() + 1;
    return whole.isTiledBy(parents.stream().map(LaneInfo::range).toList())
        && whole.isTiledBy(seal.children().stream().map(LaneInfo::range).toList())
        && seal.children().stream()
            .allMatch(child -> child.epoch() == epoch && child.parents().equals(seal.parents()));
  }
}
