package dev.braid.archive.write;

import dev.braid.archive.format.Archive;
import dev.braid.archive.format.ArchiveException;
import dev.braid.archive.format.Identity;
import dev.braid.archive.format.Manifest;
import dev.braid.archive.format.TopicState;
import dev.braid.archive.names.NameCarrier;
import dev.braid.archive.read.UndatedCopies;
import dev.braid.archive.store.StoreException;
import dev.braid.client.Admin;
import dev.braid.client.BraidException;
import dev.braid.history.ArchiveNames;
import dev.braid.history.Copies;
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
import java.util.Optional;

/** Begins an archive, or checks that it can go on. Any number of processes may do so at once. */
final class Opening {
  private static final GroupSettings RELAXED = GroupSettings.DEFAULT.withStrict(false);
  private static final TopicSettings RECEIPTS =
      TopicSettings.DEFAULT.withSplitting(false).withRetention(Duration.ofMinutes(10));

  private Opening() {}

  /** The topic is under the name that it has now, which a switch changes. */
  record Opened(String topic, Manifest newest) {}

  /** A process that has written one archive goes on with no other, and begins none. */
  static Opened reopen(Admin admin, Archive archive, Identity identity) {
    Identity found =
        archive.findIdentity().orElseThrow(() -> new StoreException(archive + " has gone", null));
    if (!found.equals(identity)) {
      throw new ArchiveException(archive + " has been replaced by another archive");
    }
    return open(admin, archive);
  }

  static Opened open(Admin admin, Archive archive) {
    ClusterView view = admin.cluster();
    TopicInfo topic = topicOf(archive, admin, view);
    if (topic.partitioning().isPresent()) {
      throw new ArchiveException(topic.name() + " is a partitioned copy: archive its source");
    }
    admin.inspect(view); // It throws without the right to see the groups' progress.
    Identity identity =
        archive.identify(new Identity(new SecureRandom().nextInt(), view.clusterId(), topic.id()));
    if (identity.clusterId() != view.clusterId() || identity.topic() != topic.id()) {
      throw new ArchiveException(
          archive
              + " is of another cluster, or of an earlier topic of this name."
              + " Keep it for reading, and archive this topic in another place");
    }
    ArchiveNames names = ArchiveNames.of(archive.topic(), identity.id());
    if (archive.findNewest().isEmpty()) {
      requireNoneOwed(
          Observation.take(admin, view, topic), admin, names); // Before anything is made.
      createGroups(admin, names);
      Copies copies = new LiveLanes(admin, names.topic(), Query.ALL).copies();
      archive.addCopied(copies.copiedMillis());
      archive.addUndated(copies.undatedMillis());
      Manifest first = firstManifest(admin, identity, names);
      if (first.start().droppedMillis() > 0) { // No restore may go without the rows before it.
        NameCarrier.read(admin, topic.id(), 0)
            .ifPresent(it -> archive.add(new Archive.Names(0, 0), it));
      }
      archive.add(first);
    }
    UndatedCopies.note(
        archive, () -> new LiveLanes(admin, names.topic(), Query.ALL).copies().uncopiedMillis());
    Manifest newest = archive.newest();
    if (newest.number() > archive.expired().manifests()) {
      archive.manifest(newest.number() - 1, newest); // The store may have gone back under a keeper.
    }
    Manifest.Start start = newest.start();
    if (!start.equals(startOf(admin.cluster(), identity, names, start.droppedMillis()))) {
      throw groupChanged(archive);
    }
    return new Opened(topic.name(), newest);
  }

  /**
   * By its ID. But once a later topic has the name, and the archive has all of its own, going on
   * would only seem to archive the later one.
   */
  private static TopicInfo topicOf(Archive archive, Admin admin, ClusterView view) {
    Optional<TopicInfo> named = view.topic(archive.topic());
    return archive
        .findNewest()
        .map(Manifest::start)
        .filter(start -> start.identity().clusterId() == view.clusterId())
        .flatMap(
            start ->
                view.topics().stream()
                    .filter(it -> it.id() == start.identity().topic())
                    .filter(
                        it ->
                            named.stream().allMatch(it::equals)
                                || isBehind(start.copiersGroup(), admin, view))
                    .findAny())
        .or(() -> named)
        .orElseThrow(
            () -> new IllegalArgumentException("there is no topic '" + archive.topic() + "'"));
  }

  private static boolean isBehind(int group, Admin admin, ClusterView view) {
    return admin.inspect(view).stream()
        .flatMap(it -> it.lanes().stream())
        .anyMatch(
            lane ->
                lane.cursors().stream()
                    .filter(it -> it.group() == group)
                    .flatMap(it -> it.slices().stream())
                    .anyMatch(it -> it.offset() < lane.endOffset()));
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
    Observation observation = Observation.take(admin, view, topic);
    requireNoneOwed(observation, admin, names);
    return new Manifest(
        startOf(view, identity, names, lackedMillis(lanes)),
        0,
        view.topic(names.receipts()).orElse(topic).createdMillis(),
        List.of(),
        starts.rows(),
        observation.update(empty, starts, 0));
  }

  /**
   * What a copy never had counts as dropped. If copies were dropped too, it is later than that time
   * as a bookmark has it, so that one which has yet to give them is still refused.
   */
  private static long lackedMillis(LiveLanes lanes) {
    long dropped = lanes.droppedMillis();
    long uncopied = lanes.copies().uncopiedMillis();
    return dropped == 0 ? uncopied : Math.max(dropped, uncopied + 1);
  }

  private static void requireNoneOwed(Observation observation, Admin admin, ArchiveNames names) {
    Optional<GroupInfo> parking = observation.parking();
    if (parking.isPresent() && new LiveLanes(admin, names.topic(), Query.ALL).droppedMillis() > 0) {
      throw new ArchiveException(
          "group "
              + parking.get().name()
              + " may have parked sub-keys whose messages have expired. A restore would skip those:"
              + " release them first, and see that every node answers this copier");
    }
  }

  private static Manifest.Start startOf(
      ClusterView view, Identity identity, ArchiveNames names, long droppedMillis) {
    return new Manifest.Start(
        identity,
        groupId(view.only(it -> it.id() == identity.topic()), names),
        groupId(view.only(it -> it.name().equals(names.receipts())), names),
        droppedMillis);
  }

  /** 0 if there is none. */
  private static int groupId(ClusterView ofTopic, ArchiveNames names) {
    return ofTopic.groups().stream()
        .filter(it -> it.name().equals(names.group()))
        .mapToInt(GroupInfo::id)
        .findAny()
        .orElse(0);
  }
}
