# superseded-by-an-old-disk

- Status: fixed
- Class: Loss
- Found by: a tester's reading

## How it showed

A replaced disk X is admitted again, since its replacement Y was silent for 2 s. Before X has caught up, a second replica L is lost for good. If the third, T, was in sync, the log went on. If it was behind, the log stayed stopped even when Y was back, though Y had every message.

## Cause

X took its [epoch](readmitted-disk.md) at once, and from then on might acknowledge entries. So Y counted as having lost data, as the guarantees say of any disk whose place is taken. With L that made two, and [no command revives such a log](../holes.md#no-command-revives-a-log-from-one-copy).

## Fix

A disk that finds itself superseded takes no epoch until two of the three replicas have the last entry of which it was first told (`RestartCheck.needsSuccessor`). Y then holds the second copy of nothing.
If L is lost before that, Y is still intact, and the log goes on once Y is back and vouched for. If T is in sync, X joins at once, as before.

| Option | Why not |
| --- | --- |
| Let a vouch waive the absent witness for a superseded disk | Tried. `nobodyMayVouchForASupersededDisk` elected a leader that lacked acknowledged entries |
| X copies the log before it takes an epoch | A replica that has not joined can copy only closed segments. To close one, L must commit with T, and by then T has all that Y had. So waiting for T does the same, with no copy. It also keeps the case with T in sync, which would stop if L were lost during a copy |
| X pledges never to work with L | [The Spin model](../trials/old-disks-pledge.patch) held, but it needs a stored format and a release, and does nothing if X fails with L |
| Stop waiting after some time | L may be lost after that, and X would then supersede Y as before |

This page once argued that no rule for how X joins mends both cases. It had considered only rules about what X holds or has acknowledged, and not one about T.

## Limits

An empty disk does not wait, since a wiped disk has no other to come back. So if a volume is left unmounted while T is behind, and L is lost before the empty disk has caught up, that volume counts as lost too.
The same holds if L is lost after X has joined, with entries that no other replica has yet. Both need two changed disks. The log then says `lost data too` or names the node that it waits for, and [an export](../../docs/recovery.md#when-a-log-cannot-reopen) gives every message.

## Cost

While T cannot catch up, as behind a cut link to L, X waits too, and the log commits nothing. Before, X would have caught up in its place. Emptying X's folder ends that wait. Under load, X joins about 100 ms later.

## Test

`EpochsTest.aLogOutlivesALossWhileAnOldDiskCatchesUp` and `theOldDiskJoinsOnceTheThirdHasCaughtUp`.
