package dev.braid.log.replica;

import dev.braid.protocol.model.ReplicaId;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.random.RandomGenerator;

/**
 * Pieces a chunk together from its copies: each byte is the one that two of them have. Where none
 * agree it guesses, so only the whole file's checksum says whether the result is right.
 */
final class ChunkVote {
  private final int replicas;
  private final RandomGenerator random;
  private final Map<ReplicaId, byte[]> answers = new TreeMap<>();

  ChunkVote(int replicas, RandomGenerator random) {
    this.replicas = replicas;
    this.random = random;
  }

  /** Gives the chunk once all have answered, and begins anew. One that is unreadable is empty. */
  Optional<byte[]> add(ReplicaId from, byte[] copy) {
    answers.put(from, copy);
    if (answers.size() < replicas) {
      return Optional.empty();
    }
    int length = answers.values().stream().mapToInt(it -> it.length).max().orElseThrow();
    byte[][] copies =
        answers.values().stream().filter(it -> it.length == length).toArray(byte[][]::new);
    answers.clear();
    byte[] chunk = copies[random.nextInt(copies.length)].clone();
    for (int one = 0; one < copies.length; one++) {
      for (int other = 0; other < one; other++) {
        takeAgreed(copies[one], copies[other], chunk);
      }
    }
    return Optional.of(chunk);
  }

  private static void takeAgreed(byte[] one, byte[] other, byte[] into) {
    for (int at = 0; at < into.length; at++) {
      if (one[at] == other[at]) {
        into[at] = one[at];
      }
    }
  }
}
