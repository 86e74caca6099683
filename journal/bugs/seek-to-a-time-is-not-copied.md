# seek-to-a-time-is-not-copied

- Status: fixed
- Class: Wrong answers
- Found by: a tester of a5a6928b (a model)

## How it showed

A stopped group was sought to a time, and the topic was switched. At the new site it got 1,000 messages from before that time. A restore did the same.

## Cause

A cursor that starts at a time is put at the start of a run, with a filter. Leaders reported only the offset.

## Fix

They report no offset below the one that `TimeSearch` finds.

## Cost

That takes a read, so a leader's first report after a seek may still be too low.

## Test

`HistoryGapsIT.aGroupThatWasSoughtToATimeStartsThereAfterARestoreAndASwitch`. [Its script](../../testing/repro/copies/seek-to-a-time-is-not-copied) showed it on real processes.
