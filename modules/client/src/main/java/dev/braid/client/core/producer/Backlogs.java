package dev.braid.client.core.producer;

/** A producer's backlogs that have sends. None is lost to an error that leaves it in no outbox. */
public final class Backlogs {
  final IntrusiveList<Backlog> all = new IntrusiveList<>();

  /** Null if sends stay whole. */
  Packer packer;

  public void packWith(Packer owner) {
    packer = owner;
  }

  /** Gives every packed send back to its owner, and forgets it. */
  public void abandon() {
    for (Backlog backlog = all.first(); backlog != null; backlog = all.first()) {
      backlog.remove();
    }
  }
}
