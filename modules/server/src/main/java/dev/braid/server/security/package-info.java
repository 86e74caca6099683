/** A node's credentials and rules as files, and an authority that makes them for development. */
@NullMarked
package dev.braid.server.security;

import org.jspecify.annotations.NullMarked;
