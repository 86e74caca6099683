package dev.braid.protocol.model;

import java.util.List;

/**
 * What a copy of a topic must be told of its named producers, since its messages may not show it.
 *
 * @param principals those whose names the topic has had
 * @param dropped a Bloom filter of the names that its logs have dropped for room; or empty
 */
public record PassedNames(List<String> principals, List<PassedNumber> passed, byte[] dropped) {
  public static final PassedNames NONE = new PassedNames(List.of(), List.of(), new byte[0]);
}
