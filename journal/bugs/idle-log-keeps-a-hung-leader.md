# idle-log-keeps-a-hung-leader

- Status: fixed
- Class: Stops
- Found by: a tester of a5a6928b (a model)

## How it showed

The disk of a node that led a log with no lanes hung. After 100 s it still led, and health said healthy. A new topic took no sends, and seeks and deletes failed.

## Cause

Only a late sync of a log's own entries showed a hung disk, and this log wrote none.

## Fix

`DiskProbe` syncs a byte every 2 s. Once that has waited for 1 s, health is degraded. After 5 s the node hands over its logs. Time in which the node itself stood still does not count.

## Cost

An idle node writes, syncs and deletes a small file every 2 s. A disk that is full is not seen to hang.

## Test

`HungDiskRepairTest.anIdleNodeWhoseDiskHangsSaysSoAndGivesUpItsLogs`, and the script of this name in `testing/repro`.
