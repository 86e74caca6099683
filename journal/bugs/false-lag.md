# false-lag

- Status: open
- Class: Wrong answers
- Found by: an independent review of c79de7e

## How it showed

A group that is owed thousands of messages shows a lag of 0.

Trigger 1: a sub-key is parked, and its dead-letter topic takes no writes (here, its quota). Trigger 2: a released sub-key has yet to be replayed.

## Cause

Cause of both: `Feed.report` counts only slices, and neither `ParkedSubKey.offset` nor the dead letters that are due. `GroupLag.of` then hides a sealed lane with a lag of 0, although its children wait for it. Trigger 3: a lane is split while the controller is down. Cause: `GroupLag.of` goes through the directory's lanes, and ignores the children that their leaders have just reported.

## Fix

None yet.

## Cost

None yet.

## Test

`FalseLagIT`, `StuckLagTest`.
