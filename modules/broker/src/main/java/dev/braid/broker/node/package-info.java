/** Assembles a node: its replicas, leaders, sessions and copy of the metadata. */
@NullMarked
package dev.braid.broker.node;

import org.jspecify.annotations.NullMarked;
