package dev.braid.bench.pulsar;

import dev.braid.bench.workload.WorkloadException;
import java.util.List;

/** A cluster's three kinds of address. Each is a list with commas, in the nodes' order. */
record Seeds(String brokers, String web, String zooKeepers) {
  static Seeds parse(String text) {
    String[] lists = text.split("/", -1);
    if (lists.length != 3) {
      throw new WorkloadException("the Pulsar targets run only on a cluster that they start");
    }
    return new Seeds(lists[0], lists[1], lists[2]);
  }

  String text() {
    return String.join("/", brokers, web, zooKeepers);
  }

  /** A broker's ID is its web address. */
  List<String> brokerIds() {
    return List.of(web.split(",", -1));
  }

  String ledgersUri() {
    return "zk+hierarchical://" + zooKeepers.replace(',', ';') + "/ledgers";
  }
}
