# switch-leaves-a-limit-of-1-ms

- Status: fixed
- Class: Loss
- Found by: a tester (a model)

## How it showed

After a planned switch, a group that had been overtaken has a limit of 1 ms for good, so retention drops new messages that its own limit would have kept.

It breaks H14, and the promise that retention keeps unread messages until a group's limit. The group has `--max-lag 60s`, and the retention is 20 s. The mirror is down for a minute, and catches up. East overtakes the group, and the topic is switched, with status 0.
At West `group describe` shows `LIMIT 1ms`, also after a seek. The group is stopped for 42 s, and is overtaken again. It gets 0 of 100 new messages, which are gone.
In the control the group is sought before the switch, and gets all 100. It showed in 2 of 2 runs on df795ebf. **It does not show on a5a6928b:** it came with the fix of [parked-sub-key-overtakes-a-standby](parked-sub-key-overtakes-a-standby.md).

## Cause

`Settings.compare` lowers the follower's limit to `AT_ONCE_MILLIS`, and puts it back only once the standby has overtaken the group. That waits until the standby's retention would drop a copy, which goes by the time of copying. So it takes over 5 s, and up to the whole retention after a mirror's outage.
Meanwhile `Settings.follow` sees no difference, so a switch goes on, and nothing restores the limit. By reading, a forced promotion does the same.

## Fix

A copier names the source's group that has been overtaken, by its ID. The standby's controller then overtakes its follower at once, and leaves the limit alone.

## Cost

No format changes. A standby of a5a6928b refuses the request, and enforces the limit by itself, as before.

## Test

`TrackerIT.aGroupThatTheSourceOvertakesNeverHasAnotherLimit`, `StandbyTest.aGroupIsOvertakenOnlyOnceTheOneThatItFollowsIs`.
