# retired-lane-comes-back

- Status: fixed
- Class: Wrong answers
- Found by: a review of [the repair of lost seals](../lost-lineage.md), in the simulator

## How it showed

The news of a seal was late, and the leader of the child's log froze before it came. The child was sealed in turn, and both lanes were retired. Then that leader woke.
No disk had gone back, but the controller listed the child again, as after a rollback. No loss was shown.

## Cause

The deposed leader asked the parent's log about its unlisted child. That log no longer had the parent, and its directory no longer had the child, so it reported a lost birth.

## Fix

A parent's log reports a child only while its directory has an earlier lane open in that place (`LineageRepair.isYetToBeListed`). Otherwise that is left to the child's own log, which first commits an entry.

## Cost

None.

## Test

`RetiredLaneComesBackTest`.
