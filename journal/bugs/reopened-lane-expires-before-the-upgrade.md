# reopened-lane-expires-before-the-upgrade

- Status: open
- Class: Wrong answers
- Found by: a tester (a model), as the second reader of a changed test. The simulator shows its cause, and no script was written
- Summary: Until `cluster upgrade`, a bookmark can miss the gap in a lane that a rollback reopened, once that lane has expired
- Fix: argued

## How it shows

It is the second case of [reopened-lane-expires-unreported](reopened-lane-expires-unreported.md), in a cluster that runs this release in format 5. A bookmark has passed a sealed lane. Two disks go back and reopen it, and it saves other messages, exactly up to its old end.
The histories never meet. The lane is sealed again, and it and its empty child are retired. The bookmark then reports no gap for those messages.

Format 4 has no stamps, so there a bookmark [notices no rollback](../../docs/recovery.md#two-disks-of-a-log-went-back).

## What has been fixed

If the histories meet, a repair seals the lane again. That lane is now kept in format 5 too, so a bookmark can always ask it. Its descendants cannot be told of that, so they are not retired either.
Health is degraded from that seal until `braid cluster upgrade`, which frees them. It is not put off until they wait, since a leader of fb4bf858 would still retire the lane.

## Why the rest stays

Compare a run with no rollback, in which the lane saves the bookmark's messages, and is sealed and retired at the same moments. In format 5 a descendant keeps only the lane's ID, range and end, which are equal in both runs. The format is frozen, so it can keep no stamp.
So the bookmark gets the same answers in both, and it must go on in the second. No node has seen both histories, so no node can say anything either. To doubt both would report a loss after ordinary splits and merges of a quiet key.

A second model tried to make it loud, and could not. The new child may have the first one's ID, and its time of birth is retired with it. The bookmark must have been idle for longer than the retention, but so may a quiet key's be. Health only notes that an upgrade is due.

It needs two changed disks. The upgrade ends it for later rollbacks.

## Test

`LostLineageTest.aChildOfFormat5KnowsTheHistoryOfItsParentsLastMessage` is marked. `andInFormat5WhereHealthAsksForTheUpgrade` shows the fixed case.
