/** Records to bytes and back, for the wire and the disk alike. */
package dev.braid.protocol.codec;
