/** Metrics and trace propagation by Micrometer: see {@link dev.braid.micrometer.ObservedBraid}. */
@NullMarked
package dev.braid.micrometer;

import org.jspecify.annotations.NullMarked;
