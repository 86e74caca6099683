package dev.braid.protocol.port;

import java.util.Random;

/** A state machine's only access to its machine. Netty and the simulator each provide one. */
public record Host(Loop loop, Network network, Random random, MemoryBudget memory) {
  public Host(Loop loop, Network network, Random random) {
    this(loop, network, random, new MemoryBudget(MemoryBudget.DEFAULT_BYTES));
  }
}
