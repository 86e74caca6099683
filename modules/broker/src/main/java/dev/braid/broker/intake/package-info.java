/** Appends, from their arrival at a log's leader to their answer. */
@NullMarked
package dev.braid.broker.intake;

import org.jspecify.annotations.NullMarked;
