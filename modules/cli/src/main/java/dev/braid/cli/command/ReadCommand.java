package dev.braid.cli.command;

import dev.braid.archive.format.Archive;
import dev.braid.archive.format.Identity;
import dev.braid.archive.format.Manifest;
import dev.braid.archive.read.ArchiveBehind;
import dev.braid.archive.read.ArchiveReader;
import dev.braid.archive.read.UndatedCopies;
import dev.braid.client.Admin;
import dev.braid.history.Bookmark;
import dev.braid.history.Copies;
import dev.braid.history.LiveLanes;
import dev.braid.history.LiveReader;
import dev.braid.history.Query;
import dev.braid.history.Receiver;
import dev.braid.protocol.model.ClusterView;
import dev.braid.protocol.model.Delivery;
import dev.braid.protocol.port.Clock;
import dev.braid.view.GroupProgress;
import dev.braid.view.Snapshot;
import dev.braid.view.Units;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "read",
    description = {
      "Prints the messages of a topic, a key or a sub-key between two times, each sub-key in"
          + " order.",
      "It joins no group, and commits nothing. Standard error says what span it covered.",
      "With an archive, it reads that first, and then what is newer from the cluster."
    },
    exitCodeListHeading = "It ends with:%n",
    exitCodeList = {
      "0:it printed all that it says it covered, or reached --count",
      "1:it failed, it names messages that expired before it came to them, or the topic has"
          + " copies that were saved after --to"
    })
final class ReadCommand implements Callable<Integer>, Receiver {
  private static final String TIMES =
      "a time with its zone, such as 2027-01-08T14:00:00Z, or an age, such as 15m.";
  private static final long PROGRESS_NANOS = 2 * Clock.SECOND;

  @Parameters(paramLabel = "TOPIC")
  String topic;

  @Option(names = "--key", paramLabel = "KEY", description = "Only this key's messages.")
  Optional<String> key = Optional.empty();

  @Option(
      names = "--sub-key",
      paramLabel = "SUB-KEY",
      description = "Only this sub-key of the key.")
  Optional<String> subKey = Optional.empty();

  @Option(
      names = "--from",
      paramLabel = "TIME",
      description = "The earliest: " + TIMES + " Default: beginning")
  String from = "beginning";

  @Option(
      names = "--to",
      paramLabel = "TIME",
      description = "Only what is earlier than this. Default: end")
  String to = "end";

  @Option(
      names = "--group",
      paramLabel = "GROUP",
      description = "Says whether this group has each message handled, waiting, stuck or parked.")
  Optional<String> group = Optional.empty();

  @Option(names = "--count", paramLabel = "N", description = "Stops after this many messages.")
  long count = Long.MAX_VALUE;

  @Option(
      names = "--bookmark",
      paramLabel = "FILE",
      description = "Keeps its place in this file, so that the same command goes on from there.")
  Optional<Path> bookmarkPath = Optional.empty();

  @Option(names = "--offline", description = "Reads only the archive, and asks no cluster.")
  boolean offline;

  @Mixin StoreOptions store;
  @Mixin ClusterOptions cluster;

  private long beganMillis;

  /** The same by the slowest log's clock, if that is known. No later message is dated before it. */
  private long reachedMillis;

  private Optional<BookmarkFile> file;
  private Bookmark bookmark;

  /** The bookmark as it was before this run's first line. */
  private Bookmark.Image start;

  private Optional<GroupProgress> progress = Optional.empty();
  private StandardOutput out;
  private MessageLines lines;
  private CompletableFuture<Void> stop;
  private long progressAt = System.nanoTime() + PROGRESS_NANOS;
  private boolean hasGap;

  /** The time up to which the topic has saved copies, if the span ends by then; or 0. */
  private long copiedMillis;

  /** The time of its newest manifest, if only an archive was read; or null. */
  private String archiveWritten;

  @Override
  public Integer call() throws IOException {
    if (count < 1) {
      throw new IllegalArgumentException("--count must be 1 or more");
    } else if (offline && group.isPresent()) {
      throw new IllegalArgumentException("--group asks the cluster, so it cannot be --offline");
    }
    long now = System.currentTimeMillis();
    beganMillis = now;
    reachedMillis = now;
    var fresh =
        new Bookmark(new Query(key, subKey, Units.parseTime(from, now), Units.parseTime(to, now)));
    file = bookmarkPath.map(path -> new BookmarkFile(path, options()));
    bookmark = file.isPresent() ? file.get().read().orElse(fresh) : fresh;
    start = bookmark.image();
    out = new StandardOutput();
    lines = new MessageLines(out, cluster.json);
    if (file.isPresent()) {
      out.beginLine(cluster.json);
    }
    save(false);
    try (StopSignal signal = new StopSignal()) {
      stop = signal.received();
      boolean finished;
      try {
        finished = read();
      } finally {
        save(true);
      }
      report(finished);
    }
    return isPartial() ? 1 : 0;
  }

  private boolean isPartial() {
    return hasGap || copiedMillis > 0;
  }

  /** Copying only makes a time later, so no span without an end can miss a copy. */
  private void noteCopies(LongSupplier latest) {
    Query query = bookmark.query();
    if (query.fromMillis() < query.toMillis() && query.toMillis() != Query.ALL.toMillis()) {
      long millis = latest.getAsLong();
      copiedMillis = Math.max(copiedMillis, millis >= query.toMillis() ? millis : 0);
    }
  }

  private String aboutCopies() {
    return " Messages that were first saved in the span may be missing, since a copy has the time"
        + " of its copying, and any message of format 4 may be one. Read the span where they"
        + " were first saved, or from that site's archive; or give no --to"
        + (copiedMillis == Copies.STILL_COPYING
            ? "."
            : ". Copies may have been saved here until " + time(copiedMillis) + ".");
  }

  private boolean read() {
    if (offline) {
      return store.use(topic, this::readOffline);
    } else if (!store.isGiven() && (bookmark.manifest() > 0 || bookmark.inManifest() > 0)) {
      throw new IllegalArgumentException("the bookmark has a place in an archive: give --archive");
    }
    return cluster.ask(
        admin -> {
          LiveLanes lanes = new LiveLanes(admin, topic, bookmark.query());
          progress = group.map(name -> progressOf(admin, name));
          reachedMillis = lanes.timeMillis().orElse(beganMillis);
          noteCopies(lanes.copies()::copiedMillis);
          bookmark.noteUncopied(lanes);
          return store.isGiven()
              ? store.use(topic, archive -> readBoth(admin, lanes, archive))
              : LiveReader.read(lanes, bookmark, this);
        });
  }

  private GroupProgress progressOf(Admin admin, String name) {
    Snapshot now =
        Snapshot.awaitWhole(
            () -> Snapshot.takeWithReports(admin),
            it -> !it.isPartial(it.topics(topic)),
            cluster.timeout());
    return new GroupProgress(
        admin, now, now.topic(topic), now.group(topic, name), () -> !stop.isDone());
  }

  private boolean readOffline(Archive archive) {
    archiveWritten = Instant.ofEpochMilli(archive.newest().timeMillis()).toString();
    long undated = noteCopiesIn(archive);
    boolean finished = ArchiveReader.read(archive, bookmark, this);
    bookmark.noteUncopied(undated);
    if (archive.copiedMillis() == Copies.STILL_COPYING) {
      bookmark.noteDropped(archive.newest().timeMillis()); // It does not know when that ended.
    }
    return finished;
  }

  private boolean readBoth(Admin admin, LiveLanes lanes, Archive archive) {
    Manifest.Start start = archive.newest().start();
    Identity identity = start.identity();
    if (identity.clusterId() != lanes.clusterId() || identity.topic() != lanes.topic().id()) {
      throw new IllegalArgumentException(
          archive
              + " is of another cluster, or of an earlier topic of this name: read it with"
              + " --offline");
    } else if (!retainsFor(start, admin.cachedCluster()) && !retainsFor(start, admin.cluster())) {
      throw new IllegalArgumentException(
          archive
              + " has ended, and later messages may have expired: read it with --offline, and the"
              + " cluster with --archive ''");
    }
    long undated = noteCopiesIn(archive);
    boolean finished =
        LiveReader.read(new ArchiveBehind(archive, bookmark, this), lanes, bookmark, this);
    bookmark.noteUncopied(undated);
    return finished;
  }

  /** Returns the time until which its topic may have been a copy in format 4; or 0. */
  private long noteCopiesIn(Archive archive) {
    long undated = UndatedCopies.untilMillis(archive, bookmark.query());
    noteCopies(() -> Math.max(archive.copiedMillis(), undated));
    return undated;
  }

  private static boolean retainsFor(Manifest.Start archive, ClusterView view) {
    return view.groups().stream()
        .anyMatch(it -> it.id() == archive.copiersGroup() && !it.hold().overtaken());
  }

  /** As they were given: an age stands for the time that it meant in the first run. */
  private List<String> options() {
    List<String> words = new ArrayList<>(List.of(topic, "--from", from, "--to", to));
    key.ifPresent(it -> words.addAll(List.of("--key", it)));
    subKey.ifPresent(it -> words.addAll(List.of("--sub-key", it)));
    return words;
  }

  /**
   * The output comes first, so a crash may repeat lines, and skips none. A pipe's reader may have
   * any of this run's lines in a buffer, so the bookmark passes them only if it outlasts the run.
   */
  private void save(boolean isLast) {
    try {
      if (file.isEmpty()) {
        out.flush();
        return;
      }
      out.handOver();
      if (out.hasLostReader()) {
        throw new IOException("the reader of standard output has gone");
      }
    } catch (IOException e) {
      file.filter(_ -> out.isPipe()).ifPresent(it -> it.write(start));
      throw new UncheckedIOException(e);
    }
    boolean mayBeBuffered = out.isPipe() && lines.count() > 0 && !isLast;
    file.get().write(mayBeBuffered ? start : bookmark.image());
  }

  @Override
  public void onMessage(Delivery delivery) {
    if (lines.count() == 0 && !hasGap) {
      start = bookmark.image();
    }
    lines.write(delivery, progress.map(it -> Units.word(it.of(delivery))));
  }

  @Override
  public void onMissing(String which) {
    hasGap = true;
    cluster.warn("missing: " + which + ": they expired before they were read");
  }

  @Override
  public boolean wantsMore(double share) {
    if (System.nanoTime() - progressAt > 0) {
      save(false);
      progressAt = System.nanoTime() + PROGRESS_NANOS;
      cluster.note(
          Map.of("progress", share, "messages", lines.count()),
          (int) (100 * share) + "% searched, " + Units.count(lines.count(), "message") + " so far");
    }
    return lines.count() < count && !stop.isDone();
  }

  /** Either time is null if nothing limits it. */
  private record Summary(
      long messages,
      boolean finished,
      boolean gaps,
      String from,
      String to,
      boolean earlierExpired,
      String archiveWritten) {}

  private void report(boolean finished) {
    Query query = bookmark.query();
    boolean expired = bookmark.unclaimedMillis() > 0;
    long since = expired ? bookmark.unclaimedMillis() + 1 : query.fromMillis();
    boolean isOpen = query.toMillis() > Math.max(beganMillis, reachedMillis);
    long until = isOpen ? query.toMillis() : Math.min(query.toMillis(), reachedMillis);
    var summary =
        new Summary(
            lines.count(),
            finished,
            isPartial(),
            time(Math.min(since, until)),
            isOpen ? null : time(until),
            expired,
            archiveWritten);
    String text = "Read " + Units.count(lines.count(), "message");
    if (!finished) {
      text +=
          ", and stopped short. "
              + (file.isPresent()
                  ? "The same command goes on."
                  : "With --bookmark, it can be continued.");
    } else if (copiedMillis > 0 || since >= until || since > reachedMillis) {
      text += ". It covered no span of time in full.";
    } else {
      text +=
          (offline ? ": all that is archived" : ": all")
              + (hasGap ? " but those missing, from " : " from ")
              + Objects.requireNonNullElse(summary.from, "the topic's beginning")
              + " until "
              + Objects.requireNonNullElse(summary.to, offline ? "its end" : "this read began")
              + "."
              + (offline
                  ? " The archive was last written at "
                      + archiveWritten
                      + ", and may have been behind."
                  : "");
    }
    text += copiedMillis > 0 ? aboutCopies() : "";
    cluster.note(summary, text + (expired ? " Earlier messages may have expired." : ""));
  }

  private String time(long millis) {
    return millis == 0 ? null : Instant.ofEpochMilli(millis).toString();
  }
}
