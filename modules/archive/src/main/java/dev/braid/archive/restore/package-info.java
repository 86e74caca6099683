/** Rebuilds a topic from its archive, and expires what no restore needs. */
package dev.braid.archive.restore;
