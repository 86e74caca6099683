/**
 * The domain model (lanes, seals, topics, groups, logs) as plain records, and the message format.
 */
@NullMarked
package dev.braid.protocol.model;

import org.jspecify.annotations.NullMarked;
