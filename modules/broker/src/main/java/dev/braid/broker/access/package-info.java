/** Who is at the other end of a connection, and what they may ask for. */
package dev.braid.broker.access;
