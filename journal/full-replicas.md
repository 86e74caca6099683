# A full replica that its log needs

**Decision.** If a log cannot commit without a replica that has no room to catch up, that replica rejoins without the segments that it never had, and fetches them later.
A follower checks each entry against its own node's `DiskBudget`, which is charged before every large write.
Catching up may take five eighths of the reserve, copies that replace larger files a quarter of what is free, and nothing else any.

## The problem

Two fault tests had failed, and had been eased. Both are restored.

- With one replica lost and another full and far behind, a log could not commit the delete that would free the second (16 of 6,000 seeds). The simulated operator had been made to enlarge the disks.
- Each log's leader let a full follower spend an eighth of its free space, again and again, and sent a nearly full one a megabyte at a time. Refills, repairs and rewrites each had a share of their own.
  Nothing added these up. The check had been raised from 1.5 MiB of the reserve to 4.

## Rejoining

These were compared on paper. Only the last was built.

| Option | Why not |
| --- | --- |
| Drop a deleted topic on the controller's word, with no commit in the log | It does nothing for retention, which only the log can decide |
| Replace the lost replica first | That is a commit too |
| Refuse messages as soon as one follower is full | One disk would stop every log that it is in |
| **Install the leader's checkpoint, and defer old segments** | Chosen. A missing segment is a state that replicas already have, and the scrubber already repairs |

**Why no copy is lost.** A replica defers only segments of which it never held an entry. Those were committed on the other two, and neither of those can defer them.
It does fetch the segment that it was writing, since it may have acknowledged part of that. A replica that has lost data never defers, and nor does a learner, so a replacement always makes a full copy.
Until it has every file, the replica reports that it is catching up, hands over the lead (even [to a full replica](review-restarts.md)), and is not promoted.

The leader says that it needs a follower when an entry has waited 1 s for its commit. That covers a lost node, a cut link and a slow disk alike.

## The budget

Only the follower's node can bound the total: its leaders are on several nodes, and their figures are old. So a follower drops the entries that it has no room for, which to Raft is a shorter append.
The leader still withholds them, to save the traffic. It never refuses an uncommitted entry that the log needs, if that is under a sixty-fourth of the reserve, as every entry is by default.

**A wrong guess.** At first it took an uncommitted entry of any size, and 3 of 12,000 seeds failed the restored check: their entries were up to half of the simulator's reserve.
They also showed that a leader admitted messages without counting those that it had queued, and that a follower spent the reserve on entries where a refill would have cost less.

A rejoin writes at most the rest of one segment and the leader's open one. Three replicas on a node need 384 MiB, which is five eighths of the new default reserve, 640 MiB.
`FileDisk` measured free space once a second, in which a busy node writes 100 MB. It now subtracts its own writes at once.

**Limit.** If a node's reserve is too small for all its logs, they rejoin in turn, as each frees space. If those that have rejoined free none, the rest wait for an operator.
