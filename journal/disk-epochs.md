# Disk epochs

**Decision.** A replica that has lost its data claims a new epoch before it takes part, and its witnesses record that durably.
Its own disk records the epoch only once it has caught up.
So a disk whose epoch is below its peers' record has been superseded, and counts as having lost data.

## The problem

Node A's disk is replaced, and the new disk acknowledges messages with B. The new disk falls silent, so the controller admits the old one again; and B is wiped.
The old disk answered B's restart check as an intact one, and the log reopened without 20 of 20 acknowledged messages, though the new disk still had them (`StaleWitnessTest`).

| Option | Why not |
| --- | --- |
| A fenced disk counts as damaged | A volume that was merely not mounted is fenced too. Two of those would stop their logs for good |
| A fenced disk trusts another fenced one, but not an empty one | Two replacements that both took part, and whose old disks both return, still lose messages |
| The controller records that a node's new disk has taken part | It may have done so in one log and not another. And the controller's own log needs the same rule |
| **Each log's witnesses record it** | Chosen. It needs no controller, and also catches a backup from before a wipe |

The claim is a second round of the restart check, and is kept in the file that holds the term. It costs a new or wiped replica one round trip and one fsync, and an intact one nothing.

## The model

[rejoin.pml](../testing/spin-models/rejoin.pml) lets two replicas swap between two disks each. It also checks the restart rule through a replacement, with a learner and a deleted replica, which `restart.pml` lacks.
It holds in 19 million states. Spin finds a loss or two leaders if a superseded disk passes for intact, if one witness's record is enough, or if a learner is no witness.

**A wrong guess.** The first model held, and so did one of its broken variants. The leader that it began with was the replica whose disk was swapped, so the one election that it allowed was spent before any loss could show.
