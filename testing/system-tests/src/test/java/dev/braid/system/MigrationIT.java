package dev.braid.system;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.client.Producer;
import dev.braid.client.ProducerOptions;
import dev.braid.protocol.model.ClusterView;
import dev.braid.protocol.model.Message;
import dev.braid.protocol.model.ReplicaId;
import dev.braid.protocol.model.Seal;
import dev.braid.protocol.model.TopicInfo;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Folders of 6f46935 are migrated whole. {@code FoldersOf6f46935}, which is beside them, made them.
 */
class MigrationIT {
  private static final String ALL = "cluster migrate --to new node-1/data node-2/data node-3/data";

  @RegisterExtension final TestCluster cluster = new TestCluster();
  @TempDir Path folder;
  private Release braid;

  @ParameterizedTest
  @ValueSource(strings = {"tail", "checkpoints"})
  void everyGroupGetsWhatTheOldReleaseGaveIt(String sample) throws Exception {
    unpack(sample);
    String before = digestOf("node-?");
    assertThat(braid.text(ALL)).contains("2 topics, 3 groups", "new/node-3");
    assertThat(digestOf("node-?")).isEqualTo(before);

    startMigrated(3);
    ClusterView view = cluster.admin.cluster();
    assertThat(view.topics()).extracting(TopicInfo::name).containsExactly("clicks", "payments");
    assertThat(view.seals()).extracting(Seal::kind).contains(Seal.Kind.SPLIT, Seal.Kind.MERGE);
    Map<String, List<String>> owed =
        Files.readAllLines(folder.resolve(SampleFolders.DELIVERED)).stream()
            .collect(Collectors.groupingBy(line -> line.substring(0, line.indexOf(' '))));
    assertThat(owed).hasSize(5);
    owed.forEach(
        (group, lines) ->
            assertThat(OldFoldersIT.read(cluster, group, lines.size()))
                .map(it -> SampleFolders.describe(group, it))
                .containsExactlyInAnyOrderElementsOf(lines));
    assertThatItGoesOn(view, owed.get("payments/new").size());
  }

  @Test
  void aMoveThatWasCutShortEndsWithThreeVoters() throws Exception {
    unpack("moving");
    braid.succeed(ALL + " node-4/data", "");
    startMigrated(4);
    Wait.until(
        () ->
            assertThat(cluster.admin.cluster().logs())
                .allSatisfy(
                    log ->
                        assertThat(log.voters())
                            .map(ReplicaId::node)
                            .containsExactlyInAnyOrder(1, 2, 3)));
    cluster.awaitHealthy();
    assertThat(OldFoldersIT.read(cluster, "payments/new", 60)).hasSize(60);
  }

  private void startMigrated(int nodes) throws Exception {
    SampleFolders.run(
        folder.resolve("new"), "tar -czf ../new.tar.gz --transform 's,^node-.,&/data,' node-?");
    cluster.startOn(
        folder.resolve("new.tar.gz"),
        nodes,
        Map.of("segment-bytes", "1KiB", "merge-quiet-millis", "3600000"));
  }

  private void assertThatItGoesOn(ClusterView view, int oldPayments) {
    try (Producer producer =
        cluster.braid.producer("payments", ProducerOptions.DEFAULT.withDeadline(Wait.LIMIT))) {
      for (int i = 0; i < 30; i++) {
        byte[] value = Integer.toString(9000 + i).getBytes(UTF_8);
        producer.send(Message.of("shop-" + i % 15, "order-" + i % 15, value)).join();
      }
    }
    cluster.processes.node(2).wipe();
    cluster.processes.node(2).start();
    cluster.awaitHealthy();
    assertThat(cluster.admin.cluster().clusterId()).isEqualTo(view.clusterId());
    assertThat(OldFoldersIT.read(cluster, "payments/last", oldPayments + 30))
        .hasSize(oldPayments + 30);
  }

  @Test
  void oneDamagedReplicaChangesNothingAndTwoAreRefused() throws Exception {
    unpack("tail");
    String whole = migrate();
    // A cut in the middle of an entry, and then one that leaves no trace.
    for (String length : List.of("1000", "0")) {
      SampleFolders.run(folder, "truncate -s " + length + " node-1/data/log-*/*.log");
      assertThat(migrate()).isEqualTo(whole);
    }
    SampleFolders.run(folder, "truncate -s 1000 node-[12]/data/log-1-*/*.log");
    assertRefused(ALL, "log 1 is not whole on most of nodes [1, 2, 3]");
  }

  @Test
  void aClosedSegmentComesFromAnyReplicaThatHasItSound() throws Exception {
    unpack("checkpoints");
    String whole = migrate();
    SampleFolders.run(folder, "truncate -s 9 node-[12]/data/log-*/*.index");
    assertThat(migrate()).isEqualTo(whole);
    SampleFolders.run(folder, "truncate -s 9 node-3/data/log-3-*/*.index");
    assertRefused(ALL, "no replica of log 3 has a sound copy");
  }

  @Test
  void wrongFoldersAreRefusedByName() throws Exception {
    unpack("tail");
    SampleFolders.run(folder, "mkdir other later");
    extract("6f46935-checkpoints", folder.resolve("other"));
    extract("5e4459dc-tail", folder.resolve("later"));
    assertRefused(ALL.replace(" node-3/data", ""), "is also on node 3");
    assertRefused(ALL + " node-3/data", "are both node 3");
    assertRefused(ALL.replace("node-3", "other/node-3"), "is of another cluster");
    assertRefused(ALL.replace("node-", "later/node-"), "needs no migration");
    assertRefused(ALL.replace("new", "other"), "other exists already");
    try (FileChannel lock =
        FileChannel.open(folder.resolve("node-2/data/.lock"), StandardOpenOption.WRITE)) {
      lock.lock();
      assertRefused(ALL, "a node is using node-2/data");
    }
  }

  /** A pipe in place of a closed segment's index holds the migration up, until it is killed. */
  @Test
  void aCrashLeavesNoNewFolderAndTheNextRunSucceeds() throws Exception {
    unpack("checkpoints");
    String whole = migrate();
    SampleFolders.run(
        folder, "for file in node-?/data/log-3-*/*.index; do rm $file && mkfifo $file; done");
    Process process = braid.command(ALL).start();
    try {
      Wait.until(
          () -> assertThat(braid.shell("ls new.draft-*/node-3/log-2-*/term").status()).isZero());
    } finally {
      process.destroyForcibly().waitFor();
    }
    assertThat(folder.resolve("new")).doesNotExist();
    extract("6f46935-checkpoints", folder);
    assertThat(migrate()).isEqualTo(whole);
  }

  private void unpack(String sample) throws Exception {
    braid = new Release(folder);
    extract("6f46935-" + sample, folder);
  }

  private static void extract(String name, Path into) throws Exception {
    Files.copy(Path.of("src", "test", "folders", name + ".tar.gz"), into.resolve("old.tar.gz"));
    SampleFolders.run(into, "tar -xzf old.tar.gz && rm old.tar.gz");
  }

  /** Returns a digest of the new folders, and deletes them. */
  private String migrate() throws Exception {
    braid.succeed(ALL, "");
    String digest = digestOf("new");
    SampleFolders.run(folder, "rm -r new");
    return digest;
  }

  private String digestOf(String folders) {
    String sums = braid.shell("find " + folders + " -type f -exec cksum {} + | sort").out();
    assertThat(sums).contains("checkpoint");
    return sums;
  }

  private void assertRefused(String command, String why) {
    assertThat(braid.fail(1, command, "")).contains(why);
    assertThat(folder).isDirectoryNotContaining("glob:**/new*");
  }
}
