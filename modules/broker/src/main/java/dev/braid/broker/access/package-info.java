/** Who is at the other end of a connection, and what they may ask for. */
@NullMarked
package dev.braid.broker.access;

import org.jspecify.annotations.NullMarked;
