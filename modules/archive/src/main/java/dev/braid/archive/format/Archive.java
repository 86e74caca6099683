package dev.braid.archive.format;

import dev.braid.archive.store.Store;
import dev.braid.protocol.model.PassedNames;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * One topic's objects in a store.
 *
 * <pre>
 * TOPIC/identity
 * TOPIC/copied/TIME
 * TOPIC/undated/TIME
 * TOPIC/data/HOUR/RANDOM.MANIFEST
 * TOPIC/manifests/THOUSANDS/NUMBER
 * TOPIC/indexes/FIRST-LAST-OLDEST-NEWEST
 * TOPIC/names/THROUGH-FROM
 * TOPIC/expired/MANIFESTS-NEWEST
 * TOPIC/expired/MANIFESTS-NEWEST-SPARED
 * </pre>
 */
public final class Archive {
  private static final String IDENTITY = "identity";
  private static final String MANIFESTS = "manifests";
  private static final String INDEXES = "indexes";
  private static final String COPIED = "copied";
  private static final String UNDATED = "undated";
  private static final String EXPIRED = "expired";
  private static final String NAMES = "names";
  private static final Packed<PassedNames> PACKED_NAMES = new Packed<>(PassedNames.class);
  private static final int MANIFESTS_PER_FOLDER = 1_000;

  /** The first so many manifests have expired, and none had a message later than this. */
  public record Expired(long manifests, long newestMillis) {}

  /**
   * An object that tells of named producers' rows up to one manifest, and perhaps of later rows. A
   * restore may use it from the second manifest on, which has all of those.
   */
  public record Names(long throughManifest, long fromManifest) {}

  private final Store store;
  private final String topic;

  public Archive(Store store, String topic) {
    if (!topic.matches("\\w[\\w.-]*")) {
      throw new IllegalArgumentException("'" + topic + "' is not a topic's name");
    }
    this.store = store;
    this.topic = topic;
  }

  public String topic() {
    return topic;
  }

  /** Gives it this identity, unless it has one; and returns the one that it has. */
  public Identity identify(Identity proposed) {
    if (find(IDENTITY).isEmpty()) {
      create(IDENTITY, Identity.PACKED.pack(proposed));
    }
    byte[] stored = read(IDENTITY, 0, Integer.MAX_VALUE);
    if (create(IDENTITY, stored)) {
      throw new ArchiveException(
          store + " ignores If-None-Match, so two keepers could overwrite each other's manifests");
    }
    return Identity.PACKED.unpack(stored, describe(IDENTITY));
  }

  public Optional<Identity> findIdentity() {
    return find(IDENTITY).map(it -> Identity.PACKED.unpack(it, describe(IDENTITY)));
  }

  public boolean hasManifest(long number) {
    return store.read(topic + "/" + manifestName(number), 0, 1).isPresent();
  }

  /** Not if the store has gone back, or become another, since it had this manifest. */
  public boolean stillHas(Manifest manifest) {
    String name = manifestName(manifest.number());
    return find(name)
        .filter(it -> Manifest.PACKED.unpack(it, describe(name)).equals(manifest))
        .isPresent();
  }

  /** Makes a manifest that another process has added survive a power cut. */
  public void sync(Manifest manifest) {
    store.sync(topic + "/" + manifestName(manifest.number()));
  }

  public Optional<Manifest> findNewest() {
    return newestNumber().map(this::manifest);
  }

  public Manifest newest() {
    return manifest(lastManifest());
  }

  public long lastManifest() {
    return newestNumber()
        .orElseThrow(() -> new ArchiveException(store + " has no archive of topic " + topic));
  }

  private Optional<Long> newestNumber() {
    return numbersIn(MANIFESTS, 1).reversed().stream()
        .flatMap(it -> numbersIn(MANIFESTS + "/" + name(it[0]), 1).reversed().stream())
        .map(it -> it[0])
        .findFirst();
  }

  public Manifest manifest(long number) {
    String name = manifestName(number);
    Manifest manifest = Manifest.PACKED.unpack(read(name, 0, Integer.MAX_VALUE), describe(name));
    if (manifest.number() != number) {
      throw new ArchiveException(describe(name) + " holds manifest " + manifest.number());
    }
    return manifest;
  }

  /** One that comes before a later one, which shows what archive it must be of. */
  public Manifest manifest(long number, Manifest later) {
    Manifest manifest = number == later.number() ? later : manifest(number);
    if (!manifest.start().equals(later.start())) {
      throw new ArchiveException(describe(manifestName(number)) + " is of another archive");
    }
    return manifest;
  }

  /**
   * The number of the first manifest that has not expired and passes a test, which all later ones
   * must pass too; or the number after the last.
   */
  public long firstManifest(long last, Predicate<Manifest> test) {
    long low = expired().manifests;
    for (long high = last + 1; low < high; ) {
      long middle = (low + high) >>> 1;
      if (test.test(manifest(middle))) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return low;
  }

  /** False if its number is taken. */
  public boolean add(Manifest manifest) {
    return create(manifestName(manifest.number()), Manifest.PACKED.pack(manifest));
  }

  /** In order. */
  public List<Index> indexes() {
    return numbersIn(INDEXES, 4).stream().map(it -> new Index(it[0], it[1], it[2], it[3])).toList();
  }

  /** The time of day up to which its topic had saved copies when the archive began; or 0. */
  public long copiedMillis() {
    return numbersIn(COPIED, 1).stream().mapToLong(it -> it[0]).max().orElse(0);
  }

  public void addCopied(long millis) {
    if (millis > 0) {
      create(COPIED + "/" + name(millis), new byte[0]);
    }
  }

  /**
   * The time of day until which its topic may have been a copy in format 4; or 0. Empty if a copier
   * of a release before format 6 began it.
   */
  public OptionalLong undatedMillis() {
    return numbersIn(UNDATED, 1).stream().mapToLong(it -> it[0]).max();
  }

  public void addUndated(long millis) {
    create(UNDATED + "/" + name(millis), new byte[0]);
  }

  /** The oldest first. */
  public List<Names> names() {
    return numbersIn(NAMES, 2).stream().map(it -> new Names(it[0], it[1])).toList();
  }

  /** The latest that a restore of this manifest may use. */
  public Optional<Names> namesFor(long manifest) {
    return names().reversed().stream().filter(it -> it.fromManifest <= manifest).findFirst();
  }

  public PassedNames read(Names names) {
    return PACKED_NAMES.unpack(read(nameOf(names), 0, Integer.MAX_VALUE), describe(nameOf(names)));
  }

  public void add(Names names, PassedNames passed) {
    create(nameOf(names), PACKED_NAMES.pack(passed));
  }

  public void delete(Names names) {
    delete(nameOf(names));
  }

  private static String nameOf(Names names) {
    return NAMES + "/" + name(names.throughManifest, names.fromManifest);
  }

  public Expired expired() {
    return numbersIn(EXPIRED, 2).reversed().stream()
        .map(it -> new Expired(it[0], it[1]))
        .findFirst()
        .orElse(new Expired(0, 0));
  }

  /** The manifest from which on no restore needs what has expired, if the expiry recorded that. */
  public OptionalLong sparedBy(Expired expired) {
    return numbersIn(EXPIRED, 3).stream()
        .filter(it -> it[0] >= expired.manifests)
        .mapToLong(it -> it[2])
        .min();
  }

  public void add(Expired expired, long spared) {
    create(EXPIRED + "/" + name(expired.manifests, expired.newestMillis, spared), new byte[0]);
    create(EXPIRED + "/" + name(expired.manifests, expired.newestMillis), new byte[0]);
  }

  /** Its objects go first, so that this can be repeated if it is cut short. */
  public void deleteManifest(long number) {
    String name = manifestName(number);
    find(name)
        .ifPresent(
            bytes ->
                Manifest.PACKED
                    .unpack(bytes, describe(name))
                    .objects()
                    .forEach(it -> delete(it.name())));
    delete(name);
  }

  public void delete(Index index) {
    delete(nameOf(index));
  }

  private void delete(String name) {
    store.delete(topic + "/" + name);
  }

  /** Throws if it is missing. */
  public void require(DataObject object) {
    read(object.name(), 0, 1);
  }

  String createData(byte[] bytes, long newestManifest) {
    String hour = Instant.now().toString().split(":", 2)[0];
    String name = "data/" + hour + "/" + UUID.randomUUID() + "." + newestManifest;
    create(name, bytes); // Only its own earlier attempt can have taken the name.
    return name;
  }

  boolean create(String name, byte[] bytes) {
    return store.create(topic + "/" + name, bytes);
  }

  byte[] read(String name, long from, int length) {
    return store
        .read(topic + "/" + name, from, length)
        .orElseThrow(() -> new ArchiveException(describe(name) + " is missing"));
  }

  private Optional<byte[]> find(String name) {
    return store.read(topic + "/" + name, 0, Integer.MAX_VALUE);
  }

  /** Of each name in a folder that has so many. Others, such as a file browser's, are ignored. */
  private List<long[]> numbersIn(String folder, int count) {
    return store.list(topic + "/" + folder).stream()
        .filter(it -> it.matches("\\d{15}(-\\d{15}){" + (count - 1) + "}"))
        .map(it -> Stream.of(it.split("-")).mapToLong(Long::parseLong).toArray())
        .toList();
  }

  static String nameOf(Index it) {
    return INDEXES
        + "/"
        + name(it.firstManifest(), it.lastManifest(), it.oldestMillis(), it.newestMillis());
  }

  private static String manifestName(long number) {
    return MANIFESTS + "/" + name(number / MANIFESTS_PER_FOLDER) + "/" + name(number);
  }

  private static String name(long... numbers) {
    return LongStream.of(numbers)
        .mapToObj(it -> String.format(Locale.ROOT, "%015d", it))
        .collect(Collectors.joining("-"));
  }

  String describe(String name) {
    return this + "/" + name;
  }

  @Override
  public String toString() {
    return store + "/" + topic;
  }
}
