package dev.braid.console.metrics;

import dev.braid.protocol.model.ClusterView;
import dev.braid.protocol.model.NodeReport;

/** All that a node says of itself, taken in one turn of its loop. */
public record Vitals(boolean ready, ClusterView view, NodeReport report) {}
