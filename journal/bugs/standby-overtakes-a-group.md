# standby-overtakes-a-group

- Status: fixed
- Class: Stops
- Found by: a tester of a5a6928b (a model)

## How it showed

The mirror was down for longer than a group's `--max-lag` and the retention. The group had kept up at the source, but was overtaken at the standby. After a promotion it got 0 of 100 new messages.

## Cause

The standby counted the mirror's outage as the group's lag.

## Fix

Lag there goes by the same clock as [retention](switch-lacks-what-the-source-retains.md), which stands while no mirror follows the source.

## Cost

None beyond that.

## Test

`StandbyTest.aGroupIsOvertakenOnlyOnceTheOneThatItFollowsIs`. [Its script](../../testing/repro/copies/standby-overtakes-a-group) showed it on real processes.
