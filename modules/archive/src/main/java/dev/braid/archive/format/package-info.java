/** An archive's objects and their names. Start at {@link dev.braid.archive.format.Manifest}. */
package dev.braid.archive.format;
