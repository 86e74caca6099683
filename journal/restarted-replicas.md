# One rule for every disk that comes back

**Problem.** The design has two rules: a restarted replica waits to hear from both others; and a disk found empty, old or
damaged becomes a new replica with a new identity.

**What we saw.** A disk cannot tell that it is old, so the first rule must already be safe for any rollback. An empty disk is
the longest rollback, and cutting the log at damage is another. So the second rule adds no safety. It does add a dependence on
the controller, three membership changes, and a spell with two voters, for every wipe.

**Decision.** A replica keeps its identity. It adopts the highest term that it hears, counts itself as having voted in that
term, and helps elect no log behind the highest last entry that it hears. Votes are therefore not stored at all. New
identities are used only when a log moves to another node. The Spin model of restarts checks the rule.

**Three things that were easy to get wrong.**
- A witness must report its last entry *written*, and send the answer once that is *synced*. Reporting the synced entry loses
  a write that the old incarnation acknowledged before the leader's own sync (Spin finds this). Answering before the sync can
  leave the asker waiting for an entry that a power cut then takes.
- An old disk has an old membership too. Answers carry memberships, and the asker follows the newest. A learner
  may already have been promoted, so it must answer too ([membership.md](membership.md)).
- A new learner must not wait for the dead node that it replaces. It need not, if a majority still has it as a learner.

**The price** is the design's: a replica that restarts while a second is down waits for it, unless an operator vouches. Nobody
can vouch for a disk that was found empty or damaged.
