/**
 * The interfaces injected into state machines: an event loop, a clock, a network and a disk, real
 * or simulated.
 */
@NullMarked
package dev.braid.protocol.port;

import org.jspecify.annotations.NullMarked;
