# clamped-timestamps

- Status: fixed
- Class: Loss
- Found by: an independent review of c79de7e

## How it showed

After 25 days switched off, or a clock step, a group that starts at a time skips new messages.

## Cause

A cluster is switched off for 25 days or more, or its clocks step that far ahead, while a lane has an open run. The run stays open, since it closes by uptime. `Run.add` keeps each message's time as an int of milliseconds since the run's first, and clamps it at 24.8 days.

So every later message of that run gets a timestamp that is too early, and `Scan.select` hides it from a group that starts at a time, though it was sent after the group was created. The group's progress moves past it. The control is a pause of 24 days.

## Fix

The leader closes the segment with the first entry whose time an index item cannot hold (`OpenSegment.isOutrunBy`). An item at the limit is read as having its run's last time, which is then exact. In a run that an earlier version wrote, that is up to five minutes late, and so skips nothing.

## Cost

None.

## Test

`LongPauseStampsTest`, `LongShutdownSeekTest`.
