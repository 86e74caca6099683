/** The disk's port, on real files and threads. */
@NullMarked
package dev.braid.server.disk;

import org.jspecify.annotations.NullMarked;
