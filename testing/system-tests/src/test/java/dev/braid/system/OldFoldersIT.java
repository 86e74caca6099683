package dev.braid.system;

import static dev.braid.system.SampleFolders.PARKED;
import static dev.braid.system.SampleFolders.TOPIC;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.client.BraidException;
import dev.braid.client.Producer;
import dev.braid.client.Worker;
import dev.braid.protocol.model.Delivery;
import dev.braid.protocol.model.Message;
import dev.braid.protocol.model.MessageId;
import dev.braid.protocol.model.NodeReport;
import dev.braid.protocol.model.Seal;
import dev.braid.protocol.wire.Problem;
import dev.braid.server.export.FolderExport;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Folders that earlier releases wrote open whole. {@link SampleFolders} made them. */
class OldFoldersIT {
  private static final List<String> BEFORE_NAMED_PRODUCERS = List.of("c79de7e", "5e4459dc");

  @RegisterExtension final TestCluster cluster = new TestCluster();

  static Stream<String> samples() {
    return Stream.concat(
            BEFORE_NAMED_PRODUCERS.stream(), Stream.of("d196642b", "a5a6928b", "fb4bf858", "0.3.0"))
        .flatMap(release -> Stream.of(release + "-tail", release + "-checkpoints"));
  }

  @ParameterizedTest
  @MethodSource("samples")
  void everyGroupGetsWhatTheOldReleaseGaveIt(String name) throws Exception {
    Path archive = Path.of("src", "test", "folders", name + ".tar.gz");
    Path folder =
        cluster.startOn(archive, Map.of("segment-bytes", "1KiB", "merge-quiet-millis", "3600000"));
    List<String> expected = Files.readAllLines(folder.resolve(SampleFolders.DELIVERED));
    assertThat(cluster.admin.cluster().seals())
        .extracting(Seal::kind)
        .contains(Seal.Kind.SPLIT, Seal.Kind.MERGE);

    Map<String, List<Delivery>> read = new LinkedHashMap<>();
    for (String group : SampleFolders.GROUPS) {
      List<String> owed = expected.stream().filter(it -> it.startsWith(group + " ")).toList();
      read.put(group, read(group, owed.size()));
      assertThat(read.get(group))
          .isNotEmpty()
          .map(it -> SampleFolders.describe(group, it))
          .containsExactlyInAnyOrderElementsOf(owed);
    }

    List<Delivery> all = read.get("payments/new");
    List<MessageId> parked =
        all.stream().filter(it -> it.message().subKey().equals(PARKED)).map(Delivery::id).toList();
    try (Worker _ = cluster.braid.worker(TOPIC, "picky", _ -> {})) {
      assertThat(read("rejects/last", parked.size())).hasSameSizeAs(parked);
    }
    releaseParked();
    assertThat(read("payments/picky", parked.size())).map(Delivery::id).isEqualTo(parked);

    assertThatNewDataJoins(all);
    if (BEFORE_NAMED_PRODUCERS.stream().noneMatch(name::startsWith)) {
      assertThat(SampleFolders.sendRows(cluster.braid, SampleFolders.ROWS + 1)).isOne();
    }
  }

  @ParameterizedTest
  @MethodSource("samples")
  void anExportGivesWhatTheOldReleaseGaveANewGroup(String name, @TempDir Path folder)
      throws Exception {
    Files.copy(Path.of("src", "test", "folders", name + ".tar.gz"), folder.resolve("old.tar.gz"));
    SampleFolders.run(folder, "tar -xzf old.tar.gz");
    List<Path> data = Stream.of(1, 2, 3).map(it -> folder.resolve("node-" + it + "/data")).toList();
    List<String> given = new ArrayList<>();

    FolderExport.Report report =
        FolderExport.run(
            data, TOPIC, false, false, it -> given.add(SampleFolders.describe("payments/new", it)));

    assertThat(report.missing()).isEmpty();
    assertThat(report.unproven()).isEmpty();
    assertThat(Files.readAllLines(folder.resolve(SampleFolders.DELIVERED)))
        .filteredOn(it -> it.startsWith("payments/new "))
        .containsExactlyInAnyOrderElementsOf(given);
  }

  /** The logs then hold both formats. */
  private void assertThatNewDataJoins(List<Delivery> old) {
    List<MessageId> ids = new ArrayList<>(old.stream().map(Delivery::id).toList());
    try (Producer producer = cluster.braid.producer(TOPIC)) {
      for (int i = 0; i < 60; i++) {
        byte[] value = Integer.toString(9000 + i).getBytes(UTF_8);
        ids.add(producer.send(Message.of("shop-" + i % 15, "order-" + i % 15, value)).join());
      }
    }
    cluster.processes.kill();
    cluster.processes.start();
    assertThat(read("payments/last", ids.size()))
        .map(Delivery::id)
        .containsExactlyInAnyOrderElementsOf(ids);
  }

  private List<Delivery> read(String group, int count) {
    return read(cluster, group, count);
  }

  /** First deliveries. Values count up, so they show each sub-key's order. */
  static List<Delivery> read(TestCluster cluster, String group, int count) {
    String[] names = group.split("/", -1);
    Map<MessageId, Delivery> first = Collections.synchronizedMap(new LinkedHashMap<>());
    try (Worker _ =
        cluster.braid.worker(names[0], names[1], it -> first.putIfAbsent(it.id(), it))) {
      Wait.until(() -> assertThat(first.size()).as(group).isGreaterThanOrEqualTo(count));
    }
    first.values().stream()
        .collect(Collectors.groupingBy(it -> it.message().subKey()))
        .values()
        .forEach(
            order ->
                assertThat(order).map(it -> new String(it.message().value(), UTF_8)).isSorted());
    return List.copyOf(first.values());
  }

  private void releaseParked() {
    for (NodeReport.OfLane lane : Wait.untilNot(List.<NodeReport.OfLane>of(), this::allOpenLanes)) {
      for (NodeReport.OfCursor cursor : lane.cursors()) {
        cursor.parked().forEach(it -> Wait.untilNot(false, () -> release(lane, cursor, it.id())));
      }
    }
  }

  /** Empty unless each has one report. While its lead changes hands, a lane may have none. */
  private List<NodeReport.OfLane> allOpenLanes() {
    var view = cluster.admin.cluster();
    List<NodeReport.OfLane> reported =
        cluster.admin.inspect(view).stream()
            .flatMap(it -> it.lanes().stream())
            .filter(it -> !it.sealed())
            .toList();
    List<Long> ids = reported.stream().map(NodeReport.OfLane::lane).toList();
    boolean isWhole =
        view.topics().stream()
            .flatMap(topic -> view.openLanes(topic.id()).stream())
            .allMatch(lane -> Collections.frequency(ids, lane.id()) == 1);
    return isWhole ? reported : List.of();
  }

  /** False if the outcome is unknown: the lead goes home some seconds after the nodes start. */
  private boolean release(NodeReport.OfLane lane, NodeReport.OfCursor cursor, long parked) {
    try {
      cluster.admin.releaseSubKey(lane.lane(), cursor.group(), parked, 0);
      return true;
    } catch (BraidException e) {
      if (e.code() != Problem.Code.EXPIRED) {
        throw e;
      }
      return false;
    }
  }
}
