# release-in-an-empty-child

- Status: fixed
- Class: Stops
- Found by: a tester, by reading and then in the simulator, before it was released

## How it showed

A group had [parked too much](parked-too-much.md) for a merged lane, which was then sealed with no message in it.
Every `group release` there was refused, and named a later lane that would never list the sub-key. So the only way out was a seek again.

## Cause

A sealed lane counted as having passed its sub-keys on once the group had reached its end. In an empty lane that is so from the start, though the group still waits for the parents.

## Fix

A lane that has only some of its parents' lists has passed nothing on (`Lane.heirOf`).

## Cost

None.

## Test

`OversizedEntryTest.releasesLeadOutOfAChildThatIsSealedEmpty`.
