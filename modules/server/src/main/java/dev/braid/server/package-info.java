/** A broker as a process: its settings, its ports, and its start and stop. */
@NullMarked
package dev.braid.server;

import org.jspecify.annotations.NullMarked;
