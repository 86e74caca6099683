# hung-follower-is-never-replaced

- Status: fixed
- Class: Stops
- Found by: a tester of a5a6928b (a model)

## How it showed

A disk hung while its logs were quiet, and a group was then created. After 150 s of traffic two logs still ran on two replicas, beside a free node.

## Cause

The node could not save the catalog, so it held every entry. Its logs had no late sync, and each heartbeat counted as progress.

## Fix

Every replica counts as stalled for as long as its node's [probe](idle-log-keeps-a-hung-leader.md) has waited.

## Cost

Only that of the probe.

## Test

`HungDiskRepairTest.anIdleNodeWhoseDiskHangsSaysSoAndGivesUpItsLogs`, and the script of this name in `testing/repro`.
