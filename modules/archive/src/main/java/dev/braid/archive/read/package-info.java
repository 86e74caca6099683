/** Finds messages in an archive, with no cluster. */
package dev.braid.archive.read;
