# old-catalog-drops-new-messages

- Status: fixed
- Class: Loss
- Found by: a tester (a model)

## How it showed

After two of a log's disks go back, it deletes messages that it has acknowledged since, by a retention and a list of groups that are out of date.

Five nodes. The snapshots are from when the topic kept messages for 3 s, and had no group. It was then given unlimited retention and a group, and the controller loses neither.
Two of the controller's nodes are frozen while the log restarts, saves 100 messages of a running producer, and runs for 12 s more. Afterwards the cluster is healthy, the lag is 0, and neither the group nor `read` gets any of the 100.

That breaks B10, D11 ("nothing is destroyed because of stale metadata") and X10. It needs the log to be without news of the directory for longer than the old retention, or, by reading, to pass an old limit on size.

It showed in 2 runs of 2, and the control passes. It was not tried on a5a6928b.

## Cause

`Retention` goes by the log's catalog, since the controller confirms nothing until that has it. A rollback undoes the adoption. `MembersCheck.needsNone` lets a log that shares a node with the controller serve with no quorum read,
and nothing holds its trims back until there has been one. [end-moves-after-a-rollback](end-moves-after-a-rollback.md) uses the same window.

## Fix

Once most of a log's voters have restarted, its leader trims nothing until its node has made [a quorum read](gapped-update-passes-for-news.md) of the controller (`MembersCheck.mayHaveAnOldCatalog`). `trust-disk` waives that.

## Cost

Such a log frees no space while the controller is down.

## Test

`RolledBackCatalogTest`. The tester's script passed in one run on the fix.
