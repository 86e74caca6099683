/**
 * The lifecycle of one node's copy of a log: recovery, the restart check, snapshot fetching,
 * applying entries, repair, and membership changes.
 */
@NullMarked
package dev.braid.log.replica;

import org.jspecify.annotations.NullMarked;
