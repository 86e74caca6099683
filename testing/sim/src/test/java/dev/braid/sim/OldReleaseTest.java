package dev.braid.sim;

import static dev.braid.protocol.port.Clock.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.log.disk.Files;
import dev.braid.log.disk.Folder;
import dev.braid.log.store.SmallFile;
import dev.braid.protocol.codec.Checksum;
import dev.braid.protocol.codec.Codec;
import dev.braid.sim.cluster.SimCluster;
import dev.braid.sim.cluster.SimNode;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * Earlier releases delete the files of a replica that they do not know. They stop before that only
 * if the saved directory is sound, in their format, and does not begin with their node's ID.
 */
class OldReleaseTest {
  private record Head(int node) {}

  private static final Codec<Head> HEAD = Codec.of(Head.class);
  private static final String FILE = "directory";

  private final SimCluster cluster = SimCluster.start(3);
  private final SimNode node = cluster.nodes().getFirst();

  @Test
  void itWouldRefuseANewFolder() {
    assertThatItWouldRefuse(savedDirectory());
  }

  @Test
  void andAnOldOneBeforeAnyReplicaHasWrittenToIt() {
    cluster.world().runFor(3 * SECOND);
    node.machine().kill();
    node.machine().boot();
    byte[] old = savedDirectory();
    byte[] head = SmallFile.encode(HEAD, new Head(node.id()));
    System.arraycopy(head, 0, old, 0, head.length);
    Folder folder = node.machine().disk().open("node");
    SmallFile.replace(folder, FILE, Checksum.stamp(old));
    folder.sync(node.machine()::kill);
    cluster.world().runFor(SECOND);
    List<byte[]> writes = new ArrayList<>();
    node.machine().disk().onDurable(writes::add);

    node.start();
    cluster.awaitWhole();

    assertThatItWouldRefuse(writes.getFirst());
    assertThat(writes.getFirst()).hasSameSizeAs(old);
  }

  private byte[] savedDirectory() {
    return ((Files) node.machine().disk().open("node")).readAll(FILE).orElseThrow();
  }

  private void assertThatItWouldRefuse(byte[] directory) {
    assertThat(directory[4]).as("any other format passes for damage").isEqualTo((byte) 2);
    assertThat(SmallFile.decode(HEAD, directory)).contains(new Head(-node.id()));
  }
}
