/** Serialization of records, for both the wire and the disk. */
@NullMarked
package dev.braid.protocol.codec;

import org.jspecify.annotations.NullMarked;
