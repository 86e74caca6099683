package dev.braid.console.metrics;

import dev.braid.protocol.model.ClusterView;
import dev.braid.protocol.model.NodeReport;
import dev.braid.protocol.model.QuotaUse;
import java.util.List;

/** All that a node says of itself, taken in one turn of its loop. */
public record Vitals(boolean ready, ClusterView view, NodeReport report, List<QuotaUse> quotas) {}
