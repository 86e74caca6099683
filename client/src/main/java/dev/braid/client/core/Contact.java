package dev.braid.client.core;

import dev.braid.protocol.model.Address;
import java.util.List;

/** Where a client first looks for the cluster, and how it proves who it is. */
public record Contact(List<Address> seeds, String token) {
  public Contact {
    if (seeds.isEmpty()) {
      throw new IllegalArgumentException("a client needs the address of at least one node");
    }
  }

  @Override
  public String toString() {
    return seeds.toString();
  }
}
