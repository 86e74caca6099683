/**
 * Keeps old disks from harming a cluster: the checks by which a node or a replica finds that it is
 * of another history, and the copying of that history's messages.
 */
package dev.braid.broker.recovery;
