# bookmark-goes-back-in-an-archive

- Status: fixed
- Class: Wrong answers
- Found by: a tester of a5a6928b (a model)

## How it showed

A bookmark was made without the archive after two generations of lanes were retired, and then used with it. A sub-key's messages 1 to 4 came as 3, 1, 4.

## Cause

A read of the cluster marks retired parents as passed. It cannot name their ancestors, which the archive then gave.

## Fix

A bookmark notes that it has passed such lanes, and is then refused with an archive. Passing them by their times was rejected: after the clocks have gone far back, that would skip later messages.

## Cost

Such a job goes on without the archive, or with a new bookmark.

## Test

`HistoryGapsIT.aReadIsRefusedByAnArchiveThatCannotGoOnFromItsPlace`. [Its script](../../testing/repro/copies/bookmark-goes-back-in-an-archive) showed it on real processes.
