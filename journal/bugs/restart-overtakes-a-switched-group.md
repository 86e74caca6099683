# restart-overtakes-a-switched-group

- Status: fixed
- Class: Loss
- Found by: a tester (a model)

## How it showed

Until `cluster upgrade`, a restart just after a planned switch overtakes a group that is within its limit, and retention drops messages that it has not read.

It breaks H10 and B10, and second-site.md's word that a limit counts from the promotion. West runs this release in format 4, as between steps 4 and 5 of a rolling upgrade. The group has dead letters and `--max-lag 60s`, and the retention is 10 s. It keeps up at East, with one order parked whose messages are 70 s old.
The switch ends with 0. West saves 100 new messages, and its node is restarted before the workers start. 28 s after the switch the worker is told `fell further behind than its limit`. It gets 0 of the order's 10 messages and 0 of the 100. West has dropped them all, and the 100 are at no other site.
The control has no restart, and gets all 110. So did a run with the restart after `cluster upgrade`. It showed in 2 of 2 runs on 212b07b6, with one node at each site. The script cannot set up on a5a6928b, whose standby overtakes the group before the switch, which then refuses.

## Cause

It is what was left of [parked-sub-key-overtakes-a-standby](parked-sub-key-overtakes-a-standby.md).
`GroupAdoptions.adopt` records a promotion only from format 5. Before that only `LaggingGroups.excusedAt` has it, in the leader's memory. A new leader counts from the parked message's time of copying, and reports the group after 5 reviews.
By reading, any election does the same, after a forced promotion too, whenever a sub-key has been parked for longer than the limit and the retention.

## Fix

A group that has followed another may have been promoted at any time before its log began to record promotions. So its limit counts from then, or from its leader's first review if that is earlier.

## Cost

In format 4, each election starts such a group's limit again, and so does the raise. A checkpoint has one more row.

## Test

`StandbyTest.aLimitCountsOnlyFromThePromotionInFormat4`, and [its script](../../testing/repro/standbys/restart-overtakes-a-switched-group). `RELEASED=FOLDER` names a built a5a6928b.
