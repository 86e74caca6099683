# read-trusts-an-old-copy-of-an-archive

- Status: fixed
- Class: Wrong answers
- Found by: a tester of a5a6928b (a model)

## How it showed

With an old copy of an archive, `read --archive` skips a retired lane's messages, reports no gap, and ends with 0.

It breaks H1, H2 and N67. An archive's folder is copied. A lane then gets 100 more messages, splits and is retired. A read with the copy gives 200 of 300. Its bookmark then skips the other 100 in the real archive too. In the control the copy is up to date. It was shown on a5a6928b.

## Cause

`LiveReader` took every retired lane for archived, once any archive had been read.

## Fix

It goes on only if the archive reaches [the ends of a lane's retired ancestors](bookmark-reports-a-false-loss.md), or has begun the lane, or has seen its parents retired. Otherwise it fails, and the bookmark stays at the copy's end.

## Cost

For a lane from before format 5, a sound archive whose copiers are all down may be refused too.

## Test

`HistoryGapsIT.aReadIsRefusedByAnArchiveThatCannotGoOnFromItsPlace`. [Its script](../../testing/repro/buckets/read-trusts-an-old-copy-of-an-archive) showed it on real processes.
