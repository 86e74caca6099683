# stale-leader-overtakes

- Status: fixed
- Class: Loss
- Found by: an independent review of c79de7e

## How it showed

A leader wakes from a pause, and has a group that kept up stopped as overtaken. Retention then drops what it has not read.

## Cause

A leader judged its groups by its cursors and its running clock, with no commit to show that it still led. After a pause the cursors were stale, and the controller believed the report. A pause of a whole log did the same without any rival: the time in which the group could commit nothing counted as lag.

## Fix

A review counts only once a later entry has been committed, and none is made until then. A group is reported only after six such reviews in a row, so its workers have 5 s to report what they did during an outage. The report (`GroupOverLimit`) names its term, and is void once the directory knows of another.

## Cost

A group is stopped about 5 s later. The controller's log has a new kind of change, which earlier versions cannot read; their own is still read.

## Test

`LongFreezeTest` (seeded freezes of any nodes, or all: each of its 20 seeds failed before), `StaleLeaderOvertakesTest`, `FrozenLeaderIT`.
