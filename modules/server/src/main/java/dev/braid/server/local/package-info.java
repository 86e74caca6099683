/** A cluster of real processes on this machine. */
package dev.braid.server.local;
