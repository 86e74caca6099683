/** The entry point of the {@code braid} command. */
@NullMarked
package dev.braid.cli;

import org.jspecify.annotations.NullMarked;
