# can-stop-beside-a-hung-disk

- Status: fixed
- Class: Wrong answers
- Found by: a tester of a5a6928b (a model)

## How it showed

In an idle cluster of three, node 2's disk had hung for 10 s. `node can-stop 1` ended with 0, and after the stop 0 of 3 sends were saved.

## Cause

The check went by "in sync", which any follower that answers is while no entry is added.

## Fix

A node gives its report only within 200 ms of a finished sync, and [makes one](idle-log-keeps-a-hung-leader.md) if need be. If that takes over 300 ms, the report says so, and `can-stop` refuses to depend on that node. Health notes it, and is degraded once the sync has waited for 1 s.

## Cost

A report may wait for a sync, and reports cause at most five syncs a second. `can-stop` also refuses beside a disk that is only slow. It needs the new command line.

## Test

`HungDiskRepairTest.aReportFollowsASyncOrSaysThatItIsLate`, `ViewsTest`, and the script of this name in `testing/repro`.
