# superseded-by-an-old-disk

- Status: open
- Class: Loss
- Found by: a tester's reading

## How it showed

A replaced disk X is admitted again, since its replacement Y was silent for 2 s. Before X has caught up, a second replica is lost for good. If the third was in sync, the log goes on. If it was behind, the log stays stopped even when Y is back, though Y has every message.

## Cause

X takes its [epoch](readmitted-disk.md) when it joins, and from then on may acknowledge entries. So Y counts as having lost data, as the guarantees say of any disk whose place is taken. With the lost replica that makes two, and [no command revives such a log](../holes.md#no-command-revives-a-log-from-one-copy).

## Fix

A trial let a vouch waive the absent witness for a superseded disk. The marked case then passed, but `nobodyMayVouchForASupersededDisk` elected a leader that lacked acknowledged entries. It was dropped.

By this argument, no rule for how X joins mends both cases of the test. Call the lost replica L, and the third T.

Y may count as intact only if X has acknowledged nothing, and with L gone only T can say so. So X would have to tell T before it first acknowledges to L; and, since either may be the one that is lost, tell L before it first acknowledges to T.
To copy the log before taking an epoch is one such rule. But then X can acknowledge nothing once either is gone, and the case that works today, with T in sync, stops; for good, if X is a restored backup and there is no Y.
That is the likelier case, so the rule is left as it is. [A pledge](../pledges.md) does not help, since L was lost before there was one.

A second model found a gap in that argument: X can also say what it has acknowledged, if it outlives L, as it does in the test. X could bind itself never to work with L, and leave its term and last entry with T. Y could then count as intact if it had that entry.
That pledge was [added to the Spin model](../trials/old-disks-pledge.patch), which held in all 5,281,641 states. In some of them Y joins on it.
But the model makes the pledge, and Y's use of it, one step each. It has no release from the bond, no change of voters, none of the existing pledges, and only true vouches.
Spin also found no harm when Y was not required to have X's last entry. So the search does not test that rule, and is weak evidence.
It was not built in the product. It needs a stored format and a release, or X could never work with L again, and a mistake there would turn this stop into a silent loss. It does nothing if X fails with L, and there the argument holds.

So the bug is given up because the trial failed, and not because every fix is impossible. The log refuses to serve, and no disk loses a message.

The way out is [an export](../../docs/export.md#when-a-log-cannot-reopen) of the folders of X, Y and T, which gives every message that any of them has.

## Cost

None.

## Test

`EpochsTest.aLogOutlivesALossWhileAnOldDiskCatchesUp`, with one marked case.
