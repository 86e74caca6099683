package dev.braid.log.raft;

import dev.braid.log.DiskSpace;
import dev.braid.log.LeaderFitness;
import dev.braid.log.LogMessage;

/** What a leader knows of a follower. */
public final class Follower {
  long sentAt;
  long heardAt;
  LeaderFitness fitness = LeaderFitness.UNFIT;
  long unfitAt = Long.MIN_VALUE;
  DiskSpace space = DiskSpace.UNKNOWN;
  boolean loading;
  private boolean intact;

  /** Whether the last entries were withheld because the follower's disk is full. */
  boolean noRoom;

  /** The term and flow-control sequence number of the entries in flight to the follower. */
  int unansweredTerm;

  long unansweredFlow;

  void onAppended(LogMessage.Appended appended, long now) {
    heardAt = now;
    fitness = appended.fitness();
    unfitAt = fitness.fit() ? unfitAt : now;
    space = appended.space();
    intact = appended.intact();
    onAnswer(appended.flow());
  }

  /** A connection is ordered, so a reply to a later request also clears the entries in flight. */
  void onAnswer(long flow) {
    unansweredTerm = flow >= unansweredFlow ? 0 : unansweredTerm;
  }

  public long heardAt() {
    return heardAt;
  }

  public boolean hasBeenFitSince(long nanos) {
    return fitness.fit() && unfitAt < nanos;
  }

  public boolean isIntact() {
    return intact;
  }

  public DiskSpace space() {
    return space;
  }

  public LeaderFitness fitness() {
    return fitness;
  }
}
