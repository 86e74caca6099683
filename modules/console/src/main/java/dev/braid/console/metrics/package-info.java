/** A node's Prometheus metrics. */
@NullMarked
package dev.braid.console.metrics;

import org.jspecify.annotations.NullMarked;
