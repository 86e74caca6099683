# copy-beside-a-dead-node

- Status: fixed
- Class: Loss
- Found by: a tester's attack on [the pledge](../pledges.md), which brought it

## How it showed

C is dead for good. A is started by mistake on a snapshot, and then again on its own disk, and the snapshot is deleted. The log stays stopped, and no vouch helps. Before the pledge, the snapshot only waited.

It was first classed as a stop. But on six real nodes 319 of 600 acknowledged messages stayed unreadable, though two intact replicas and the whole controller survived.

## Cause

The snapshot joins on the pledge, and takes a new epoch. A's own disk then counts as having lost data, as any disk does whose place was taken. Such a disk uses no pledge, so it waits for C.

## Fix

1. **A disk that has lost data may use a pledge.** The pledge covers all that A and C committed together, and an intact B has the rest. So the rule that barred such a disk is gone. The pledge must be of the latest epoch that anyone has recorded, and B must have that very epoch.
2. **A replica that uses its own pledge inherits it.** It saves the bond together with its new epoch, and the controller passes the pledge to that epoch. It shows B the epoch only after that.
3. **No pledge is used while the controller does not answer.**

| Tried | Result |
| --- | --- |
| 1 alone, as first proposed | By reading, it leaves a gap. The snapshot had its pledge released, and pledged anew once it had caught up. If it was stopped in between, or lacked an entry that B lacked too, no pledge was of the latest epoch, and the loss was the same |
| 1 and 2 | `PledgeTest.aReplacedBThatRunsOnClearsNoOldCopy` stopped a log. A replaced node that ran on, out of the controller's reach, took an epoch on a pledge. It could not join, and yet superseded its heir |
| All three | Every case of `PledgeTest` passes, with the snapshot stopped after 5 ms to 3 s |

A copy that is released because C is back, or that has voters changed, is a replica like any other. To delete it and lose C is to lose two disks.

## Cost

One more field in the file `epochs`. An empty disk now takes its node's place beside an outage, as it does at any other time, so [superseded-by-an-old-disk](superseded-by-an-old-disk.md) can happen then too. In return, a log outlives a disk that is lost while a pledge stands.

## Test

`CopyBesideADeadNodeIT`, on real processes. `PledgeTest.aStartOnACopyCanBeUndone` and the three tests after it. [The model](../pledges.md#the-model), with `BROKEN_HEIR_IS_NOT_BOUND` and `BROKEN_SUPERSEDED_DISK_USES_ITS_OLD_PLEDGE`.
