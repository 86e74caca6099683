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

**Tried: a superseded disk may use the latest pledge of its own replica.** It was built. The marked test passed, and so did the rest of `PledgeTest`. The model, changed alike, held in 2.8 million states.
But the model has one pledge and two faults, and this case takes a second pledge. No seeds were run. It loosens a rule that guards against loss, for a stop that has a way out, so it was not kept.

## Cost

None yet.

## Test

`PledgeTest.aStartOnACopyCanBeUndone`, marked.
