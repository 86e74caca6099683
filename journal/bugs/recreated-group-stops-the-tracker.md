# recreated-group-stops-the-tracker

- Status: fixed
- Class: Stops
- Found by: a tester of a5a6928b (a model)

## How it showed

While the mirror was down, a group was deleted and made again with another dead-letter topic. No group's progress was mirrored afterwards, and after a promotion another group got 5,000 of 5,000 again.

## Cause

The standby took the new group for a seek, which keeps the old dead-letter topic. `Settings` then failed in every round.

## Fix

A follower whose dead-letter topic is not its source's is deleted, and made again.

## Cost

None.

## Test

`HistoryGapsIT.aGroupThatWasMadeAgainWhileTheMirrorWasDownIsReplaced`. [Its script](../../testing/repro/copies/recreated-group-stops-the-tracker) showed it on real processes.
