package dev.braid.broker;

import dev.braid.log.LogSettings;
import dev.braid.protocol.codec.Format;
import dev.braid.protocol.model.Address;
import dev.braid.protocol.model.NodeInfo;
import java.util.List;

/**
 * All that a broker is told.
 *
 * @param seeds where to find the cluster; the first three (or the first, if fewer) found it
 * @param formatNodes on the first start of a new cluster, how many nodes it starts with; otherwise
 *     0
 * @param foundingFormat the format of a cluster that it founds
 */
public record BrokerSettings(
    NodeInfo self,
    List<Address> seeds,
    int formatNodes,
    LogSettings log,
    Tuning tuning,
    HeapBudget heap,
    int foundingFormat) {

  /** A new cluster has no release to go back to, so it starts in the newest format. */
  public BrokerSettings(
      NodeInfo self,
      List<Address> seeds,
      int formatNodes,
      LogSettings log,
      Tuning tuning,
      HeapBudget heap) {
    this(self, seeds, formatNodes, log, tuning, heap, Format.CURRENT);
  }

  /** With the default heap. */
  public BrokerSettings(
      NodeInfo self, List<Address> seeds, int formatNodes, LogSettings log, Tuning tuning) {
    this(self, seeds, formatNodes, log, tuning, HeapBudget.DEFAULT);
  }
}
