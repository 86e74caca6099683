/** The log: one Raft group, its settings, and the messages between its replicas. */
@NullMarked
package dev.braid.log;

import org.jspecify.annotations.NullMarked;
