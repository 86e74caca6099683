# drain-outlasts-a-new-disk

- Status: not a bug
- Class: Wrong answers
- Found by: a tester of the operator's tools

## How it showed

A drained node was stopped, emptied and started at once. It stayed drained, though the runbook said that a new disk calls a drain off.

## Cause

That sentence was wrong. It came with the fix of [drain-is-forgotten](drain-is-forgotten.md), and is true only once the node is unlisted. The runbook of c79de7e names only `--cancel`.

## Fix

The runbook now says so. The code is right as it is: a listed node's new disk may be a volume that failed to mount, on a machine that is about to be scrapped, and giving it replicas would bring that bug back.
`cluster health` shows the drain, and `--cancel` ends it.

## Cost

None.

## Test

`RetiredNodeTest.aNewDiskCallsNoDrainOffWhileItIsListed`.
