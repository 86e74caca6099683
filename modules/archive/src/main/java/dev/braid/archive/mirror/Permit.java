package dev.braid.archive.mirror;

import dev.braid.archive.write.Fingerprint;
import dev.braid.protocol.model.SlicePages;
import dev.braid.protocol.model.StandbyWrite;
import java.security.SecureRandom;
import java.util.List;
import java.util.stream.Stream;

/**
 * A watermark that a copier writes before it asks the source about a lane's first batch, and which
 * that batch then needs. A standby drops every permit before it forgets a lane, so no batch that
 * comes later passes for a new lane's. See journal/bugs/frozen-copier-repeats.md.
 *
 * @param lane one that no topic has. It is kept among the fingerprints, which older copiers ignore
 */
record Permit(long lane) {
  private static final long LOWEST = 1L << 61;
  private static final SecureRandom RANDOM = new SecureRandom();

  static Permit fresh() {
    return new Permit(LOWEST + RANDOM.nextLong(LOWEST));
  }

  static Stream<Permit> allIn(Survey standby) {
    return standby.fingerprints().lanes().stream().filter(it -> it >= LOWEST).map(Permit::new);
  }

  long row() {
    return Fingerprint.ROW + lane;
  }

  /** What a writer copies in order to store it. Most batches need none. */
  List<SlicePages> issueFor(List<SlicePages> batch) {
    return batch.stream()
        .filter(it -> it.from() == 0)
        .map(it -> new SlicePages(0, row(), it.range(), 0, 1, List.of()))
        .toList();
  }

  /** A call stops at its first gap. */
  List<StandbyWrite.Copy> guard(List<StandbyWrite.Copy> call) {
    var checks =
        call.stream()
            .filter(it -> it.from() == 0 && it.source() < Fingerprint.ROW)
            .map(
                it ->
                    new StandbyWrite.Copy(
                        it.lane(), row(), it.range(), 1, 2, List.of(), List.of()));
    return Stream.concat(checks, call.stream()).toList();
  }
}
