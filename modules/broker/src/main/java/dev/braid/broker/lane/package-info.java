/**
 * What a log of lanes replicates: lanes, their indexes, producers' sequences and groups' cursors.
 * It changes only by applying commands.
 */
@NullMarked
package dev.braid.broker.lane;

import org.jspecify.annotations.NullMarked;
