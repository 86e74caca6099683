package dev.braid.sim;

import static dev.braid.protocol.port.Clock.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.braid.broker.cluster.Change;
import dev.braid.broker.cluster.ClusterMetadata;
import dev.braid.broker.node.MetadataFile;
import dev.braid.log.store.SmallFile;
import dev.braid.protocol.codec.ByteReader;
import dev.braid.protocol.codec.ByteWriter;
import dev.braid.protocol.codec.Checksum;
import dev.braid.protocol.codec.Codec;
import dev.braid.protocol.codec.Format;
import dev.braid.protocol.codec.MalformedException;
import dev.braid.protocol.port.Files;
import dev.braid.protocol.port.Folder;
import dev.braid.sim.cluster.SimCluster;
import dev.braid.sim.cluster.SimNode;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Earlier releases delete the files of a replica that they do not know. They stop before that only
 * if the saved directory is sound, in their format, and does not begin with their node's ID.
 */
class OldReleaseTest {
  /** All that c79de7e reads. */
  private record Head(
      int node,
      long incarnation,
      List<Change.NodeAdmitted> promises,
      ClusterMetadata.Image image) {}

  private static final Codec<Head> HEAD = Codec.of(Head.class).in(Format.OLDEST);

  /** No promises, and an empty directory. */
  private static final int EMPTY_BYTES = 19;

  private static final String FILE = "directory";

  private final SimCluster cluster = SimCluster.start(3);
  private final SimNode node = cluster.nodes().getFirst();

  @Test
  void itWouldRefuseANewFolder() {
    assertThatItWouldRefuse(savedDirectory());
  }

  /** c79de7e wrote its ID plain, and 5e4459dc negated. */
  @ParameterizedTest
  @ValueSource(ints = {1, -1})
  void andAnOldOneBeforeAnyReplicaHasWrittenToIt(int sign) {
    cluster.world().runFor(3 * SECOND);
    node.machine().kill();
    node.machine().boot();
    Head saved = headOf(savedDirectory());
    ByteWriter out = new ByteWriter().int32(0).int8(Format.OLDEST);
    out.varint(sign * node.id()).varint(saved.incarnation);
    byte[] old = out.raw(new byte[EMPTY_BYTES], 0, EMPTY_BYTES).finish();
    Folder folder = node.machine().disk().open("node");
    SmallFile.replace(folder, FILE, Checksum.stamp(old));
    folder.sync(node.machine()::kill);
    cluster.world().runFor(SECOND);
    List<byte[]> writes = new ArrayList<>();
    node.machine().disk().onDurable(writes::add);

    node.start();
    cluster.awaitWhole();

    assertThatItWouldRefuse(writes.getFirst());
    assertThat(headOf(writes.getFirst()).incarnation).isEqualTo(saved.incarnation);
  }

  private static Head headOf(byte[] directory) {
    ByteReader in = new ByteReader(directory);
    in.skip(MetadataFile.BODY_AT + 5);
    return Codec.of(Head.class).read(in);
  }

  private byte[] savedDirectory() {
    return ((Files) node.machine().disk().open("node")).readAll(FILE).orElseThrow();
  }

  private void assertThatItWouldRefuse(byte[] directory) {
    assertThat(directory[4]).as("any other format passes for damage").isEqualTo((byte) 2);
    assertThat(Checksum.isStamped(directory, 0, directory.length)).isTrue();
    ByteReader in = new ByteReader(directory);
    in.skip(5);
    assertThat(HEAD.read(in).node()).as("what stops c79de7e").isNegative();
    assertThatThrownBy(in::items).as("what stops 5e4459dc").isInstanceOf(MalformedException.class);
  }
}
