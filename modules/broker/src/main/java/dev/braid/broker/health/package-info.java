/** Detects whether this node's own network is slow or lossy, so that it can transfer leadership. */
@NullMarked
package dev.braid.broker.health;

import org.jspecify.annotations.NullMarked;
