package dev.braid.log;

import dev.braid.protocol.codec.Hot;
import dev.braid.protocol.codec.Tag;
import java.util.List;

/** The messages between the replicas of one log. Any message may be lost. */
public sealed interface LogMessage {
  /** Raft's own messages. */
  sealed interface OfRaft extends LogMessage {}

  /** A request for part of a replica's closed segments. */
  sealed interface Fetch extends LogMessage {}

  /** The answer to a {@link Fetch}. */
  sealed interface Fetched extends LogMessage {}

  /**
   * Raft's AppendEntries. The entries are sent as the frames that every replica stores.
   *
   * @param gap the leader no longer has the entries up to {@code previous}: a follower that lacks
   *     them must fetch a snapshot
   * @param useReserve the follower may write into its disk's reserve, as the log needs it to commit
   */
  @Tag(1)
  @Hot
  record Append(
      int term,
      EntryId previous,
      long commitIndex,
      long flow,
      boolean gap,
      boolean useReserve,
      List<byte[]> frames)
      implements OfRaft {}

  /**
   * AppendEntries succeeded, and the entries up to {@code lastIndex} are fsynced.
   *
   * @param intact the sender's disk has no loss marker, and lacks no segment files
   */
  @Tag(2)
  @Hot
  record Appended(
      int term, long lastIndex, long flow, LeaderFitness fitness, DiskSpace space, boolean intact)
      implements OfRaft {}

  /**
   * AppendEntries failed the consistency check. The reply says where the follower's log ends, so
   * that the leader need not search.
   */
  @Tag(3)
  record Mismatched(int term, long flow, EntryId last, long commitIndex) implements OfRaft {}

  /**
   * Asks for a vote; or with {@code preVote}, whether there would be one.
   *
   * @param nonce new each time that the candidate starts
   */
  @Tag(4)
  record RequestVote(boolean preVote, int term, EntryId last, boolean sticky, long nonce)
      implements OfRaft {}

  /**
   * Echoes the request's nonce: the candidate may since have lost its disk, and started another
   * election.
   */
  @Tag(5)
  record Vote(boolean preVote, int term, boolean granted, long nonce) implements OfRaft {}

  @Tag(6)
  record TakeOver(int term, EntryId last) implements OfRaft {}

  /**
   * The follower is alive, but its reply awaits an fsync or a snapshot. Nothing is acknowledged.
   */
  @Tag(7)
  record Syncing(int term) implements OfRaft {}

  /**
   * Asks for a {@link LogStatus}. The sender has restarted, and does not yet trust its disk.
   *
   * @param epoch the {@linkplain DiskEpochs disk epoch} that the sender claims, for the receiver to
   *     record; or 0
   */
  @Tag(10)
  record Inquire(long nonce, int epoch) implements LogMessage {}

  /**
   * What a replica has on disk.
   *
   * @param members the committed membership, then any later one in the log; empty if the replica
   *     has no log
   * @param lost its disk was found empty or damaged, and has not caught up
   */
  @Tag(11)
  record LogStatus(
      long nonce, int term, EntryId last, List<Members> members, boolean lost, DiskEpochs epochs)
      implements LogMessage {
    public static LogStatus ofEmpty(long nonce, int term) {
      return new LogStatus(nonce, term, EntryId.START, List.of(), true, DiskEpochs.NONE);
    }

    /**
     * A deleted replica's status names the remaining voters, which a requester with an old disk may
     * not know.
     */
    public static LogStatus ofDeleted(long nonce, Members reported) {
      return new LogStatus(nonce, 0, EntryId.START, List.of(reported), true, DiskEpochs.NONE);
    }
  }

  /**
   * Asks for a restart ticket before a clean stop. The nonce is that of the sender's last restart
   * check.
   */
  @Tag(12)
  record RequestTicket(long nonce) implements LogMessage {}

  /** Issues a restart ticket; or in answer to an {@link Inquire}, confirms it. */
  @Tag(13)
  record Ticket(long nonce, long id) implements LogMessage {}

  /**
   * Asks for a chunk of the checkpoint. Offset 0 selects the latest checkpoint, and later offsets
   * continue that same one.
   */
  @Tag(20)
  record FetchCheckpoint(int at) implements Fetch {}

  @Tag(21)
  record CheckpointChunk(int at, boolean last, byte[] bytes) implements Fetched {}

  /** Asks which segments the receiver has for the numbers from {@code from} up to {@code end}. */
  @Tag(24)
  record ListSegments(int from, int end) implements Fetch {}

  /**
   * Sent only by a replica that has closed the whole range, so an unlisted segment has been
   * deleted.
   */
  @Tag(25)
  record Segments(int from, int end, List<Segment> segments) implements Fetched {}

  @Tag(22)
  record FetchChunk(int segment, String file, long at) implements Fetch {}

  /** A chunk of a file. The bytes are empty if the sender does not have the file. */
  @Tag(23)
  record Chunk(String file, long at, byte[] bytes) implements Fetched {}
}
