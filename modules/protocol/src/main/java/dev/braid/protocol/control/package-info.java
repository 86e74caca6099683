/** The control algorithms that brokers and clients share. */
@NullMarked
package dev.braid.protocol.control;

import org.jspecify.annotations.NullMarked;
