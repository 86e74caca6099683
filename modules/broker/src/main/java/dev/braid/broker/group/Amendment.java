package dev.braid.broker.group;

import dev.braid.broker.lane.Command;
import java.util.function.Function;

/** Turns the reslice that ends a sender into a command that does more, and hears of its commit. */
record Amendment(Function<Command.Reslice, Command> command, Runnable committed) {}
