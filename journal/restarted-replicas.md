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

## Words in the code

[The manual](../docs/recovery.md#words) has those that an operator needs.

| word | meaning |
| --- | --- |
| restart check | What a restarted replica does before it votes or serves. Health shows it as `waiting` |
| witness, testimony | The other replicas are its witnesses. Each one's testimony is its Raft term and its last entry |
| incarnation | The number of a node's disk. The controller admits one for each node, each higher than the last |
| replica epoch | A number that a replica raises each time it joins its log, and that its witnesses record |
| fence | To ignore all that a disk sends, because another has taken its place, or it is of another cluster |
| pledge, bond | A pledge is a testimony that a replica leaves with the controller while a peer is down. Its bond is its saved promise not to work with that peer until the controller releases it |
| stranger | A node that is not admitted, and whose metadata has a history that this node lacks. It is ignored until the controller decides which is right |
| set aside | A node sets a replica's folder aside if it has the other history. It keeps the folder, and starts that replica afresh |

Some damage looks like a power cut: a log that is cut short, or a hole in its last entries. That is safe while both witnesses answer. A vouch for such a disk can lose what was cut off, or for a hole, at most the disk's last acknowledged entry.
