/** A cluster of real processes on this machine. */
@NullMarked
package dev.braid.server.local;

import org.jspecify.annotations.NullMarked;
