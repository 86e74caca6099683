package dev.braid.sim;

import static dev.braid.protocol.port.Clock.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.braid.log.disk.Files;
import dev.braid.log.disk.Folder;
import dev.braid.log.store.SmallFile;
import dev.braid.protocol.codec.Checksum;
import dev.braid.sim.cluster.SimCluster;
import dev.braid.sim.cluster.SimNode;
import dev.braid.sim.world.SimDisk;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A sound file in a format that this version cannot read is refused, and not taken for damage. */
class OtherFormatTest {
  @ParameterizedTest
  @CsvSource({
    "node, directory, 1",
    "log-1, checkpoint, 1",
    "log-1, term, 1",
    "node, directory, 99"
  })
  void theNodeStopsAndSaysWhy(String prefix, String file, byte format) {
    SimCluster cluster = SimCluster.start(3);
    cluster.world().runFor(SECOND);
    SimNode node = cluster.nodes().getFirst();
    SimDisk disk = node.machine().disk();
    node.machine().kill();
    node.machine().boot();
    Folder folder =
        disk.open(disk.folders().stream().filter(it -> it.startsWith(prefix)).findAny().get());
    Files files = (Files) folder;
    byte[] bytes = files.readAll(file).orElseThrow();
    bytes[4] = format;
    SmallFile.replace(folder, file, Checksum.stamp(bytes));
    folder.sync(node.machine()::kill);
    cluster.world().runFor(SECOND);
    List<String> names = files.list();

    node.start();

    assertThatThrownBy(() -> cluster.world().runFor(SECOND))
        .hasMessageContaining("'" + file + "', which is in format " + format);
    assertThat(files.list()).isEqualTo(names);
    assertThat(files.readAll(file).orElseThrow()).isEqualTo(bytes);
  }
}
