package dev.braid.history;

import dev.braid.protocol.codec.Since;
import dev.braid.protocol.model.HistoryStamp;
import dev.braid.protocol.model.Range;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import java.util.stream.Stream;

/** How far one query has been read. Readers keep it in step with what they have given. */
public final class Bookmark {
  /**
   * Its stored form.
   *
   * @param clusterId with {@code topic}, what it is a bookmark in; or 0 before the first read
   * @param manifest the first of an archive's manifests that has not been read whole
   * @param inManifest how many of that manifest's messages have been read
   * @param archive the ID of the archive that those numbers are of
   * @param skippedLanes whether it has passed a gap, or retired lanes that {@code given} does not
   *     name
   * @param read how far it has come in each lane at the cluster
   * @param archived how far the last manifest that it has read reaches
   * @param histories the stamps of what it has read at the cluster
   * @param uncopiedMillis the time of day until which its topic may have been a copy; or 0
   */
  public record Image(
      long clusterId,
      int topic,
      Query query,
      long droppedMillis,
      long manifest,
      long inManifest,
      List<Offsets.Row> given,
      @Since(5) Optional<Integer> archive,
      @Since(5) boolean skippedLanes,
      @Since(5) List<StampedOffset> read,
      @Since(5) List<StampedOffset> archived,
      @Since(5) List<LaneHistory> histories,
      @Since(6) long uncopiedMillis) {}

  /** A row before the first offset has the time of the lane's birth in place of a stamp. */
  public record LaneHistory(long lane, List<HistoryStamp> rows) {
    private static final long BIRTH = -1;

    static LaneHistory of(LiveLanes.Located lane) {
      var birth = new HistoryStamp(BIRTH, lane.extent().bornMillis());
      return new LaneHistory(
          lane.id(), Stream.concat(Stream.of(birth), lane.extent().history().stream()).toList());
    }

    private List<HistoryStamp> stamps() {
      return rows.stream().dropWhile(it -> it.offset() == BIRTH).toList();
    }

    private boolean mayBeBornAt(long millis) {
      return rows.stream().noneMatch(it -> it.offset() == BIRTH && it.stamp() != millis);
    }
  }

  private final Query query;
  private final Offsets given;
  private final Map<Long, StampedOffset> read = new TreeMap<>();
  private final Map<Long, LaneHistory> histories = new TreeMap<>();
  private List<StampedOffset> archived;
  private long clusterId;
  private int topic;
  private long droppedMillis;
  private long uncopiedMillis;
  private long manifest;
  private long inManifest;
  private Optional<Integer> archive;
  private boolean skippedLanes;

  public Bookmark(Query query) {
    this(
        new Image(
            0,
            0,
            query,
            0,
            0,
            0,
            List.of(),
            Optional.empty(),
            false,
            List.of(),
            List.of(),
            List.of(),
            0));
  }

  public Bookmark(Image image) {
    clusterId = image.clusterId;
    topic = image.topic;
    query = image.query;
    droppedMillis = image.droppedMillis;
    uncopiedMillis = image.uncopiedMillis;
    manifest = image.manifest;
    inManifest = image.inManifest;
    archive = image.archive;
    skippedLanes = image.skippedLanes;
    image.read.forEach(this::noteRead);
    archived = image.archived;
    image.histories.forEach(this::noteHistory);
    given = Offsets.of(image.given);
  }

  public Image image() {
    return new Image(
        clusterId,
        topic,
        query,
        droppedMillis,
        manifest,
        inManifest,
        given.rows(),
        archive,
        skippedLanes,
        List.copyOf(read.values()),
        archived,
        List.copyOf(histories.values()),
        uncopiedMillis);
  }

  public Query query() {
    return query;
  }

  /** Nothing below these is still to be given. */
  public Offsets given() {
    return given;
  }

  /** Ties it to one topic of one cluster, and says whether it was new. */
  public boolean bindTo(long otherCluster, int otherTopic) {
    boolean isNew = clusterId == 0;
    if (!isNew && !isOf(otherCluster, otherTopic)) {
      throw new IllegalArgumentException(
          "what has been read so far is of another cluster, or of an earlier topic of this name");
    }
    clusterId = otherCluster;
    topic = otherTopic;
    return isNew;
  }

  /** Ties it to one archive, since another's manifests have the same numbers. */
  public void bindToArchive(int id) {
    if (archive.filter(it -> it != id).isPresent()) {
      throw new IllegalArgumentException(
          "the bookmark has a place in another archive: go on with that, or use a new bookmark");
    } else if (archive.isEmpty() && manifest == 0 && skippedLanes) {
      throw new IllegalArgumentException(
          "the bookmark was made without the archive, which may have older messages than those"
              + " already given: go on with --archive '', or use a new bookmark");
    }
    archive = Optional.of(id);
  }

  public boolean hasAnArchive() {
    return archive.isPresent();
  }

  void noteRead(StampedOffset offset) {
    read.merge(
        offset.lane(), offset, (old, now) -> old.sealed() || old.next() > now.next() ? old : now);
  }

  /** It takes a retired lane to have ended there, unless it had finished with it already. */
  void noteRetired(long lane, long end) {
    if (isFinishedWith(lane)) {
      return;
    }
    StampedOffset own = read.get(lane);
    boolean reached = own != null && own.next() == end;
    if (!reached) {
      histories.remove(lane); // Those stamps stop short of the end.
    }
    noteRead(new StampedOffset(lane, end, reached ? own.stamp() : HistoryStamp.UNKNOWN, true));
  }

  /** Nobody knows where it ended. Should it come back with more than was given, that is new. */
  void noteRetired(long lane) {
    noteRetired(
        lane,
        given.rowsIn(lane, Range.ALL).stream().mapToLong(Offsets.Row::offset).max().orElseThrow());
  }

  /**
   * What lies between such a guess and the lane's true end. A guess is made only at a gap, and is
   * stored like a seal. Only a read of one key can meet its lane again with no rollback.
   *
   * @param ends of retired lanes whose children are retired too
   */
  List<Span> lowGuesses(Map<Long, Long> ends) {
    if (!skippedLanes || archive.isPresent() || query.key().isEmpty()) {
      return List.of();
    }
    return read.values().stream()
        .filter(it -> it.sealed() && it.next() < ends.getOrDefault(it.lane(), 0L))
        .map(it -> new Span(it.lane(), Range.ALL, it.next(), ends.get(it.lane())))
        .toList();
  }

  void replaceGuess(Span beyond) {
    histories.remove(beyond.lane());
    read.put(
        beyond.lane(), new StampedOffset(beyond.lane(), beyond.to(), HistoryStamp.UNKNOWN, true));
  }

  boolean isFinishedWith(long lane) {
    return given.lowest(lane, Range.ALL) == Offsets.FINISHED;
  }

  /** Whether reads at the cluster have passed the query's last time at every position. */
  boolean hasPassedItsSpan() {
    return query.toMillis() != Query.ALL.toMillis()
        && !histories.isEmpty()
        && histories.keySet().stream().allMatch(this::isFinishedWith);
  }

  /**
   * Whether reads at the cluster have given all that it wants of an archive, up to one manifest.
   *
   * @param reach how far that manifest reaches
   * @param isListed false for a lane that the manifest may have forgotten, with its heirs
   */
  public boolean hasGiven(List<Offsets.Row> reach, LongPredicate isListed) {
    List<Span> wanted =
        reach.stream()
            .filter(it -> it.range().overlaps(query.range()))
            .map(it -> new Span(it.lane(), it.range().intersect(query.range()), 0, it.offset()))
            .toList();
    return hasPassedItsSpan()
        || (!histories.isEmpty()
            && histories.keySet().stream().allMatch(it -> isFinishedWith(it) || isListed.test(it))
            && given.ahead(wanted).isEmpty());
  }

  void noteHistory(LaneHistory history) {
    histories.put(history.lane, history);
  }

  /** The read that finds a lane's end also finds its children. So any other is of a later seal. */
  boolean hasPassedAnotherSeal(long parent, LiveLanes.Located child) {
    LaneHistory seen = histories.get(child.id());
    return read.containsKey(parent)
        && read.get(parent).sealed()
        && (seen == null || !seen.mayBeBornAt(child.extent().bornMillis()));
  }

  /** Throws if the cluster gave it another message than this archived one, or ended before it. */
  public void requireSameAs(StampedOffset copied) {
    StampedOffset own = read.get(copied.lane());
    LaneHistory history = histories.get(copied.lane());
    if (own != null
        && (copied.next() > own.next()
            ? own.sealed()
            : history != null && copied.contradicts(history.stamps()))) {
      throw new IllegalStateException(
          "the cluster has gone back, so the archive has other messages of lane "
              + own.lane()
              + " than were read. Read it again with a new bookmark");
    }
  }

  public void noteArchived(List<StampedOffset> offsets) {
    archived = offsets;
  }

  /** All that it takes the lanes to have had. */
  Stream<StampedOffset> claims() {
    Stream<StampedOffset> plain =
        given.rows().stream()
            .filter(it -> it.offset() != Offsets.FINISHED)
            .map(it -> StampedOffset.of(it.lane(), it.offset(), List.of()));
    return Stream.concat(plain, Stream.concat(read.values().stream(), archived.stream()));
  }

  boolean isOf(long otherCluster, int otherTopic) {
    return clusterId == otherCluster && topic == otherTopic;
  }

  public void noteSkippedLanes() {
    skippedLanes = true;
  }

  /** The time of day up to which wanted messages may have expired unread; or 0. */
  public long droppedMillis() {
    return droppedMillis < query.fromMillis() ? 0 : droppedMillis;
  }

  /** The time of day up to which it may lack wanted messages, for any reason; or 0. */
  public long unclaimedMillis() {
    return Math.max(droppedMillis(), uncopiedMillis < query.fromMillis() ? 0 : uncopiedMillis);
  }

  /**
   * What a copy never had counts as dropped before the first read. A later time says nothing of
   * what this has been given, so it is kept apart. A bookmark of another topic is left as it is.
   */
  public void noteUncopied(LiveLanes lanes) {
    if (clusterId == 0 || isOf(lanes.clusterId(), lanes.topic().id())) {
      long dated = lanes.copies().uncopiedMillis();
      noteDropped(clusterId == 0 ? dated : 0);
      noteUncopied(Math.max(dated, lanes.copies().undatedMillis()));
    }
  }

  /** Only a time that adds something is kept, since it takes format 6. */
  public void noteUncopied(long millis) {
    if (millis > droppedMillis) {
      uncopiedMillis = Math.max(uncopiedMillis, millis);
    }
  }

  public void noteDropped(long millis) {
    droppedMillis = Math.max(droppedMillis, millis);
  }

  /** Other lanes may have gaps that it has yet to name, which an archive would pass in silence. */
  void noteGap(long millis) {
    noteDropped(millis);
    noteSkippedLanes();
  }

  public long manifest() {
    return manifest;
  }

  public long inManifest() {
    return inManifest;
  }

  public void moveTo(long newManifest, long messages) {
    manifest = newManifest;
    inManifest = messages;
  }
}
