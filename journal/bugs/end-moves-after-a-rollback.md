# end-moves-after-a-rollback

- Status: fixed
- Class: Loss
- Found by: a tester (a model)

## How it showed

After two of a log's disks go back, a group that was sought to the end skips messages that are acknowledged after the rollback.

Five nodes, with default settings. The snapshots are from before `group seek --to end`, and the controller loses nothing. Two of its nodes are frozen while the log restarts and saves 100 messages of a running producer.
The group got none of those, with a lag of 0 and a healthy cluster, in 2 runs of 2. `read` gives them. That breaks B10 and X10, and recovery.md's "groups still get all that is acknowledged afterwards".

It also shows on a5a6928b. It passed on the nodes' own disks, and in one run with the rollback but no freeze.

## Cause

The directory keeps the start as `GroupSettings.END`, and `Grants.addCursors` takes that for wherever the lane ends when its log adopts the group. A log that has gone back adopts it a second time, later.
`CatalogMerge.neverLate` guards against just this, but only when it is the controller that has gone back. By reading, a new group that starts at the end is the same.

A log could tell: the directory no longer lists the group as unconfirmed, though this log has yet to adopt it.

## Fix

A log that has yet to adopt a confirmed group starts it at the beginning, and not at the end (`GroupInfo.neverLate`).

## Cost

After such a rollback, the group gets the retained messages of that log that it had skipped.

## Test

`RolledBackCatalogTest`. The tester's script passed in one run on the fix.
