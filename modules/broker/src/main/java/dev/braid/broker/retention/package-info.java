/** Retention: which messages and lanes a leader drops, and in what order. */
@NullMarked
package dev.braid.broker.retention;

import org.jspecify.annotations.NullMarked;
