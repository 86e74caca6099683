package dev.braid.bench.kafka;

import dev.braid.bench.driver.Servers;
import kafka.Kafka;
import kafka.tools.StorageTool;

/** A stock Kafka broker that formats its disk if that is empty, and ends when its input does. */
public final class KafkaNode {
  private KafkaNode() {}

  /** Takes the settings' file and the cluster's ID. */
  public static void main(String[] args) {
    Servers.followInput(_ -> {});
    StorageTool.execute(
        new String[] {
          "format", "--ignore-formatted", "--cluster-id=" + args[1], "--config=" + args[0]
        },
        System.out);
    Kafka.main(new String[] {args[0]});
  }
}
