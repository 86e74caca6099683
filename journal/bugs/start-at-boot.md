# start-at-boot

- Status: fixed
- Class: Wrong answers
- Found by: a tester who attacked the fix of [timestamps-stay-ahead](timestamps-stay-ahead.md)

## How it showed

In a cluster whose clocks had once been far ahead, a seek to the present that came just after every node had restarted succeeded, and the group read 300 old messages again.

## Cause

No node stores its era. Until a log had reported, `StartTimes` took the controller's era 0 for the logs'.

## Fix

It takes era 0 only once some log has reported that. With no report, it waits as it does in later eras.

## Cost

A new controller refuses a start at a time as unavailable until it has heard from one log.

## Test

`StartTimesTest`.
