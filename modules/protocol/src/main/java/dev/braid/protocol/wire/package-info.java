/** The wire protocol between clients and nodes, described in docs/protocol.md. */
@NullMarked
package dev.braid.protocol.wire;

import org.jspecify.annotations.NullMarked;
