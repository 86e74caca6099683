/** A node's credentials and rules as files, and an authority that makes them for development. */
package dev.braid.server.security;
