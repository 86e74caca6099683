/** One class for each subcommand, on picocli. */
@NullMarked
package dev.braid.cli.command;

import org.jspecify.annotations.NullMarked;
