package dev.braid.protocol.model;

import java.util.List;

/**
 * What a copy of a topic must be told of its named producers, since its messages may not show it.
 *
 * @param principals those whose names the topic has had
 * @param sharers those of them that have had a name in common with another
 * @param apart pairs of such names that are known to be different producers: their IDs' exclusive
 *     or
 * @param dropped a Bloom filter of the names that its logs have dropped for room; or empty
 */
public record PassedNames(
    List<String> principals,
    List<String> sharers,
    List<Long> apart,
    List<PassedNumber> passed,
    byte[] dropped) {
  public static final PassedNames NONE = of(List.of());

  public static PassedNames of(List<PassedNumber> passed) {
    return new PassedNames(List.of(), List.of(), List.of(), passed, new byte[0]);
  }

  public PassedNames withoutNumbers() {
    return new PassedNames(principals, sharers, apart, List.of(), dropped);
  }
}
