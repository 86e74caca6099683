/**
 * What a log of lanes replicates: lanes, their indexes, producers' sequences and groups' cursors.
 * It changes only by applying commands.
 */
package dev.braid.broker.lane;
