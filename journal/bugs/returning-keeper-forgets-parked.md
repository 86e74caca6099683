# returning-keeper-forgets-parked

- Status: fixed
- Class: Wrong answers
- Found by: a tester of a5a6928b (a model)

## How it showed

The keeper was paused, a sub-key was parked, and the second keeper was killed. Restored from the next manifest, the group got 0 of that sub-key's 10 unhandled messages, and then its next.

## Cause

A copier that became keeper again used its observation from the last time, whose list of parked sub-keys replaced the newer one.

## Fix

Once a keeper finds another's observations in a manifest, it uses none of its own that began before.

## Cost

After a takeover, groups are recorded up to a second later.

## Test

`ArchiveModelTest.aKeeperThatReturnsDoesNotUseItsOldObservation`. [Its script](../../testing/repro/copies/returning-keeper-forgets-parked) showed it on real processes.
