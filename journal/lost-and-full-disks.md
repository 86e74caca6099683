# Lost and full disks

**Decision.** A replica that knows it has lost data does not count the testimony of another that has.
The leader keeps its followers' disk reserves: it leaves one full follower behind, and refuses messages when no quorum has room.
A replica that is behind frees its disk from a peer's checkpoint, without applying the entries in between.

## Two empty replicas

The restart rule (wait for both peers) is safe if one disk forgets. Two nodes that start before their volumes are mounted both forget, each
took the other's empty answer as an answer, and the log reopened from the third: 217 of 1,999 acknowledged messages were lost (`UnmountedDisksTest`).

| Option | Why not |
| --- | --- |
| An empty replica does not testify | One wiped node then blocks two intact ones after a power cut |
| Trust the third if it is the leader | It may be a deposed leader, cut off while the other two went on |
| **Its testimony counts, except for a replica that has lost data too** | Chosen. Spin finds the loss without it (`BROKEN_TWO_EMPTY_DISKS_AGREE`) |

The price: if two disks are really gone, the log stays stopped even when the third has everything. Before, it reopened, rightly or not.

Three details follow from the rule.
- Founders are empty too. A founder has lost nothing while every peer is still in term 0. At first a log could hold its first election without its third founder,
  which then counted as lost, and one wipe stopped the log (seed 759). The first election now waits until all three have the log.
- A replica reported itself a follower before its loss marker was deleted. An operator who then replaced the next disk could be left with two marked replicas. It now reports after the delete is durable.
- The election floor falls when a peer testifies again to less. For an intact replica that is needed, or an uncommitted entry on a wiped leader would block it. For a wiped one it was a second way to lose entries.

**A surprise.** With a second disk allowed to be emptied, Spin found an older flaw. A candidate is wiped, its request is granted, the voter is wiped in turn, and the candidate stands again in the
same term on the same log: the old vote elects it, and nobody remembers that vote. A vote used to name the candidate's log. It now echoes a nonce that the candidate draws at each start (19 million states hold).

## Full disks

Only a leader looked at its free space, so followers ran to zero. A log with two such disks cannot commit the delete that would free them.
These options were reasoned about, and only the last was built.

| Option | Why not |
| --- | --- |
| Refuse messages when any replica is full | One disk stops every log that it is in, though the loss of that whole node would stop none |
| A follower refuses entries below a second, lower threshold | If both followers refuse an entry that is already in the log, nothing commits again. Only the leader knows whether a follower is needed |
| **The leader withholds entries from a full follower while a quorum has room, and otherwise refuses messages** | Chosen |

A follower that was left behind cannot apply the trims that would free it. So the leader points it at the latest checkpoint, and a refill begins by deleting the segments
that this checkpoint no longer lists, which is a committed fact. That also ends the need for twice the space in a refill.
Once trims [closed no segment](compaction.md), there might be no later checkpoint (seed 3413), so a full replica also asks a peer for its list of segments each second.
A refill starts only if all of it fits: half a replica is of no use, and would fill the node for its other logs.

**Limit.** If one follower is full and far behind, and the other fails, the log stops until either recovers.

## A failed fsync

Linux marks pages clean when their write-back fails, and reports the error once. The restarted process read them back, and its own fsync succeeded. With the simulated disk doing
the same, a lone replica lost acknowledged entries at the next power cut. Recovery now drops each file from the page cache after syncing it. We did not try this on a failing device.

## The exact rules

Messages never take the last 256 MiB (`disk-reserve-bytes`), so groups can still commit progress, and topics can be deleted. [An archive](../docs/history.md#in-the-cluster) commits through a small topic, which may take a sixteenth of it.
On Linux a node holds that reserve as a file with no name, which `df` counts and `du` does not. It gives the file up when the disk is nearly full, or a disk quota refuses a write.

| what is full | what happens |
| --- | --- |
| one of a log's three disks | That replica falls behind, and the log runs on the other two. After 30 s it moves to a node with room, so adding nodes relieves a full cluster |
| two of them | The log refuses writes, and goes on delivering |
| one, while another replica is down | The full one catches up within its reserve, and fetches older segments once it has room |
| the disk of a new replica | Nothing is copied unless all of it fits. After 30 s the replica is placed elsewhere |

Even with no quota, one topic cannot fill a disk that others share. The topics of one owner count together.

| a topic that | has its writes refused when it is |
| --- | --- |
| a group holds past its retention | four times the size of the free space |
| is not the cluster's only one | eight times that size, and has then grown by an eighth of the free space |

For a topic of over one segment, nine segments (576 MiB) do not count as free. They let a topic that retention trims grow back.

At a principal's quota of stored bytes, each node takes 1 MiB more of archives' receipts.
