# parked-sub-key-overtakes-a-standby

- Status: fixed
- Class: Loss
- Found by: a tester (a model)

## How it showed

A group that keeps up, with one sub-key parked, is overtaken at the standby, which drops that sub-key's messages; after a promotion the group is stopped, and they are nowhere at the new site.

It breaks H10, H17 and N34. It takes no fault before the disaster. The group has dead letters and `--max-lag 25s`, and the retention is 10 s. One order is parked for a minute. At East the group's lag is 0, its dead letters are kept for ever, and `mirror status` says 0.0 s behind.
East is lost, and West promoted. The worker there ends with `fell further behind than its limit`, and gets 0 of the newest 100. The order's 10 messages, which had been copied, are in neither the topic nor the dead-letter topic, so no seek brings them back.
In the control nothing is parked. It showed in 2 of 2 runs on 85eb9420, and also on a5a6928b.

## Cause

`Placement` holds a follower at a parked sub-key, and `Settings.compare` gives it the source's limit. `LaggingGroups` counts that hold as lag, though a parked sub-key counts against no limit at the source. The fix of [standby-overtakes-a-group](standby-overtakes-a-group.md) covers only a mirror that is down.
By reading, the follower stays overtaken after a release, and holds nothing from then on. A planned switch says `replace the standby`. The same follows whenever `Tracker` writes `Followed` but cannot move a group, as one with dead letters while any log of the source is silent.

## Fix

A standby keeps a group's limit, but does not enforce it, and it counts from the promotion. Once the source has overtaken the group, a copier [tells the standby so](switch-leaves-a-limit-of-1-ms.md).

## Cost

It needs new nodes at the standby. Under an older copier, those never overtake a group. Format 4 needed [another fix](restart-overtakes-a-switched-group.md).

## Test

`StandbyTest.aLimitCountsOnlyFromThePromotion`, `MirrorGapsIT.aGroupThatIsOvertakenAtTheSourceFreesTheStandbyAndKeepsItsLimit`, and [its script](../../testing/repro/copies/parked-sub-key-overtakes-a-standby).
