/** Reads the messages in a stopped node's data directory, and changes nothing in it. */
@NullMarked
package dev.braid.server.export;

import org.jspecify.annotations.NullMarked;
