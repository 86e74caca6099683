package dev.braid.archive.format;

/** Which topic of which cluster an archive is of. Its own ID is random. */
public record Identity(int id, long clusterId, int topic) {
  static final Packed<Identity> PACKED = new Packed<>(Identity.class);
}
