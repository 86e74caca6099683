/** The limits and invariant checks that clients and nodes share. */
@NullMarked
package dev.braid.protocol;

import org.jspecify.annotations.NullMarked;
