# switch-blames-a-sound-standby

- Status: fixed
- Class: Wrong answers
- Found by: a tester (a model)

## How it showed

If an overtaken group is sought while no copier runs, a switch tells the operator to replace a standby that is sound.

It breaks N3. East overtakes a group, and the standby follows. The copier is stopped, and the group is sought to the end, so it is owed nothing.
`mirror switch` says `group analytics has been over its limit at the standby, which has dropped messages that it may be owed: replace the standby`. To do so deletes the second site's only copy. Once a copier has run for 3 s, the same switch succeeds with the same standby.

## Cause

`Switchover.rehearse` matches the two sites' groups by name, before its own `follow()`. It does not ask whether the overtaken follower's `followed()` is still the source group's ID.

## Fix

It asks that now. A group that was sought is followed afresh, and is newer than the mirror, so `Expired` checks that the standby has what it is owed.

## Cost

None.

## Test

`TrackerIT.aSwitchDoesNotBlameTheStandbyForAGroupThatHasSinceBeenSought`, and [its script](../../testing/repro/standbys/switch-blames-a-sound-standby). In one run of that after the fix, the first switch succeeded, with writes paused for 123 ms.
