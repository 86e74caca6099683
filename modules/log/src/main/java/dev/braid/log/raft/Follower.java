package dev.braid.log.raft;

import dev.braid.log.DiskSpace;
import dev.braid.log.LogMessage;
import dev.braid.log.Standing;

/** What a leader knows of a follower. */
public final class Follower {
  long sentAt;
  long heardAt;
  Standing standing = Standing.UNFIT;
  long unfitAt = Long.MIN_VALUE;
  DiskSpace space = DiskSpace.UNKNOWN;
  boolean loading;
  final CatchUp catchUp = new CatchUp();
  private boolean intact;

  /** Another follower is on its machine, so the two together are one copy. */
  boolean sharesItsMachine;

  /** The last entries that it was due were not sent, because its disk is full. */
  boolean noRoom;

  /** It is a voter, and the log has long been unable to commit. */
  boolean awaited;

  /** The term and flow number of the entries that it has been sent, until it answers. */
  int unansweredTerm;

  long unansweredFlow;

  /** The last {@link LeadQuery}, and the term and flow number of the first request after it. */
  long query;

  int queryTerm;
  long queryFlow;

  void onAppended(LogMessage.Appended appended, long now) {
    heardAt = now;
    standing = appended.standing();
    unfitAt = standing.fit() ? unfitAt : now;
    space = appended.space();
    intact = appended.intact();
    onAnswer(appended.flow());
  }

  /** A connection keeps its order, so an answer to anything later settles them too. */
  void onAnswer(long flow) {
    unansweredTerm = flow >= unansweredFlow ? 0 : unansweredTerm;
  }

  public void setSharesItsMachine(boolean shares) {
    sharesItsMachine = shares;
  }

  public void setAwaited(boolean value) {
    awaited = value;
  }

  public void forgetAnswers() {
    heardAt = 0;
  }

  public long heardAt() {
    return heardAt;
  }

  public boolean hasBeenFitSince(long nanos) {
    return standing.fit() && unfitAt < nanos;
  }

  public boolean isIntact() {
    return intact;
  }

  public DiskSpace space() {
    return space;
  }

  public Standing standing() {
    return standing;
  }
}
