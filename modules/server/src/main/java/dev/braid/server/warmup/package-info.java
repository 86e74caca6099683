/**
 * Runs a node's rare code paths once after it starts, so that they are not first run under load.
 */
@NullMarked
package dev.braid.server.warmup;

import org.jspecify.annotations.NullMarked;
