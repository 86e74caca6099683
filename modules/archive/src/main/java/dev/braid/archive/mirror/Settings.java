package dev.braid.archive.mirror;

import dev.braid.client.Admin;
import dev.braid.client.BraidException;
import dev.braid.protocol.model.DeadLetterPolicy;
import dev.braid.protocol.model.GroupInfo;
import dev.braid.protocol.model.RetentionHold;
import dev.braid.protocol.model.TopicChanges;
import dev.braid.protocol.wire.Problem;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Gives a standby its source's settings and groups. */
final class Settings {
  private final SiteTopic source;
  private final SiteTopic standby;
  private final Admin admin;
  private final String topic;
  private final List<Runnable> changes = new ArrayList<>();
  private final List<GroupInfo> overtaken = new ArrayList<>();

  private Settings(SiteTopic source, SiteTopic standby) {
    this.source = source;
    this.standby = standby;
    this.admin = standby.admin();
    this.topic = standby.name();
  }

  /**
   * Takes one step with each that differs, and returns whether none did. The source's view must be
   * the later, or a new group would be taken for one that it has deleted.
   */
  static boolean follow(Pairing pairing) {
    SiteTopic source = pairing.source();
    SiteTopic standby = pairing.standby();
    Settings it = new Settings(source, standby);
    if (!TopicChanges.to(source.topic().settings())
        .equals(TopicChanges.to(standby.topic().settings()))) {
      it.changes.add(() -> it.admin.alterTopic(it.topic, source.topic().settings()));
    }
    List<String> followed = source.groups().stream().map(GroupInfo::name).toList();
    for (GroupInfo own : standby.groups()) {
      // A switch to another site deletes the source's groups, which are still owed their messages.
      if (!followed.contains(own.name()) && !pairing.isFencedByAnother()) {
        it.changes.add(() -> it.delete(own));
      }
    }
    source.groups().forEach(group -> it.compare(group, standby.group(group.name())));
    it.changes.forEach(Runnable::run);
    it.overtaken.forEach(it::overtake);
    return it.changes.isEmpty();
  }

  private void compare(GroupInfo group, Optional<GroupInfo> follower) {
    String name = group.name();
    Optional<GroupInfo> namesake = follower.filter(it -> followsAnEarlier(it, group));
    if (namesake.isPresent() || follower.filter(it -> it.followed() == group.id()).isEmpty()) {
      changes.addFirst(
          () -> admin.followGroup(topic, name, group.id(), group.settings().strict(), false));
      namesake.ifPresent(it -> changes.addFirst(() -> delete(it)));
      return;
    }
    GroupInfo own = follower.orElseThrow();
    if (own.passesStuck() != group.passesStuck()) {
      changes.add(() -> admin.passStuck(topic, name, group.passesStuck()));
    }
    if (group.isOvertaken() && !own.isOvertaken()) {
      overtaken.add(group);
    }
    long lagMillis = group.hold().maxLagMillis();
    if (own.hold().maxLagMillis() != lagMillis) {
      Duration limit = Duration.ofMillis(lagMillis);
      changes.add(() -> admin.limitGroup(topic, name, Optional.of(limit)));
    }
    Optional<Integer> attempts = own.deadLetters().map(DeadLetterPolicy::attempts);
    group
        .deadLetters()
        .filter(it -> !attempts.equals(Optional.of(it.attempts())))
        .ifPresent(
            it ->
                changes.add(
                    () -> admin.setDeadLetters(topic, name, nameOf(it, source), it.attempts())));
  }

  /** An earlier release refuses this as invalid, and enforces the group's limit by itself. */
  private void overtake(GroupInfo group) {
    Duration signal = Duration.ofMillis(RetentionHold.overtaking(group.id()));
    try {
      admin.limitGroup(topic, group.name(), Optional.of(signal));
    } catch (BraidException e) {
      if (e.code() != Problem.Code.INVALID) {
        throw e;
      }
    }
  }

  /** A group never changes its dead-letter topic, so the source's has been made again. */
  private boolean followsAnEarlier(GroupInfo follower, GroupInfo group) {
    return follower.deadLetters().isPresent()
        && !follower
            .deadLetters()
            .map(it -> nameOf(it, standby))
            .equals(group.deadLetters().map(it -> nameOf(it, source)));
  }

  private void delete(GroupInfo follower) {
    admin.followGroup(topic, follower.name(), (int) follower.followed(), true, true);
  }

  private static String nameOf(DeadLetterPolicy policy, SiteTopic site) {
    return site.view().topics().stream()
        .filter(it -> it.id() == policy.topic())
        .findAny()
        .orElseThrow(
            () ->
                new BraidException(
                    new Problem(
                        Problem.Code.INVALID,
                        "the mirror may not administer a dead-letter topic of " + site.name())))
        .name();
  }
}
