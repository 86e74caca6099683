package dev.braid.archive.write;

import dev.braid.archive.format.Archive;
import dev.braid.archive.format.ArchiveException;
import dev.braid.archive.format.Identity;
import dev.braid.archive.format.Manifest;
import dev.braid.archive.format.TopicState;
import dev.braid.client.Admin;
import dev.braid.client.BraidException;
import dev.braid.history.ArchiveNames;
import dev.braid.history.LiveLanes;
import dev.braid.history.Offsets;
import dev.braid.history.Query;
import dev.braid.protocol.model.ClusterView;
import dev.braid.protocol.model.GroupInfo;
import dev.braid.protocol.model.GroupSettings;
import dev.braid.protocol.model.TopicInfo;
import dev.braid.protocol.model.TopicSettings;
import dev.braid.protocol.wire.Problem;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;

/** Begins an archive, or checks that it can go on. Any number of processes may do so at once. */
final class Opening {
  private static final GroupSettings RELAXED = GroupSettings.DEFAULT.withStrict(false);
  private static final TopicSettings RECEIPTS =
      TopicSettings.DEFAULT.withSplitting(false).withRetention(Duration.ofMinutes(10));

  private Opening() {}

  static Identity open(Admin admin, Archive archive) {
    ClusterView view = admin.cluster();
    TopicInfo topic =
        view.topic(archive.topic())
            .orElseThrow(
                () -> new IllegalArgumentException("there is no topic '" + archive.topic() + "'"));
    admin.inspect(view); // It throws without the right to see the groups' progress.
    Identity identity =
        archive.identify(new Identity(new SecureRandom().nextInt(), view.clusterId(), topic.id()));
    if (identity.clusterId() != view.clusterId() || identity.topic() != topic.id()) {
      throw new ArchiveException(
          archive
              + " is of another cluster, or of an earlier topic of this name."
              + " Keep it for reading, and archive this topic in another place");
    }
    ArchiveNames names = ArchiveNames.of(topic.name(), identity.id());
    if (archive.findNewest().isEmpty()) {
      createGroups(admin, names);
      archive.add(firstManifest(admin, identity, names));
    }
    Manifest.Start start = archive.newest().start();
    if (!start.equals(startOf(admin.cluster(), identity, names, start.droppedMillis()))) {
      throw groupChanged(archive);
    }
    return identity;
  }

  static ArchiveException groupChanged(Archive archive) {
    return new ArchiveException(
        "a group of "
            + archive
            + " has been sought or deleted, so going on might leave a gap."
            + " What it has is intact. Start a new archive in another place");
  }

  private static void createGroups(Admin admin, ArchiveNames names) {
    try {
      admin.createTopic(names.receipts(), 1, RECEIPTS);
    } catch (BraidException e) {
      if (e.code() != Problem.Code.ALREADY_EXISTS) {
        throw e;
      }
    }
    admin.ensureGroup(names.receipts(), names.group(), RELAXED);
    admin.ensureGroup(names.topic(), names.group(), RELAXED);
  }

  /** The copiers' group now holds retention, and no copier runs before there is a manifest. */
  private static Manifest firstManifest(Admin admin, Identity identity, ArchiveNames names) {
    LiveLanes lanes = new LiveLanes(admin, names.topic(), Query.ALL);
    Offsets starts = new Offsets();
    lanes
        .parentsFirst()
        .forEach(it -> starts.raise(it.id(), it.lane().range(), it.extent().start()));
    TopicInfo topic = lanes.topic();
    var empty =
        new TopicState(
            0,
            topic.startingLanes(),
            topic.settings(),
            List.of(),
            List.of(),
            starts.rows(),
            List.of());
    ClusterView view = admin.cluster();
    return new Manifest(
        startOf(view, identity, names, lanes.droppedMillis()),
        0,
        System.currentTimeMillis(),
        List.of(),
        starts.rows(),
        Observation.take(admin, view, topic).update(empty, starts, 0));
  }

  private static Manifest.Start startOf(
      ClusterView view, Identity identity, ArchiveNames names, long droppedMillis) {
    return new Manifest.Start(
        identity,
        groupId(view, names.topic(), names),
        groupId(view, names.receipts(), names),
        droppedMillis);
  }

  /** 0 if there is none. */
  private static int groupId(ClusterView view, String topic, ArchiveNames names) {
    return view.only(it -> it.name().equals(topic)).groups().stream()
        .filter(it -> it.name().equals(names.group()))
        .mapToInt(GroupInfo::id)
        .findAny()
        .orElse(0);
  }
}
