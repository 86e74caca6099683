/**
 * One node's copy of a log, through its life: recovery, the inquiry, refills, applying entries,
 * repair, and changes of members.
 */
package dev.braid.log.replica;
