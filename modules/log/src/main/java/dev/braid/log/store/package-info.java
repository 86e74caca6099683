/**
 * A replica's files. The log is a run of segments, which are byte for byte the same on every
 * replica, and are also the message store. Each segment that closes gets an index file and a
 * checkpoint of the state after it; so a checkpoint and the files it lists are a whole snapshot.
 */
package dev.braid.log.store;
