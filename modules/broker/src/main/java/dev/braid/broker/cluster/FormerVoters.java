package dev.braid.broker.cluster;

import dev.braid.protocol.codec.Codec;
import dev.braid.protocol.model.Address;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** The last few addresses that the controller's voters have left, newest first. */
public record FormerVoters(List<Left> all) {
  public static final Codec<FormerVoters> CODEC = Codec.of(FormerVoters.class);
  public static final FormerVoters NONE = new FormerVoters(List.of());
  private static final int MOST = 12;

  /** No voter was at that address by this version of the metadata. */
  public record Left(Address address, long version) {}

  public FormerVoters with(List<Left> more) {
    Set<Address> seen = new HashSet<>();
    return new FormerVoters(
        Stream.concat(all.stream(), more.stream())
            .sorted(
                Comparator.comparingLong(Left::version)
                    .reversed()
                    .thenComparing(it -> it.address.toString()))
            .filter(it -> seen.add(it.address))
            .limit(MOST)
            .toList());
  }
}
