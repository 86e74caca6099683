package dev.braid.server;

import dev.braid.protocol.port.Connection;
import dev.braid.protocol.port.Disk;
import dev.braid.protocol.port.Loop;
import dev.braid.protocol.port.Network;

/** Lets a program that embeds a node stand between the broker and its ports. */
public interface Decorators {
  Decorators NONE = new Decorators() {};

  /** Each of the broker's loops, with its clock. */
  default Loop loop(Loop real) {
    return real;
  }

  /** As one of those loops has it. */
  default Disk disk(Disk real, Loop loop) {
    return real;
  }

  /** The connections that the node dials. */
  default Network network(Network real, Loop loop) {
    return real;
  }

  /** The connections that the node accepts. */
  default Connection.Listener listener(Connection.Listener broker, Loop loop) {
    return broker;
  }
}
