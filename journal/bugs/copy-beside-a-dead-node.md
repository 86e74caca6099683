# copy-beside-a-dead-node

- Status: open
- Class: Stops
- Found by: a tester's attack on [the pledge](../pledges.md), which brought it

## How it showed

C is dead for good. A is started by mistake on a snapshot, and then again on its own disk, and the snapshot is deleted. The log stays stopped, and no vouch helps. Before the pledge, the snapshot only waited.

## Cause

The snapshot joins on the pledge, and takes a new epoch. A's own disk then counts as having lost data, as any disk does whose place was taken. Such a disk uses no pledge, so it waits for C.

## Fix

None yet. A copy from since its last start cannot be told from the disk itself, so it must be let in. Going back to the copy ends the stop, and the runbook says to keep it.
Left to try: let a superseded disk use the latest pledge of its replica. That needs the model extended first.

## Cost

None yet.

## Test

`PledgeTest.aStartOnACopyCanBeUndone`, marked.
