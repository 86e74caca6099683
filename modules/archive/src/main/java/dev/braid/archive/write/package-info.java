/** Keeps an archive up to date. Start at {@link dev.braid.archive.write.Archiver}. */
package dev.braid.archive.write;
