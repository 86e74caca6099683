package dev.braid.broker.intake;

import dev.braid.broker.cluster.Client;
import dev.braid.broker.lane.Verdict;
import dev.braid.broker.lead.Proposals;
import dev.braid.broker.lead.Trace;
import dev.braid.protocol.codec.ByteReader;
import dev.braid.protocol.wire.AppendsReader;
import dev.braid.protocol.wire.Refusal;

/** An append, with any that have joined it, and whom to answer. */
final class Arrival extends Proposals.Pending {
  private final Answers answers;
  final Client client;
  final long arrivedAt;
  long queuedAt;
  boolean metered;
  boolean excused;
  boolean deferred;
  boolean isOfSpareName;

  /** Whether another record may take its number first. It then vouches for no copy of itself. */
  boolean mayConflict;

  /** Null unless it has joined the log's queue. */
  LaneQueue<Arrival> queue;

  /** Null unless it has claimed a row. */
  RowRoom.Owner claimant;

  Trace trace;

  Arrival(Answers answers, Client client, AppendsReader in, long now) {
    super(in);
    this.answers = answers;
    this.client = client;
    this.arrivedAt = now;
    this.queuedAt = now;
  }

  private Arrival(Arrival before, byte[] joined, ByteReader in) {
    super(before, joined, in);
    this.answers = before.answers;
    this.client = before.client;
    this.arrivedAt = before.arrivedAt;
    this.queuedAt = before.queuedAt;
    this.deferred = before.deferred;
    this.queue = before.queue;
  }

  @Override
  protected Arrival readNext(byte[] joined, ByteReader in) {
    return new Arrival(this, joined, in);
  }

  int heldBytes() {
    return length + 128;
  }

  @Override
  protected void onVerdict(Verdict verdict) {
    answers.onVerdict(this, verdict);
  }

  @Override
  protected void onLost(boolean mayBeWritten) {
    answers.onLost(this, mayBeWritten);
  }

  void refuseStamp() {
    answers.refuseStamp(this);
  }

  void refuseUnopened() {
    refuse(new Refusal.Busy("lane " + lane + " is waiting for another log's seal"));
  }

  void pushBack(String reason) {
    answers.pushBack(this, reason);
  }

  void refuse(Refusal refusal) {
    answers.refuse(this, refusal);
  }
}
