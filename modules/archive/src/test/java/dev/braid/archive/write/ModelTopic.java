package dev.braid.archive.write;

import dev.braid.archive.format.Archive;
import dev.braid.archive.format.Identity;
import dev.braid.archive.format.Manifest;
import dev.braid.archive.format.Receipt;
import dev.braid.archive.format.TopicState;
import dev.braid.archive.store.Store;
import dev.braid.protocol.codec.ByteWriter;
import dev.braid.protocol.model.ClusterView;
import dev.braid.protocol.model.Delivery;
import dev.braid.protocol.model.GroupInfo;
import dev.braid.protocol.model.GroupSettings;
import dev.braid.protocol.model.LaneInfo;
import dev.braid.protocol.model.Message;
import dev.braid.protocol.model.MessageId;
import dev.braid.protocol.model.NodeReport;
import dev.braid.protocol.model.Page;
import dev.braid.protocol.model.ParkedSubKey;
import dev.braid.protocol.model.Position;
import dev.braid.protocol.model.Range;
import dev.braid.protocol.model.Records;
import dev.braid.protocol.model.Seal;
import dev.braid.protocol.model.SlicePages;
import dev.braid.protocol.model.TopicInfo;
import dev.braid.protocol.model.TopicSettings;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;

/**
 * A topic whose lanes split and merge at random, with copiers that repeat each other and two
 * keepers that take turns, over a store in memory.
 */
final class ModelTopic implements Store {
  static final int MANIFESTS_PER_INDEX = 4;
  private static final int COPIERS = 2;
  private static final int KEEPER = 3;
  private static final TopicInfo TOPIC = new TopicInfo(1, "pay", 1, TopicSettings.DEFAULT, 0);

  record Lane(LaneInfo info, List<Page.Item> items) {}

  final NavigableMap<String, byte[]> objects = new ConcurrentSkipListMap<>();
  final AtomicInteger reads = new AtomicInteger();
  final Archive archive = new Archive(this, "pay");
  final List<Delivery> sent = new ArrayList<>();
  boolean isNamed;

  /** By group, how many of each key's messages it has handled. Retention is group 0. */
  final List<Map<String, Integer>> progress =
      List.of(new HashMap<>(), new HashMap<>(), new HashMap<>());

  /** Those that the next observation shows, in both groups. */
  final List<ParkedSubKey> parked = new ArrayList<>();

  /** Otherwise each observation draws the groups' progress anew, so that it may go back. */
  boolean standsStill;

  private final Random random;
  private final List<Lane> lanes = new ArrayList<>();
  private final List<Seal> seals = new ArrayList<>();
  private final List<Page.Item> receipts = new ArrayList<>();
  private final List<SlicePages> stale = new ArrayList<>();
  private final Map<Long, Integer> copied = new HashMap<>();
  private final List<Keeper> keepers = new ArrayList<>();
  private List<Lane> open = List.of();
  Optional<Observation> observed = Optional.empty();
  private int kept;

  ModelTopic(long seed) {
    random = new Random(seed);
    var start = new Manifest.Start(new Identity(1, 1, TOPIC.id()), COPIERS, KEEPER, 0);
    var state = new TopicState(0, 1, TOPIC.settings(), List.of(), List.of(), List.of(), List.of());
    archive.add(new Manifest(start, 0, 0, List.of(), List.of(), state));
    for (int i = 0; i < 2; i++) {
      keepers.add(
          new Keeper(archive, () -> observed, new Indexer(archive, MANIFESTS_PER_INDEX)::catchUp));
    }
    seal();
  }

  /** Sends, and archives all that it has sent. */
  void run(int steps) {
    for (int step = 0; step < steps; step++) {
      switch (random.nextInt(12)) {
        case 0 -> seal();
        case 1, 2 -> copy(open.get(random.nextInt(open.size())));
        case 3 ->
            stale.stream()
                .skip(random.nextInt(stale.size() + 1))
                .findFirst()
                .ifPresent(it -> upload(List.of(it)));
        case 4, 5 -> keep();
        default -> send("key" + random.nextInt(6), "order" + random.nextInt(3));
      }
    }
    open.forEach(this::copy);
    keep();
  }

  void copyAll() {
    open.forEach(this::copy);
  }

  void send(String key, String subKey) {
    Lane lane =
        open.stream()
            .filter(it -> it.info.range().contains(Position.of(key, subKey)))
            .findAny()
            .orElseThrow();
    byte[] value = new byte[random.nextInt(8) == 0 ? 40_000 : 10];
    random.nextBytes(value);
    Message message = Message.of(key, subKey, value);
    byte[] record =
        isNamed
            ? Records.encodeNumbered(1, sent.size(), message)
            : Records.encode(new MessageId(1, sent.size()), message);
    lane.items.add(new Page.Item(lane.info.id(), lane.items.size(), 1_000L + sent.size(), record));
    sent.add(lane.items.getLast().decode(1));
  }

  private void seal() {
    open.forEach(this::copy);
    List<Long> parents = open.stream().map(it -> it.info.id()).toList();
    int ways = random.nextInt(1, 4);
    // Lower IDs come later, as they may when a child is in another log.
    open =
        IntStream.range(0, ways)
            .mapToObj(
                i ->
                    new LaneInfo(
                        9_000L - lanes.size() - i,
                        TOPIC.id(),
                        Range.ALL.part(i, ways),
                        seals.size(),
                        parents,
                        null))
            .map(it -> new Lane(it, new ArrayList<>()))
            .toList();
    lanes.addAll(open);
    seals.add(new Seal(Seal.Kind.SPLIT, parents, open.stream().map(Lane::info).toList(), "", 0));
  }

  /** From somewhere before where it got to, in two halves, of which one comes twice. */
  private void copy(Lane lane) {
    int from = random.nextInt(copied.getOrDefault(lane.info.id(), 0) + 1);
    if (from < lane.items.size()) {
      List<SlicePages> batch =
          IntStream.of(0, 1, 0)
              .mapToObj(
                  half ->
                      slice(
                          COPIERS,
                          lane.info.id(),
                          lane.info.range().part(half, 2),
                          lane.items,
                          from))
              .toList();
      upload(batch);
      stale.addAll(batch);
      copied.put(lane.info.id(), lane.items.size());
    }
  }

  private void upload(List<SlicePages> batch) {
    byte[] value = Receipt.PACKED.pack(Receipt.write(archive, batch, archive.lastManifest()));
    receipts.add(
        new Page.Item(
            1, receipts.size(), 0, Records.encode(new MessageId(2, 0), Message.of("", "", value))));
  }

  /** Copies a lane again, with another message in the place of its first, and the same last. */
  void copyAnotherHistory() {
    Lane lane = lanes.stream().filter(it -> it.items.size() > 1).findFirst().orElseThrow();
    Message first = lane.items.getFirst().decode(1).message();
    byte[] record = Records.encode(new MessageId(3, 0), first);
    lane.items.set(0, new Page.Item(lane.info.id(), 0, 1_000L + sent.size(), record));
    upload(List.of(slice(COPIERS, lane.info.id(), lane.info.range(), lane.items, 0)));
  }

  /** As if half a day had passed since every lane was retired. */
  void forgetLanes() {
    keepers.set(0, new Keeper(archive, () -> observed, _ -> {})); // An index needs each manifest.
    Manifest last = archive.newest();
    long number = last.number() + Observation.REMEMBER_MANIFESTS;
    archive.add(
        new Manifest(last.start(), number, last.timeMillis(), List.of(), List.of(), last.topic()));
  }

  /** As if its receipt had been lost. */
  void copyUnannounced() {
    open.forEach(this::copy);
    receipts.subList(kept, receipts.size()).clear();
    for (Lane lane : open) {
      upload(
          List.of(
              new SlicePages(
                  COPIERS,
                  lane.info.id(),
                  lane.info.range(),
                  lane.items.size(),
                  lane.items.size() + 1L,
                  List.of())));
    }
  }

  void keep() {
    int from = Math.max(0, kept - random.nextInt(3));
    keep(random.nextInt(2), from);
  }

  void keepBy(int keeper) {
    keep(keeper, kept - 1);
  }

  private void keep(int keeper, int from) {
    keepers.get(keeper).prepare(List.of(slice(KEEPER, 1, Range.ALL, receipts, from))).run();
    kept = receipts.size();
  }

  private static SlicePages slice(
      int group, long lane, Range range, List<Page.Item> items, int from) {
    ByteWriter out = new ByteWriter();
    items.stream()
        .filter(it -> range.contains(Records.position(it.record(), 0, it.record().length)))
        .forEach(it -> out.varint(it.offset()).varint(it.logTimeMillis()).bytes(it.record()));
    return new SlicePages(
        group,
        lane,
        range,
        from,
        items.size(),
        List.of(new Page(lane, 0, items.size(), out.finish())));
  }

  boolean hasHandled(int group, Delivery delivery) {
    return delivery.id().counter() < progress.get(group).getOrDefault(delivery.message().key(), 0);
  }

  /**
   * Moves retention to a message, and each group somewhere past it for each key; and archives that.
   */
  void observe(int expired, double silentShare) {
    observeOnly(expired, silentShare);
    keep();
  }

  /** By a keeper that has read the newest manifest already. */
  void observeBy(int keeper, int expired) {
    keepBy(keeper);
    observeOnly(expired, 0);
    keepBy(keeper);
  }

  private void observeOnly(int expired, double silentShare) {
    for (int key = 0; key < 6 && !standsStill; key++) {
      for (int group = 0; group < progress.size(); group++) {
        progress
            .get(group)
            .put("key" + key, group == 0 ? expired : random.nextInt(expired, sent.size() + 1));
      }
    }
    List<GroupInfo> groups =
        IntStream.of(1, 2)
            .mapToObj(it -> new GroupInfo(it, TOPIC.id(), "group" + it, GroupSettings.DEFAULT))
            .toList();
    var view =
        new ClusterView(
            1,
            1,
            List.of(),
            List.of(),
            List.of(TOPIC),
            groups,
            lanes.stream().map(Lane::info).toList(),
            seals);
    observed =
        Optional.of(
            new Observation(
                System.nanoTime(),
                view,
                TOPIC,
                lanes.stream()
                    .filter(_ -> random.nextDouble() >= silentShare)
                    .map(this::report)
                    .toList()));
  }

  private NodeReport.OfLane report(Lane lane) {
    List<NodeReport.OfCursor> cursors = new ArrayList<>();
    for (int group : List.of(1, 2)) {
      List<NodeReport.OfSlice> slices =
          progress.get(group).keySet().stream()
              .map(Range::ofKey)
              .filter(lane.info.range()::overlaps)
              .map(range -> new NodeReport.OfSlice(range, firstUnhandled(lane, range, group), 0))
              .toList();
      cursors.add(
          new NodeReport.OfCursor(group, 0, 0, List.of(), slices, List.of(), List.copyOf(parked)));
    }
    return new NodeReport.OfLane(
        lane.info.id(),
        TOPIC.id(),
        !open.contains(lane),
        firstUnhandled(lane, Range.ALL, 0),
        lane.items.size(),
        0,
        0,
        0,
        List.of(),
        cursors);
  }

  private long firstUnhandled(Lane lane, Range range, int group) {
    return lane.items.stream()
        .map(it -> it.decode(1))
        .takeWhile(it -> hasHandled(group, it) || !range.overlaps(Range.ofKey(it.message().key())))
        .count();
  }

  @Override
  public boolean create(String name, byte[] bytes) {
    return objects.putIfAbsent(name, bytes) == null;
  }

  @Override
  public Optional<byte[]> read(String name, long from, int length) {
    reads.incrementAndGet();
    return Optional.ofNullable(objects.get(name))
        .map(
            it ->
                Arrays.copyOfRange(
                    it, (int) Math.min(from, it.length), (int) Math.min(from + length, it.length)));
  }

  @Override
  public List<String> list(String folder) {
    return objects.subMap(folder + "/", folder + "0").keySet().stream()
        .map(it -> it.substring(folder.length() + 1).split("/", 2)[0])
        .distinct()
        .toList();
  }

  @Override
  public void delete(String name) {
    objects.remove(name);
  }
}
