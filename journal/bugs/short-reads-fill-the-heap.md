# short-reads-fill-the-heap

- Status: fixed
- Class: Crashes and holes
- Found by: a tester who attacked the fix of [lone-worker](lone-worker.md), which brought it

## How it showed

100 groups were each owed a few messages of 1 MB, in lanes that held many tiny ones. A node ran out of heap 3 s after their workers started.

## Cause

A read counted as short by the mean size of its run's messages, so a log could have 192 reads of 5 MB under way.

## Fix

A read counts as short only if its whole run is.

## Cost

A short backlog at the end of a long run takes a whole turn, as it did before.

## Test

`SkewedBacklogsIT`.
