/** Reads a replica's segments: for pages, for searches, and to compact and audit them. */
package dev.braid.broker.storage;
