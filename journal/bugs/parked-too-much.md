# parked-too-much

- Status: open
- Class: Stops
- Found by: the fix of [oversized-entry](oversized-entry.md), as its cost

## How it showed

A group that has parked over 12 MiB of sub-keys and errors in the parents of one merge stops at their child until it is sought.

That takes 18 parents, each with 100 sub-keys of the largest size; or 256, with sub-keys and errors of over 490 bytes. Only that group stops.

## Cause

A lane inherits its parents' parked sub-keys in one entry, so `ParentGate` refuses more than fits. Each parent parks up to 100, however many siblings it has, and may do so after the merge.

## Fix

None yet. To inherit in several entries would leave no bound on a cursor, or on the `Assign` that lists its sub-keys. To drop some would leave gaps.
Left to try: share the child's limit among the ancestors that the group has yet to finish. A poison message would then wait in its parent, where a mended handler or a skip frees it.

## Cost

None yet.

## Test

`OversizedEntryTest.theGroupGoesOnToTheChildOfEighteen` is marked.
