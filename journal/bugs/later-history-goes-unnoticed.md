# later-history-goes-unnoticed

- Status: fixed
- Class: Loss
- Found by: a tester (a model)

## How it showed

If two disks go back and are vouched for, and no metadata had changed since their snapshots, the third node deletes the only copy of the later messages.

It breaks N5 and N14, which X10 leaves standing. Three nodes save 1,000 messages. Node 3 fails, and the others go back to snapshots and are vouched for. A new node 4 takes node 3's replicas.
Node 3 returns on its own intact disk, and logs `this node's replica has been replaced, and is deleted`. The 1,000 are then on no disk, and health says healthy. It showed in 2 runs of 2. It also shows on a5a6928b.
In the control a topic was altered after the snapshots. Node 3 then copies all 1,000 into the cluster.

With no node 4, nothing is set aside or copied either. In three similar runs node 3 stayed `catching up` or never became ready, so the loss of one more node stops the log. In another it ended with 70: `a committed entry is never cut off`.
Once, with `trust-disk` and node 3 only cut off, both other nodes ended with 70 as the cut was mended: `"prevEntry" is null`.

## Cause

Another history is noticed only by comparing directories. Messages change no directory, so node 3's is a prefix of the cluster's, and it passes for a node that is only behind.
A replica that has been replaced is deleted with no look at its entries, or at its lanes' history stamps.

## Fix

A replica that has committed what its log has lost is set aside and copied back, and starts afresh in a new folder. It finds that out in three ways.

| When | Rule | Class |
| --- | --- | --- |
| An append from a current leader differs from an entry that it has committed | Raft rules that out, unless disks have gone back | `CommittedPrefix` |
| Before it is deleted, and before it follows a leader that has committed without it | It sends its lanes' ends and stamps. Any voter may say that it has them. Only a leader that has just committed may say that they are lost | `HistoryCheck`, in format 5 |
| Before it is deleted or refilled, until `cluster upgrade` | It reads the last message of each of its lanes from the leader, and compares their IDs and times. a5a6928b has that request too | `LastMessages` |

The leaders crashed because MicroRaft answers an append below its commit index by acknowledging that index, with no comparison. A follower now acknowledges no more than it was offered (`Outgoing`).

## Limits

By reading, with no script:

- Nothing shows a last entry that the replica never knew to be committed, or a lane whose stamps at that offset retention has dropped.
- [A refill goes ahead](unlisted-leader-refills-a-later-history.md#limits) under a leader of fb4bf858 that gives no verdict.
- If the third replica has the higher term, it may win an election. The other two are then set aside, and the log waits, with every message still on a disk.

## Cost

Two messages of format 5. A replica that returns waits one round trip before it follows. A replaced one keeps its disk space until a voter answers.
In format 4 that must be the leader. It takes a round trip for each lane, and a refill waits for the comparison.

## Test

`LaterHistoryTest`, in both formats; on real processes, [its script](../../testing/repro/suspects/later-history-goes-unnoticed).
