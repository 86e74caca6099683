package dev.braid.bench.pulsar;

import dev.braid.bench.driver.Servers;
import dev.braid.bench.driver.peer.Forming;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.pulsar.PulsarBrokerStarter;
import org.apache.pulsar.PulsarClusterMetadataSetup;
import org.apache.zookeeper.server.quorum.QuorumPeerMain;

/**
 * A stock broker, a bookie and perhaps a ZooKeeper server. They share a process, so that a fault
 * strikes a whole node, and the runner counts all of its CPU. It ends when its input does.
 */
public final class PulsarNode {
  static final String ZOOKEEPER = "zookeeper.conf";
  static final String BOOKIE = "bookie.conf";
  static final String BROKER = "broker.conf";

  private PulsarNode() {}

  /** Takes the node's folder, the seeds, and whether this node is to found the cluster. */
  public static void main(String[] args) throws Exception {
    Servers.followInput(_ -> {});
    Path folder = Path.of(args[0]);
    if (Files.exists(folder.resolve(ZOOKEEPER))) {
      Thread.ofPlatform()
          .name("zookeeper")
          .start(() -> QuorumPeerMain.main(new String[] {folder.resolve(ZOOKEEPER).toString()}));
    }
    Path founded = folder.resolveSibling("founded");
    if (Boolean.parseBoolean(args[2])) {
      Seeds seeds = Seeds.parse(args[1]);
      PulsarClusterMetadataSetup.main(
          new String[] {
            "--cluster=" + PulsarTarget.CLUSTER,
            "--metadata-store=zk:" + seeds.zooKeepers(),
            "--configuration-metadata-store=zk:" + seeds.zooKeepers(),
            "--web-service-url=http://" + seeds.web(),
            "--broker-service-url=pulsar://" + seeds.brokers()
          });
      Files.createFile(founded);
    }
    Forming.await(() -> Files.exists(founded));
    PulsarBrokerStarter.main(
        new String[] {
          "--broker-conf=" + folder.resolve(BROKER),
          "--run-bookie",
          "--bookie-conf=" + folder.resolve(BOOKIE)
        });
  }
}
