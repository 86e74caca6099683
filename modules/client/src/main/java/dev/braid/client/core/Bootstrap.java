package dev.braid.client.core;

import dev.braid.api.Address;
import dev.braid.protocol.wire.Request;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * Where a client first looks for the cluster, and how it proves who it is.
 *
 * @param token the latest token that names its principal; empty if a certificate does, or nothing
 *     need
 * @param proof shows that it owns its producer's or worker's ID; empty if it need not
 */
public record Bootstrap(List<Address> seeds, Supplier<String> token, Optional<Request> proof) {
  public Bootstrap {
    if (seeds.isEmpty()) {
      throw new IllegalArgumentException("a client needs the address of at least one node");
    }
  }

  public Bootstrap(List<Address> seeds, String token) {
    this(seeds, () -> token, Optional.empty());
  }

  public Bootstrap(List<Address> seeds, Supplier<String> token) {
    this(seeds, token, Optional.empty());
  }

  public Bootstrap withProof(Request value) {
    return new Bootstrap(seeds, token, Optional.of(value));
  }

  @Override
  public String toString() {
    return seeds.toString();
  }
}
